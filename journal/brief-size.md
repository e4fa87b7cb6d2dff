# The brief's size on the fewest machines

## Questions that one machine cannot answer

4e9 hashed rows take 256 GB, twice the memory and three times the disk of the development machine. No loss but logistic has run on more than 1e8 rows, and
[the raw logs](target-size.md) have shown a failure of the solver that only appears with billions of rows.

1. Do 16 workers with 32 GB hold 4e9 rows, and how long is the cold job?
2. Do hinge loss and the lasso certify at that size, and in how many rounds?

The smallest cluster that holds the rows has 16 eight-core workers, and 40 servers for three replicas on 24 GB disks.
