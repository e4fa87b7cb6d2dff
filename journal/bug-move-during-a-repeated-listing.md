# A move during a worker's repeated listing deleted stored rows

**Found by** an independent model tester of clients and connectors. f43e12c has the race in its only walk.

**Symptom.** A log was moved to a directory that the second walk had already read. `--on-workers --replace` deleted its rows until the next import.

**Cause.** The [repetition](bug-rotation-during-a-worker-listing.md) ended without a new name, even if the last walk reported a new removal.

**Fix.** A new removal also repeats the listing, and a worker reports only removals on which its last two walks agree.

**Open.** A file that is moved during each of two consecutive walks, so that both miss it, still appears removed, until the next import adds
it again. A walk is no snapshot, so more walks would only raise the number of moves. `test_moves_during_consecutive_walks_are_no_removal` is expected to fail.

**Test.** `test_move_during_any_walk_is_no_removal`.

**Cost.** More walks, still at most five. A file that is removed during the fifth keeps its partition until the next import.
