"""The metrics of the last round in a restored cluster."""

import contextlib

import pytest

from dualgap import Client, LocalCluster
from dualgap.client.backups.store import BackupStore
from dualgap.coordinator.web.metrics import LEADER_PHASES
from dualgap.errors import NotCertifiedError
from dualgap.protocol.records import Root
from dualgap.storage.records import decode_record
from tests.client.problems import create_problem
from tests.coordinator.web.helpers import scrape_metrics
from tests.helpers import wait_until

pytestmark = pytest.mark.slow


@contextlib.contextmanager
def start_cluster():
    with LocalCluster.start(None, 1) as cluster, Client(cluster.urls, retry_timeout=60) as client:
        yield cluster.urls[0], client


def run_job(client, job_id, round_count):
    options = {"loss": "hinge", "method": "cocoa+", "l2": 1e-9, "gap": 1e-9}
    with pytest.raises(NotCertifiedError):
        client.train_model(job_id, "rows", job_id=job_id, max_rounds=round_count, **options)


def list_round_seconds(client, job_id):
    rounds = (record.phase_seconds for record in client.get_job(job_id).rounds)
    return [sum(seconds.get(phase, 0.0) for phase in LEADER_PHASES) for seconds in rounds]


@pytest.mark.parametrize("is_restored", [False, True])
def test_round_metrics_describe_the_latest_job(tmp_path, is_restored):
    def is_job_archived():
        manifest = BackupStore(tmp_path).read_manifest(client.create_backup(tmp_path).backup_id)
        return not decode_record(manifest.root, Root).jobs

    with contextlib.ExitStack() as stack:
        url, client = stack.enter_context(start_cluster())
        client.import_matrix("rows", *create_problem())
        run_job(client, "former", 60)
        wait_until(is_job_archived, "a backup with the job in its archive")
        if is_restored:
            stack.close()
            url, client = stack.enter_context(start_cluster())
            client.restore_backup(tmp_path)
        run_job(client, "current", 3)
        key = ("dualgap_round_seconds",)
        actual = wait_until(lambda: scrape_metrics(url).get(key), "the metrics of a round")
        assert actual in list_round_seconds(client, "current")
        assert {job.options.job_id for job in client.list_jobs()} == {"former", "current"}
        assert len(list_round_seconds(client, "former")) == 60
