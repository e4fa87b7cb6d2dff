# Three arguments were ignored or misreported

**Found by** an independent model tester of clients, at f43e12c.

| Symptom | Cause | Fix |
|---|---|---|
| A list for `l2` silently replaced `l2_path` | It was renamed before the check for both | It is refused, like a single value |
| `Client.delete_dataset` with partition names deleted nothing | An unknown identity counts as already deleted | What is not an identity is refused. `delete_partitions` takes names |
| A selection with default penalties reported `l1=0 and l2=0` | The message took every default for 0 | It says `l2=1/n` |

**Test.** `tests/client/test_misleading_arguments.py`.

**Cost.** None.
