# `dataset delete --partition LINK` deleted the link's former target

**Found by** a model tester of the new lookup of paths.

**Symptom.** A file was imported through a link, which was then retargeted. Deleting the link's path removed the first file's rows with status 0.

**Cause.** `Partition.name` followed only a moved resolved path, and counted as a current path.

**Fix.** The name follows a retargeted link too. A name that is no current path matches only like a file name: if no path does, and no import has found other rows under it.
The client refuses its own link if that leads to another file than the partition's. A worker's link counts as the last import saw it.

**Cost.** Deleting the former target needs its own path or its identity.

**Test.** `test_deletion_does_not_follow_the_former_target_of_a_link`.
