# A signal was discarded while a fork waited for a first prediction

**Found by** an independent model tester of clients, at aac6888. No release had it.

**Symptom.** A SIGTERM handler's `sys.exit` printed "Exception ignored". The parent continued, and the child hung.

**Cause.** The wait was in a fork handler. CPython discards its exceptions, and forks anyway.

**Fix.** The fork first waits in an audit hook, whose exception cancels it and reaches the caller.

**Test.** `test_signal_interrupts_a_waiting_fork`.

**Cost.** A Python call for each audit event of the process. The handler itself still waits if a first call starts between
the hook and the handler, or for `subprocess` with `preexec_fn`, and a signal's exception is discarded in that wait.
`test_signal_interrupts_a_waiting_subprocess_with_preexec_fn` is expected to fail.

**Later.** [runtime-patches.md](../runtime-patches.md) removed the hook, so `test_signal_interrupts_a_waiting_fork` is now the expected failure.
