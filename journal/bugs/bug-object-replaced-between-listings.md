# An object that was replaced between two workers' listings counted twice

**Found by** a model tester, who paused one of two workers with the same URI during an import.

**Cause.** The import takes the union of the listings, so two fingerprints made two files. The old one was described from its stored `read_key`, so nothing noticed that it was gone.

**Fix.** A path with several fingerprints under one `directory_key` is always described by its workers. The outdated version then fails with "was modified during the import".
Refusing it without a read was rejected, because equal keys do not prove one directory.

**Cost.** Workers whose URIs differ only in their queries read their equally named objects in each import.

**Test.** `test_object_that_is_replaced_between_listings_is_refused`.
