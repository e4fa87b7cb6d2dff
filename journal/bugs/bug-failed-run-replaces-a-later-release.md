# A retried run of `pipeline.sh` replaced a later release

**Found by** a model's review of the example scripts, and reproduced with them.

**Symptom.** A run failed in its import, and the next run released a model. A retry of the first then released its older window over it.

**Cause.** Runs were ordered by their jobs, and the first had none.

**Fix.** Before any request, each attempt appends its run id to `bids-runs.txt` beside `BACKUP_FILE`. A run is also superseded by the
release of one whose first line is later.

**Rejected.** A record in the cluster misses a run that fails in an outage. Sorting the run ids would skip new runs whose ids do not sort by time.

**Test.** `test_pipeline_releases_its_best_candidate_once` in `tests/cli/test_examples.py`.

**Cost.** The runs must share that directory; otherwise only their jobs order them. If a released run from before the file is repeated, it
supersedes the unfinished ones, which then ask for a new run id.
