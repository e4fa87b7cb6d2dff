# Links, copies and empty directories in a worker's listing

**Found by** independent model testers of imports, commands and nodes.

| Symptom | Cause | Fix |
|---|---|---|
| Every partition was named after a `latest` link, and a copy without the link counted twice | The last of several paths to a file was kept | The path with the fewest links is kept |
| A worker with only `_SUCCESS` or an empty subdirectory failed the import | Only a directory without entries counted as missing | A path without data files counts as missing |
| A refusal named a file outside `--import-directory` | Links were checked after the walk | Each link is checked before it is followed |
| `--partition WORKER:PATH` found a copied file under one worker only | Only the workers of one copy were recorded | Every import records those of all copies |

**Tests.** `tests/client/test_worker_listings.py`.

**Cost.** One `lstat` per directory entry on a worker.
