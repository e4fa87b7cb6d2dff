# A running reader never loaded a renewed credential

**Found by** an independent model tester of operations, at f43e12c.

**Symptom.** After the documented renewal, a `ModelReader` kept its old model, with a certificate error.

**Cause.** The files were loaded once.

**Fix.** A caller loads them again whenever it cannot verify a node. Loading them as soon as they change would cut it
off from nodes that have not restarted yet.

**Tests.** `test_caller_loads_a_renewed_credential`.

**Cost.** None.
