"""A lost record affects only the dataset, model or jobs that it describes."""

import subprocess

import pytest

from dualgap.errors import InvalidInputError
from dualgap.protocol.records import JobArchive
from dualgap.storage.records import EncodedRecord
from tests.client.problems import write_partitions
from tests.faults.lost_blobs import (
    list_copies,
    open_cluster,
    stop_nodes,
    train_and_audit,
    wait_for_repair,
)
from tests.helpers import DUALGAP_COMMAND, wait_until


def erase_blob(cluster, server, digest):
    """The coordinator restarts too, because it caches records."""
    with stop_nodes(cluster, [node for node in cluster.nodes if node.role != "worker"]):
        copies = list_copies(server, digest)
        assert copies
        for disk, entry in copies:
            disk.write_file(entry.file_name, entry.offset, [bytes(entry.length)])


def test_lost_manifest_does_not_fail_the_job_of_another_model(tmp_path):
    with open_cluster(tmp_path, 1) as (cluster, client, (server,)):
        client.import_files("rows", write_partitions(tmp_path / "input", 1))
        erase_blob(cluster, server, client.train_model("damaged", "rows").manifest)
        train_and_audit(client, "intact")
        client.delete_model("damaged")
        wait_for_repair(client)


def test_dataset_with_a_lost_record_is_listed_and_deleted(tmp_path):
    paths = write_partitions(tmp_path / "input", 3)
    with open_cluster(tmp_path, 1) as (cluster, client, (server,)):
        client.import_files("damaged", paths[:1])
        client.import_files("rows", paths[:2])
        erase_blob(cluster, server, EncodedRecord.create(client.get_dataset("damaged")).digest)
        counts = {name: len(item.partitions) for name, item in client.list_datasets().items()}
        assert counts == {"damaged": 0, "rows": 2}
        with pytest.raises(InvalidInputError, match="dualgap dataset delete damaged"):
            client.import_files("damaged", paths)
        with pytest.raises(InvalidInputError, match="is lost"):
            client.delete_partitions("damaged", None, 1)
        for arguments in ("train", paths[2], "--model", "model"), ("dataset", "delete", "damaged"):
            subprocess.run([*DUALGAP_COMMAND, *arguments, "--cluster", cluster.urls[0]], check=True)
        assert list(client.list_datasets()) == ["rows"]
        wait_for_repair(client)
        assert len(client.import_files("damaged", paths).added) == 3


def test_lost_job_archive_does_not_block_new_jobs(tmp_path):
    with open_cluster(tmp_path, 1) as (cluster, client, (server,)):
        client.import_files("rows", write_partitions(tmp_path / "input", 1))
        job_id = client.train_model("first", "rows").job

        def get_archive_digest():
            return EncodedRecord.create(JobArchive(tuple(client.list_jobs()))).digest

        wait_until(lambda: list_copies(server, get_archive_digest()), "the archive")
        client.pin_version("first", "latest")  # This change waits for the archive's commit.
        erase_blob(cluster, server, get_archive_digest())
        train_and_audit(client, "second")
        assert [job.options.model for job in client.list_jobs()] == ["second"]
        with pytest.raises(InvalidInputError, match="no server has JobArchive"):
            client.get_job(job_id)
