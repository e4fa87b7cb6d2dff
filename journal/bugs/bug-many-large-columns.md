# Large columns outside the dense block prevented a certificate

**Found by** the project's benchmark of hard inputs (`method.md`).

**Symptom.** 300 columns of amounts, or 100 columns near 1e6 in short rows, did not certify.

**Cause.** A sparse column's `rho_j / H_j` falls with its unit, and was 4,000 times too small at 1e6. The block also dropped its columns of the smallest
norms first, such as a year that is nearly collinear with the intercept. Last, the rounding error of `F` stopped the refinement of the grids.

**Fix.** Three approaches, each of which left cases failing alone:

1. Such a job has a lower limit of `hessian_share`, whose term does not depend on the unit.
2. It uses the finest dual steps, and the grids ignore the rounding error of `F`.
3. The block grows to 512 columns if it can then hold all values above 1,024. Above 257 columns, the active set changes many columns
   at once. Smaller blocks keep their bits, so old versions still audit.

500 columns of amounts take 35 (logistic) and 85 (lasso) rounds. 1,000 sparse columns certify near 1e9 with L2, and near 1e6 with L1.

**Test.** `tests/solver/test_large_inputs.py`.

**Cost.** Only for such jobs: longer updates, or rounds of up to about a second and a factor of 2 MB in each report and manifest.
Datasets of earlier releases list only 256 large columns, and need another import for a larger block.

**Open.** 600 columns of timestamps in milliseconds do not certify. The same file has an expected-failure test. These are the best gaps on 4,000 short rows,
with the rounds until the job stalled, reached 1,500, or had run for a CPU minute:

| Approach | Lasso | Logistic loss with L2 |
|---|---|---|
| None | 0.086 (1,002) | 0.51 (1,500) |
| A block of the 512 largest columns | 0.086 (232) | 0.51 (218) |
| A lower limit of `hessian_share` that is 100 times higher | 0.086 (1,002) | 0.51 (1,500) |
| A lower limit of 0.3 | 0.086 (1,002) | 0.51 (1,078) |
| A block of up to 1,024 columns | 0.081 (98) | Certified (16) |

The last only moves the limit, and its factor takes up to 8 MB in each report and manifest, so it was not adopted.
