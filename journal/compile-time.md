# The first start's compilation

A node with an empty kernel cache compiles before it joins, and every new user and machine waits for that. The README said 20 to 30 s,
and one measurement gave 84 CPU-seconds. The guess that the new row engine had tripled the time was wrong: side by side,
`load_kernels` took 52.1 s with it and 50.9 s at a536513. The README was out of date, and the load of the machine changes any figure by 2x.
With Python's garbage collector enabled, as it is not in a node, it took 62 s.

Times are from three cores of a shared virtual machine, with Numba 0.68.

## Profile

Numba's `numba:compile` events show 228 compilations for 41 kernels that Python calls. With their callees, `scan_tiles` takes 40%,
`visit_tiles` 20% and the encoder 12%. No function takes over 8% by itself, and repeated specializations are small ones.

| Phase | Seconds of 52 |
|---|---|
| LLVM's module passes | 11.5 |
| Machine code | 9.3 |
| Lowering, and printing and parsing its result | 10.8 |
| Type inference | 6.3 |
| LLVM's function passes | 5.4 |
| Numba's other passes | 8.7 |

Numba optimizes each function and generates its machine code, and repeats both in every caller that links it: five times for the decoder's loops.

## Attempts

| Change | CPU seconds | Wall seconds | Kept |
|---|---|---|---|
| None | 52 to 55 | the same | |
| A call from a kernel compiles a subroutine, without wrapper or machine code | 54 | the same | Yes |
| And without module passes, which its callers run | 45 to 46 | the same | Yes |
| And without function passes | 49 | the same | No: the callers' passes took longer |
| With subroutines, `scan_tiles` and `visit_tiles` in two more processes | 51 | 24 | Yes |

Subroutines replace the two decorators for functions that Python could not call without a crash. They also took the parser's kernels from 21.8 to 17.3 s,
under load. The two processes each compile the decoder and start Numba, which is the 6 s that they add. The node's peak memory fell from 640 to 380 MB.
They need the kernels' argument types without any row, so `warmup.py` builds empty arguments, and a test compares the types with a job's.

Not built: a generated list of all signatures would allow any number of processes, but goes stale with each change of a tuple. A lock for each cache file
would avoid the repeated work, but a paused process would block the others.

## Run time

Before and after, in ns per row. These are medians of 5 runs of `benchmarks.row_stages` on 3 million Criteo-like rows with one thread, and of 3 runs of
`benchmarks.imports` on 1.5 million rows. All differences are within the spread of the runs.

| Statistics | Pass | Evaluation | Import of Parquet | Of TSV logs | Of indices |
|---|---|---|---|---|---|
| 541, 517 | 413, 394 | 277, 289 | 4,453, 4,453 | 6,447, 6,273 | 4,007, 4,020 |

Importing and loading cached kernels takes 1.0 s, and 1.15 s at a536513.

## What remains

- After a start with an empty cache, no kernel compiled during two jobs, an evaluation or an audit. The first import of a LIBSVM file took 17 s. The parsers'
  fork server compiles the hashing kernels for any format, because it serves all later imports of its client.
- Servers and coordinators compile the row kernels too, and the kernels of a shard compile for 7 s after the parallel part.

## Two closures were linked as one

A full test run with a partly filled cache had 15 failures of convergence, and the same source passed with another cache. Swapping cache files showed that only the pass differed, and its code
lacked one of the closures of `vectors._register_operator`. A symbol has a function's name, its argument types and an id that Numba counts from 1 in each process. Subroutines that two processes had
cached could therefore give two operators one symbol, and the linker kept one. Unoptimized subroutines still call such closures, where optimized ones had usually inlined them.
The first guess was a stale cache file. The ids are now random, also in forked processes, and the cache's version covers its own module. `test_kernel_symbols.py` reproduces the wrong result with three processes.
Whether earlier releases could meet this was not examined.

## Cached kernels without bitcode

With 106 kernels in the warm-up instead of 88, `dualgap train` on 2,000 rows took 11% longer than at 8e58e4e6. Over half of a kernel's loading was its LLVM bitcode, which Numba parses so that other code can link it.
Only subroutines are linked, so every other kernel now stores a stub with the name of its wrapper. Numba needs that name to find the machine code.

| Seconds, in alternating runs on four cores | 8e58e4e6 | Before | After |
|---|---|---|---|
| Loading the cached kernels, CPU time | 0.62 to 0.74 | 0.60 to 0.88 | 0.32 to 0.34 |
| That command | 2.45 to 2.89 | 2.80 to 3.26 | 2.05 to 2.22 |
| Its CPU time, in all processes | 3.3 to 3.8 | 3.7 to 4.2 | 2.8 to 3.1 |

It depends on the form of Numba's serialized library, which `test_kernels.py` exercises.
