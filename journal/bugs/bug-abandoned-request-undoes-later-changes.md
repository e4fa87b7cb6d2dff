# A command that had exited with status 4 undid later commands

**Found by** independent model testers of histories, commands and clients, at f43e12c.

**Symptom.** A follower was paused with a request in its socket. The command exited with 4, its retry succeeded, and more
changes followed. When the follower resumed, `dataset delete` and `import --replace` deleted newer imports, `model delete`
a newer model, `promote` undid a release, `unpin` removed a newer pin, and `train` replaced a later model.

**Cause.** A request id only deduplicates the copies of one run. Nothing limited the state that a request applied to.

**Fix.** Each request already carried the number of responses that preceded it. The root now records that number for the
256 names that were changed last, and an upper bound for all others. The leader refuses a request if one of its names has a
higher number. The numbers never decrease, so all later copies are refused too, and a sender that is still running can
safely send a new request (`protocol/changes.py`). Refusals and changes without effect count, so an import now commits even if
it adds nothing. A job also depends on its datasets' names, and a promotion on its source's.

For an HTTP request, the coordinator reads the number, and then checks that the caller is still connected. That cannot
cover a request that the network delivers late and without the end of its connection: it looks like a new one. Callers
that need that too pass `?revision=`.

The same numbers show that a request whose response the root may have forgotten was never applied, if its names are
unchanged. It used to be refused after about 400 changes of any name. If they have changed as well, or more than 256
others have, the outcome is unknown, and the status is now 4 instead of 2. A bounded root cannot do without that case.

**Tests.** `test_abandoned_request_has_no_effect_after_a_later_change`, `tests/coordinator/web/test_late_http_requests.py` and
`tests/coordinator/state/test_late_requests.py`.

**Rejected.** An expiry time needs clocks. A digest of the dataset as the precondition accepts the request again once the
same files have been deleted and imported.

**Cost.** Up to 4 kB more in the root, which every round writes. Concurrent changes of one name are retried with a backoff,
and a command exits with 4 after 200 conflicts, about a minute. An import without new files needs a commit.
