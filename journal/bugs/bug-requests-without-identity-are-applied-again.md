# No fix is possible: a late or repeated request without an identity counts as a new one

**Found by** the author of the fixes for [abandoned](bug-abandoned-request-undoes-later-changes.md) and [retried](bug-retry-repeats-or-denies-a-change.md) requests.

**Symptom.** An HTTP change without `?revision=` that a proxy delivers late undoes later changes. `train` without `--job-id`, retried after
its first job has ended, trains again and publishes further versions.

**The late request.** Take two histories. In the first, a caller sends `DELETE .../pin`, a proxy holds it, the caller gives up and pins
the version, and the proxy forwards the request on a new connection. In the second, the caller pins the version and then sends that
`DELETE`. The coordinators receive the same bytes at the same times, and the documented API requires them to apply the second.
So they apply the first. No promise is broken: the request had no response from a coordinator, and a request that is still pending
may take effect at any time in a linearizable history.

**The retried training.** In the first history, `train` submits a job and exits with status 4, because the reply with the job's result
is lost. In the second, that reply arrives. In both, the user then runs the same command, which in the second is a deliberate training:
released versions train again, for example to continue after `--max-rounds`. An acknowledgement of the result does not separate the
histories, because it can be lost too, and a retry can come from another machine. The second job has the same options, and each of
its versions has a true gap. It costs time and version numbers, and `--job-id` avoids both.

**Rejected.** Requiring `?revision=` or `--job-id` breaks programs that follow the released documentation. Attaching to an ended job
would ignore a deliberate second training.

**Tests.** The last two of `tests/client/test_known_limits.py`, which are expected to fail.

What remained is linearizable: a repetition is a new command. The manual specifies it, and `tests/client/test_repeated_commands.py` asserts it.
