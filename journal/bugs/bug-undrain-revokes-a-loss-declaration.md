# With SQLite, `undrain` revoked `declare-lost`

**Found by** an independent model tester of recent fixes. It is a regression of 5165e92.

**Symptom.** A drained server was declared lost and then undrained. Its empty replacement exited with status 2.

**Cause.** `undrain` overwrote the release of the disk, whatever its reason.

**Fix.** It swaps the value unless that is a declaration of loss, which only the server itself revokes.

**Test.** `test_undrain_keeps_a_loss_declaration` in `tests/consensus/test_lost_root.py`.

**Cost.** Two more SQLite reads per `undrain`.
