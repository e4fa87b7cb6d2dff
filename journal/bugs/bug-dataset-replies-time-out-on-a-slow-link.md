# A dataset's description timed out on a slow link

**Found by** an independent model tester of clients.

**Symptom.** At 20 kB/s, `evaluate --dataset` on 48 partitions with 200 numeric columns exited with 4, as with f43e12c. At 50 kB/s, so did the
import of a three-row CSV file into a new dataset, beside an unrelated one with 128 such partitions. f43e12c passes that case.

**Cause.** A coordinator's reply had `--retry-timeout` in total. A new table dataset reads all datasets to choose its hashing version.

**Fix.** `GetDataset` and `ListDatasets` have the [idle timeout of worker calls](bug-worker-replies-time-out-on-a-slow-link.md). The two commands
then succeeded after 27 s and 22 s.

**Test.** `test_dataset_reads_continue_while_their_replies_arrive`.

**Cost.** That import took 1.3 s with f43e12c; `--hashing-version` omits the read. In a shared `Client`, other replies of the coordinator
also extend the call, until the coordinator's own timeouts end it.
