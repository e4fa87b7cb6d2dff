# Workers keep deleted rows while three servers are absent

**Found by** a model tester, with the simulator's check that deleted rows leave all nodes: seeds 8 and 15 of the extension `selections`.

**Symptom.** Three servers had been replaced in turn, and repair had completed. The workers then erased no deleted row. That lasts until the former ids expire,
after 24 hours under one leader, and equally holds for any three stopped servers of a large cluster.

**Cause.** A worker takes a segment for deleted if no server has it. It skipped that check while as many servers were absent as a blob has replicas.

**Fix.** In that case it asks the leader whether the last scan has found every referenced blob on the live servers, which also decides the expiry of servers.
The cost is one small request per worker and 10 s, only while it has segments that no live server has.

**Rejected.** Omitting former ids at a live server's address covers only replacements in place.

**Test.** `test_workers_erase_only_deleted_rows_while_three_servers_are_absent`.
