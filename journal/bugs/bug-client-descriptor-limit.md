# Clients ran out of descriptors

**Found by** an independent model tester of nodes, at f43e12c.

**Symptom.** `audit --on-workers` failed with status 4 when workers and servers outnumbered the soft limit.

**Cause.** Only nodes raised the limit.

**Fix.** A client raises it too.

**Tests.** `test_client_raises_its_soft_descriptor_limit`.

**Cost.** A program that creates a `Client` has the higher limit, and so do its children.
