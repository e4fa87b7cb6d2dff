# The leader's memory rises with each large step

**Found by** a model tester, with `python -m benchmarks.soak`.

**Symptom.** In the four quarters of 1,000 refreshes, the leader had 186, 207, 226 and 234 MB. Each increase coincided with a cold job of several rounds.

**Cause.** A Newton step needs about 45 MB for a moment, and nodes keep freed pages. Long-lived objects then divide that space, so a later step extends the heap. Only 45 of its 123 MB were in use.

**Fix.** A coordinator returns its free pages after its full collection of cycles, once a minute. That takes 7 ms for 80 MB, and its next large step has to fault them in again.

**Wrong turn.** A tolerance of 10% instead of 5% would have let that run pass. It was not kept.

**Test.** `test_freed_pages_between_live_allocations_are_returned_after_a_collection`.
