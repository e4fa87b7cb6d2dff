# A program with an open client can crash at its exit

**Found by** the [check of the certificate](../certificate-check.md): one of its scripts ended with SIGSEGV after its last statement. Release 0.3.0 has the bug too.

**Cause.** The client's event loop runs in a daemon thread, and uvloop calls `PyGILState_Ensure` for each event. During the interpreter's finalization that ends the thread.
If the first event comes after it, and before the end of the process, `new_threadstate` dereferences a null interpreter.

**Not fixed.** Closing every client in an `atexit` handler would break the user's handlers that were registered earlier and still use one.
Waking the loop during the finalization has the same race.

**Fixed later** by blocking the loop's thread after the last exit handler: [runtime-patches.md](../runtime-patches.md#the-crash-at-exit).

**Test.** `test_program_may_exit_with_an_open_client` in `tests/client/session/test_exit.py` causes an event in that interval.
