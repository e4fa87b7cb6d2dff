# The client and the commands

Timings are from one 32-core machine shared with other work (load average 25 to 65).

## Failover

A call goes to the coordinator that answered last, and also to the next one after 0.25 s of silence
(2 s for changes). A timeout per URL would make every new client wait for it while the first URL is
paused. Hedging leaves a copy of a change in the paused coordinator's socket, which could undo a later
change when it resumes, so changes carry a request id that the root remembers.

## Files with `train --cluster`

A job fixes its partitions at submission, so the temporary dataset exists only between the import's
commit and the submission. Its name hashes the model and the rows. A random name would make a retry
with the same `--job-id` differ in its options, and would leak when a client is killed.

## Start-up

`dualgap train a9a` (32,561 rows) first took 3.9-4.5 s, with 7 s of user time. The client initialized
Numba only after the cluster had started (0.8 s), and BLAS started a thread per core. Starting the
parser server beside the cluster and limiting BLAS to one thread gave 2.5-3.3 s without cached
bytecode. With cached bytecode, and a solver that needs 12 rounds instead of 26, it takes 1.9-2.7 s.

`dualgap demo` on 2 cores took 35 s with an empty kernel cache and 18 s after that.

## Audit

Auditing block by block took 51 s for 4M rows in 25,600 blocks. With batches of 2M nonzeros, and one
thread at a time decoding small blocks, it took 12 s on 4 cores shared with 400 workers. With 512
blocks it takes 4.5-5.3 s, of which decoding and concatenation are about half of the CPU time.
Decoding large blocks in parallel made no difference that could be measured under that load.

## Estimators

`check_estimator` requires weight `k` and `k` copies of a row to give the same predictions within
1e-7, which no solver that stops at a gap of 1e-4 does by itself. Instead of loosening the check, `fit`
orders rows by content and merges equal ones, and workers seed their row order from the round number
instead of the attempt id. Both inputs are then the same job.

Its `normal(loc=100)` data did not certify in 1,000 rounds (gaps of 8e-3 to 0.46), because the columns
are nearly collinear with the intercept. `fit` now centers the columns that every row stores, which
only changes variables.

## A solver stall found by accident

A test on separable rows scaled by 1,000 took 46 s. Scaling them by 10 to shorten it made the gap
stall at 3.16e-3 for 10,000 rounds. The controller was replaced, and the test now covers all three
scales. It had also asserted that the model separates the rows, which the penalized optimum does not.
