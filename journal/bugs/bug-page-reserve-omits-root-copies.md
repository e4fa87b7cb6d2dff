# The free page reserve made a full store omit small root copies

**Found by** an independent model tester of storage, on real processes.

**Symptom.** Six datasets were imported while the store's disk was full. After the loss of the root's server and `declare-lost`, no leader
was elected.

**Cause.** Since 00d4cea any growth of a value above 512 bytes required 16 free pages, and a store of smaller values had none.

**Fix.** A store keeps 32 free pages from its first value on, of which large values may take 16 on a full disk. A value that takes no page
needs none. That last rule alone was tried first, and still omitted the sixth copy.

**Test.** `test_value_grows_within_its_page_without_free_pages` and `test_store_of_small_values_reserves_pages_for_a_large_one`.

**Cost.** Up to about 260 KiB in the file. A root that grows by over about 30 KiB on a full disk still has no copy, because no reserve
bounds its growth and a full store must commit. That state is open in `bug-declare-lost-cannot-recover-the-root.md`, whose expected failure
covers it.
