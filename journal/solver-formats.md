# Fixed point, model quantization and certificates

These choices were made from estimates. Only the chosen option was built, unless a number says so.

## One sweep needs scales that are known in advance

A scale per feature needs the column statistics before `v`, hence a second sweep. One global scale
in one int64 is too coarse: with 4e9 rows and values up to 1,000 the rounding bound on `v_j` is
about 2,000, while `v_j` itself is about 10. So a column sum has three limbs: an exact one for
entries equal to 1, and a high and a low one for other entries. The low limb gets only the bits that
the target gap needs. Updates carry the last two only for features with valued entries.

Limits: a feature with non-integer values costs several more bytes per update, so the 2-byte target
holds for mostly binary data only. With one column scaled by 1e9 the primal bound stays tight. With
1e29 both bounds stay true, but the primal bound is no longer tight.

Squared-loss duals have no natural bound. They are clipped at 1,024 to 2,048 times the largest label
deviation per unit of weight. A clipped dual is feasible, so this cannot falsify a gap.

## Steps are on the grid, not duals

A coarse grid would round the starting dual of a negative row (0.03) badly. Instead each step is a
multiple of the quantum, truncated to stay feasible. The integer is `alpha_i` itself, not
`alpha_i / weight_i`, so that updates stay short with arbitrary row weights. A dual can then stop
up to one quantum short of its limit, which costs the hinge loss a term linear in the quantum.
Workers therefore report a rounding residual, and the controller refines the quantum if it matters.

## The model

The weight before thresholding is rounded to a power-of-two grid per feature. A worker predicts the
new grid index from the point that it has, so it keeps no further state and no error accumulates.
Textbook CoCoA+ sends float64 bits instead, because its weights must be exactly `grad g*(v)`; it is
not meant to meet the traffic target. Payloads are plain varints, about 1 byte per feature. zstd
cost a server about 14 ns per entry on full payloads, against a budget of under 2.

## The intercept

Bounding the repaired `|v_j|` by `e * sum_i |x_ij|` is loose by about the inverse of the positive
rate, and keeping `v` per class adds traffic to every round. The duals instead move toward a fixed
feasible point whose column sums the sweep computes once. Shards then know the repaired `v`, and
workers evaluate the repaired dual terms in the same step.

## Reproducible sums

Block sums use `exp` and `log` built from IEEE operations and a fixed summation order. A block's
sums have the same bits on every owner (tested), and the error bound of both functions is tested
instead of assumed from the C library.

## A discarded record layout

The first record layout derived the local weight from the integer change of `v`. That cannot
represent valued entries, whose changes are fractional or exceed the binary limb's range. The
record got a separate float32 offset for the local solver; the certified margin uses only float64.
