# A replacement deleted the rows of a renamed and truncated log

**Found by** an independent model tester of imports.

**Symptom.** `--on-workers --replace` deleted the only copy of a log that was renamed and then cut to a few rows or none, cut within its
first line, or truncated and then moved to another worker.

**Cause.** A truncation was recognized only under the stored name, on the stored worker, and with an intact first row.

**Fix.** The name or the inode identifies a truncated file. A single unterminated row is compared whatever its digest. A partition whose
file is gone stays while any worker has a known shorter copy.

**Tests.** The first two of `tests/client/test_changed_logs.py`.

**Cost.** An expired log stays until its lagging mirror has expired too.

**Closed** in 0.4.0 by [the rules of an import](../import-decision.md), which replace the mechanism above.
