from msgspec.structs import replace

from dualgap.cli.progress import JobProgress
from dualgap.client.jobs import create_job_options
from tests.client.problems import create_problem


def test_round_without_an_attempt_keeps_the_worker_count(shared_client, unique_name):
    shared_client.import_matrix(unique_name, *create_problem())
    options = create_job_options(unique_name, unique_name)
    shared_client.submit_job(options)
    shared_client.wait_for_job(options.job_id)
    status = shared_client.get_job(options.job_id)
    rounds = [replace(status.rounds[-1], included_workers=count) for count in (3, 2, 0)]

    progress = JobProgress()
    assert "workers 2" in progress.summarize_status(replace(status, rounds=rounds))
    assert "workers 2" in progress.summarize_status(replace(status, rounds=rounds[-1:]))
