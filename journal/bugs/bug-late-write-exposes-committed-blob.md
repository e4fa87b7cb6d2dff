# A late write could expose a just committed blob to garbage collection

**Found by** an independent model tester of the core, from the code. It was reproduced in the simulator, not with real processes.

**Symptom.** A scan began, an import committed, and a write of the same content from an expired import arrived. The scan then deleted the committed rows.

**Cause.** A blob keeps its highest stamp, but an open import protects only its own, which can be below an expired one. So a
blob could lose its protection after the commit had checked it, while a scan with older references was running.

**Fix.** A server deletes garbage only if it still has the listed stamp, which covers writes after the listing. For those before it, garbage with a
stamp above a leased one is compared with the references again, after pending commits have ended and the leader has confirmed its term.

If such a write precedes the commit, the commit's check stamps the blob again, or refuses, and the client repeats the import.

**Rejected.** Refusing expired stamps on servers fails because they learn a horizon late. Stamping all blobs again at the commit would write every long import twice.

**Test.** `tests/coordinator/maintenance/test_late_writes.py`.

**Cost.** A deletion request is about twice as large. While an import is older than the horizon, a scan may read the root and its cached references twice.
