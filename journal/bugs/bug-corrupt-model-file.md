# A corrupt model file caused a traceback

**Found by** an independent model tester of commands, at f43e12c.

**Symptom.** One flipped bit in `model.npz` raised `RuntimeError` or `NotImplementedError`, and `predict` exited with 1.

**Cause.** The list of decoding errors was incomplete. Also, NumPy does not reach an array's CRC if a corrupt header
shortens it.

**Fix.** Every CRC is checked first, and every decoding error is invalid input.

**Tests.** `tests/model/test_corrupt_model_file.py`.

**Cost.** Loading reads the file twice.
