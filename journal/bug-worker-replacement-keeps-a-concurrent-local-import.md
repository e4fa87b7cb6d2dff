# A replacement on workers kept the partition of a concurrent local import

**Found by** an independent model tester of imports. f43e12c passes.

**Symptom.** A local import committed during an `--on-workers --replace`. It reported the old window, but its partition stayed. Neither order gives that.

**Cause.** The replacement kept every partition that was added after its listing, although one that a client has read needs no listing.

**Fix.** Both a new plan and a reused one delete such a partition, as they do if its import ends first.

**Test.** `test_replacement_on_workers_deletes_a_concurrent_local_import`.

**Cost.** None. The partitions of a concurrent import on workers still stay, because their files may be newer than the listing.
