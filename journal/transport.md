# Transport

All numbers are from a 32-core AMD EPYC virtual machine that other jobs were loading (load average 20
to 260), over loopback. They show orders of magnitude, and comparisons were alternated.

## Framing

A round makes two calls per pair of worker and server, and the same connections carry 32 MB blobs.

- Messages are cut into 256 KiB frames. Single-frame messages overtake, and longer ones stay in order,
  so a receiver holds one partial message. `TCP_NOTSENT_LOWAT` bounds what a small message cannot overtake.
- Unsent messages stay in our own queue, keyed by call id. A timeout removes the request, or sends CANCEL,
  which removes the reply. CANCEL does not cancel the handler, so handlers need not be cancellation-safe.
- All connections of a node share one 64 KiB read buffer. Large payloads are received in place.

| One caller, one server process, one run | Plain | TLS |
|---|---|---|
| 10 B, one call at a time | 130 us | 134 us |
| 10 B, 50 calls in flight, per call | 29 us | 37 us |
| 1.4 MB (a slice at full size) | 2.0 GB/s | 0.59 GB/s |
| 32 MB | 0.61 GB/s | 0.45 GB/s |
| Server CPU to accept a connection | 0.1 ms | 4.8 ms |
| Server memory per connection, 1,000 idle | 2.3 KB | 68 KB |
| The same after each sent 300 KB at once | 61 KB | 508 KB |

32 MB messages are slower than 1.4 MB ones, and the caller spends 47 ms of CPU on each. The likely cause
is page faults in msgspec's fresh output buffer, which is above malloc's mmap threshold. Out-of-band
buffers would avoid that copy; they were not built, because mostly imports send such messages.

## Recovery after a partition

Two network namespaces joined by veth, with the peer's address removed to drop packets (the kernel has
no netem). Seconds from the end of the partition to the first reply, with calls that time out after 1 s:

| Partition length | 2 s | 3.5 s | 8 s | 14 s | 28 s |
|---|---|---|---|---|---|
| TCP's own backoff | 1.3 | 3.3 | 5.3 | 12.6 | 26.3 |
| `TCP_USER_TIMEOUT` = 5 s | 1.3 | 2.1 | 0.7 | 0.8 | 1.0 |

Reconnecting after every timed-out call was rejected without a trial: against a paused peer it fills the
listen backlog with stale requests. The cost of the option is that Linux also applies it to a peer whose
receive window stays closed for 5 s. Its pending calls then fail with a retryable error.

## What TLS costs a job

2M rows x 25,000 features, `l2 = 10/n`, 16 workers, etcd and 3 servers, all on 4 contended cores.

| Series | Plain | TLS |
|---|---|---|
| `train_seconds`, running clusters | 13.4, 11.7, 13.5, 11.4, 12.3, 28.0 | 14.3, 13.8, 12.5, 12.7, 19.5, 27.4 |
| `train_seconds`, after a restart | 11.2, 12.2, 21.7 | 17.4, 21.2, 14.9 |
| Node CPU seconds, after a restart | 29.5, 24.5, 32.2 | 33.8, 32.5, 25.2 |

The medians differ by 9%, 43% and 10%. Each difference is within the spread of its series, so this needs
repeating on an idle machine.

## Bugs and wrong guesses

- A timeout was first delivered with `future.set_exception`. The exception, its traceback and the future
  formed a cycle that held the request: 50 expired 4 MB calls retained 216 MB until a collection. A
  timeout is now a `None` result, and a test with the collector disabled checks it.
- The 5 s connect timeout first included the TLS handshake. 1,000 simultaneous handshakes took a server
  4.8 s of CPU, so all could have timed out and been repeated. The handshake is now outside that timeout.
- etcd gives full access to every certificate that its authority validates. That is why operators and
  readers have a second authority.
