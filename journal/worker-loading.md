# Importing and loading in a worker with many threads

One worker per machine puts all of a machine's Python work behind one GIL. All figures are from 8 cores of a 32-core
AMD EPYC virtual machine whose other cores were busy. They are single runs unless a range is given.

## Import on workers

On ten machines, an 8-core worker used 2.2 cores and the import took over 200 s. Locally, 7.6M rows took 39 s.
Parsing and encoding Parquet alone, in us per row of wall time:

| | Runs of 8,192 rows | Runs of 32,768 |
|---|---|---|
| One file at a time, 8 threads | 1.71 | 1.12; 1.01 with ten times larger blocks |
| Four files in threads of one process | | 1.45 |
| Four processes with 2 threads | 0.62 | |
| Eight processes | 0.69, limited by the largest file | |

More malloc arenas changed nothing. Workers now use the client's parser processes, one for two cores, and the 7.6M rows
take 6.6 to 7.9 s. The 39 s had blocks a third as large, so not all of the gain is the processes'.

Files in progress share four segment writes, the largest file first. With equal shares, most rows would complete at the
end of the import, and their preload could not overlap it. That gain is reasoned, not measured.

## Small blocks

The 4M-row job has 6,300 blocks. Seconds of its first and repeated job, on one worker with 8 threads:

| Change | First | Repeated | What it removed |
|---|---|---|---|
| Before | 11.9 | 2.7 | |
| Decode and pack 1 MB of blocks at a time; keep the duals in one array | 3.7-6.2 | 1.6-2.0 | About 25 GIL handoffs per block and load, and 110 ms of Python per round |
| Private sums for 65,536 features in scans | 4.3-4.6 | 1.4-1.6 | Atomic additions: the statistics fell from 460-690 to 120-170 ms |
| Preload with the dense features of all partitions so far | 2.7-3.6 | 1.4-1.9 | The hour is dense in one partition, so the job had discarded every preloaded row |

Eight single-threaded workers remain faster on this job: 1.5 and 1.25 s. Their pass takes 100 ms, and the threaded one 180.
The likely cause is that features which become frequent in later partitions are shared by all threads, because the
private ones are chosen from the first rows loaded. Making every sampled feature private (17,000 in place of 5,800)
gave 185 ms, within the noise. Choosing them again needs a renumbering of all packed rows, which was not built.

## Testing the solver from outside

About 2,500 random jobs, with 15 kinds of unusual rows, magnitudes up to 1e30, absent and slow workers and warm starts,
gave no false bound and no inexact sum. Twice the oracle was wrong instead: extended precision is not enough for labels
near 1e9, nor for the column sums of timestamps, which now use exact products and `fsum`.
