# A replacement on workers kept the partition of a concurrent local import

**Found by** an independent model tester of imports. f43e12c passes.

**Symptom.** A local import committed during an `--on-workers --replace`. It reported the old window, but its partition stayed. Neither order gives that.

**Cause.** The replacement kept every partition that was added after its listing, although one that a client has read needs no listing.

**Open.** af857cb deleted such partitions, which [lost acknowledged rows](bug-worker-replacement-deletes-a-concurrent-import.md), so that was undone.
Left to try: list the workers' files again after such a conflict.

**Test.** `test_replacement_on_workers_deletes_a_concurrent_local_import` is expected to fail.
