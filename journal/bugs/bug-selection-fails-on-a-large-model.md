# A penalty selection fails after its first candidate if a worker cannot load the model

**Found by** a model tester, by reading.

**Cause.** A worker refused a model above a fifth of its memory, which admission ignored.

**Fix.** An evaluation now makes room for its model, so the limit is half of the memory, as on a server. Admission refuses a job with `--validation-dataset` whose
weights would exceed that. With L1 their number is unknown, and the bound would refuse jobs whose sparse models fit, so those are admitted.

**Test.** `test_penalty_selection_is_refused_if_a_worker_cannot_load_its_model` in `tests/training/test_job_sizing.py`.

**Cost.** None.
