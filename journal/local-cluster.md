# The local cluster

## Decisions

- **A new launcher process forks the nodes.** The caller may have threads. `multiprocessing`'s forkserver
  would import the caller's `__main__` and is not meant to outlive it. The launcher stays to reap nodes.
- **No control socket.** `cluster.json` and a file lock are all the state. A restart runs another launcher,
  which costs about a second, and works from any process.
- **Stop is SIGKILL.** Acknowledged data is durable, so every resume exercises the crash recovery path.
- **Ports.** Binding port 0 and closing it races with other clusters, and an outgoing connection can take
  the port of a killed node. Passing a listening socket would make calls to a killed node hang. The launcher
  instead keeps a bound, non-listening socket below the ephemeral range.
- **The owner is polled** by pid and start time. A pipe would be inherited by the owner's forked children,
  and would not reach a launcher that another process has started.
- **At most one server per 4 cores by default**, not one per 8 workers: calls per round grow with the server
  count, and on one machine more servers add no bandwidth. This is reasoning; it was not measured.

## Start and stop

Pinned to 4 cores of an AMD EPYC virtual machine that other jobs were loading (load average 40 to 150),
with cached kernels. The caller's own imports add 0.2 to 0.3 s.

| Workers | Ready, s | Stop, s | Proportional set size per idle worker |
|---|---|---|---|
| 4 | 1.2, 1.5, 1.3 | 0.05 | 17 MB |
| 4, with etcd | 1.8, 2.3 | 0.13 | 14 MB |
| 400 | 6.4, 7.0, 6.5 | 1.5 to 1.8 | 6.6 MB |
| 1,000 | 15.5, 15.4 | 3.8 to 4.3 | 6.4 MB |

Four changes, timed together and alternately with the first version: 4 workers went from 1.35, 1.29 and
1.42 s to 0.90, 1.09 and 1.25 s, and 400 from 7.4, 7.9 and 8.4 s to 6.8, 7.2 and 8.1 s. One run of the
first version with 1,000 workers took 22.9 s. The share of each change is from profiles:

| Change | Evidence |
|---|---|
| Hide `scipy.linalg` while kernels load | Numba imports it only to detect BLAS: 0.28 of 2.0 s under `-X importtime` |
| `SSL_CERT_FILE=/dev/null` | `aiohttp.connector` builds default SSL contexts on import: 0.10 s |
| Build msgspec decoders before the fork | 10 of a worker's first 35 ms; 1 MB less memory per worker |
| Only fork in the fork loop | Launcher system time for 400 workers fell from 4.7 to 4.1 s, together with the first change |

What remains is kernel time: 10 ms per fork, in sequence, and about 1,900 page faults per node. Several
launchers forking in parallel might help with many cores, and were not tried. An idle cluster of 400 or
1,000 workers uses 1.1 to 1.3 cores.

## Bugs

- Readiness ignored etcd members. A restarted member is a learner for a few seconds, so restarting the next
  one lost the quorum. `wait_until_ready` now requires a read through each member.
- A copy of a running cluster's directory listed the original's processes, so stopping the copy would have
  killed them. The layout now records the directory's inode.
