# `examples/serve.py` exited on a file without rows

**Found by** an independent model tester of commands.

**Symptom.** A `ValueError`, and no reply to later requests.

**Cause.** `predict_files` yields no array for such a file, and `np.concatenate` needs one.

**Fix.** The reply has a null mean.

**Test.** The test of `retrain.sh` and `serve.py` in `tests/cli/test_examples.py` requests an empty file first.

**Cost.** None.
