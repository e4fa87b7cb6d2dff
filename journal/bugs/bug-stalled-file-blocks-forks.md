# A stalled first `predict_files` blocked all forks

**Found by** a model's review of [the fix for forks](bug-fork-during-first-prediction.md), and reproduced with an `open` that never returns. No release has it.

**Symptom.** While a process's first `predict_files` waited for its storage, `os.fork` in another thread did not return.

**Cause.** Forks waited for the whole first batch, because libraries import modules on first use.

**Fix.** `predict_files` first imports those modules, and forks wait only for that, for the readers' modules and for Numba's compiler.

**Tests.** `test_stalled_file_does_not_block_a_fork`. `test_file_scoring_imports_modules_only_while_forks_wait` fails if a library gains
another such import.

**Cost.** The first call imports `pyarrow.fs` and `numpy.ma` (about 40 ms), and in a Python program pandas, whatever the file's format.
