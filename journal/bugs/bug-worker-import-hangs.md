# An import on workers hung, or failed until a restart

**Found by** independent model testers of commands and of imports.

| Symptom | Cause | Fix |
|---|---|---|
| The command never ended if an operation failed after more than 2 s | The worker started it again at the next poll, and each reply that it was running restarted the client's timeout | Such an operation is started again three times, and then keeps its error |
| A key with `/./` caused a `RecursionError`, and one with `//` an error about another path | The child's name was normalized to its directory | The listing refuses the key by name |
| Every import failed once the worker's working directory was removed | Each request to a parser called `os.getcwdb` | The parser then enters that directory through `/proc` |

**Tests.** `tests/operations/test_worker_operations.py`, `test_key_with_an_unreadable_segment_is_refused` in `tests/cli/test_remote_input.py`,
and `test_worker_needs_no_working_directory` in `tests/client/test_worker_listings.py`.

**Cost.** An operation that would have succeeded at its fifth slow attempt now ends with status 4.
