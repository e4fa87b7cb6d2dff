# A budget for backup tasks

## Questions for a small cluster

On 400 workers with four slow ones, up to 89 owners were raced in a pass, and the median pull took 8 to 12 s. Local workers share their cores and have no links, so one machine cannot show:

1. Does the tail shrink without backup tasks, and does the pull?
2. What do a server, a worker and the leader do during that pull, and during the statistics' step?

The smallest cluster with the true load of each worker and link has 48 of the 400 workers on 12 four-core machines, and 8 of the 64 servers.
