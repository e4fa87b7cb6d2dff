"""Runs the rendered commands and probes of the chart through the life of a release."""

import pytest

from dualgap import Client
from dualgap.cli.main import main
from dualgap.cluster.certificates import create_certificates
from dualgap.cluster.ports import PortReservations
from dualgap.protocol.records import JobOptions
from tests.deploy.chart import REQUIRED_VALUES, LocalPods, render_chart, requires_helm
from tests.helpers import wait_until

pytestmark = requires_helm


@pytest.fixture
def pods(tmp_path):
    pods = LocalPods(tmp_path)
    create_certificates(tmp_path / REQUIRED_VALUES["tlsSecret"], pods.list_addresses())
    yield pods
    pods.kill_pods()


def test_release_trains_loses_workers_scales_to_zero_and_stops(tmp_path, pods):
    def apply_values(worker_count, metadata_count=3, is_stopped=False):
        worker = {
            "replicas": worker_count,
            "resources": {"requests": {"cpu": 1}},
            "importDirectory": "/logs",
            "volumes": [{"name": "logs", "hostPath": {"path": str(tmp_path / "logs")}}],
            "volumeMounts": [{"name": "logs", "mountPath": "/logs"}],
        }
        values = {
            "firstPort": port,
            "stopped": is_stopped,
            "metadata": {"replicas": metadata_count},
            "coordinator": {"replicas": 2},
            "server": {"replicas": 3},
            "worker": worker,
        }
        pods.apply_objects(render_chart(values))

    def list_live_nodes(role):
        return [node for node in client.get_status().nodes if node.role == role and node.is_live]

    def submit_job(model):
        return client.submit_job(JobOptions(model, model, ("clicks",), l2=1e-3)).options.job_id

    reservations = PortReservations()
    port = reservations.reserve_unused_port()
    assert main(["generate", str(tmp_path / "logs/clicks"), "--rows=20000"]) == 0
    urls = [f"https://{pods.get_address(f'ads-coordinator-{index}')}:{port}" for index in range(2)]
    apply_values(worker_count=2)
    pods.wait_for_probes()

    with Client(urls, tls_directory=tmp_path / "node-tls/operator", retry_timeout=120) as client:
        assert {node.zone for node in list_live_nodes("server")} == {"zone-0", "zone-1", "zone-2"}
        client.import_files("clicks", "clicks", on_workers=True)
        assert client.wait_for_job(submit_job("first")).state == "certified"

        # A preempted worker returns at another address and with an empty disk, as the same node.
        job_id = submit_job("preempted")
        pods.kill_pods(["ads-worker-1"])
        pods.create_pod("ads-worker-1")
        assert client.wait_for_job(job_id).state == "certified"
        wait_until(lambda: len(list_live_nodes("worker")) == 2)
        assert [node.role for node in client.get_status().nodes].count("worker") == 2

        apply_values(worker_count=0)
        wait_until(lambda: not list_live_nodes("worker"))
        pods.wait_for_probes()
        weights = client.download_model("first").weights
        job_id = submit_job("waiting")
        assert client.get_job(job_id).job.is_active

        # Without a quorum, no pod may be restarted for its liveness, and none is ready.
        pods.delete_pods(["ads-metadata-1", "ads-metadata-2"])
        wait_until(lambda: not pods.run_probe("ads-metadata-0", "readinessProbe"))
        pods.wait_for_probes("livenessProbe")

        apply_values(worker_count=0, is_stopped=True)
        apply_values(worker_count=1, metadata_count=5)
        pods.wait_for_probes("startupProbe")
        pods.wait_for_probes()
        assert client.wait_for_job(job_id).state == "certified"
        assert (client.download_model("first").weights == weights).all()
        for model in "first", "preempted", "waiting":
            assert client.audit_version(model).mismatches == []
