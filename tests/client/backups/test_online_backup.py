"""Backups of running clusters, and restores into others."""

import errno
import json
import os
import shutil
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from dualgap import Client, LocalCluster, ModelReader, create_job_options
from dualgap.client.backups import store as store_module
from dualgap.client.backups.store import BackupStore
from dualgap.cluster.certificates import create_certificates
from dualgap.errors import (
    ConflictError,
    InvalidInputError,
    LostRecordError,
    PermissionDeniedError,
    UnavailableError,
)
from dualgap.protocol.records import Root
from dualgap.storage.records import decode_record
from dualgap.transport.calls import Access
from tests.client.problems import create_problem
from tests.files.object_stores import bucket as bucket
from tests.helpers import DUALGAP_COMMAND, wait_until

requires_etcd = pytest.mark.skipif(shutil.which("etcd") is None, reason="etcd is not installed")


def read_state(client):
    return client.list_datasets(), client.list_models(), client.list_jobs()


def wait_for_archive(client):
    """The jobs leave the root one commit after their rounds, which only a backup shows."""

    def are_jobs_archived():
        with tempfile.TemporaryDirectory() as directory:
            backup_id = client.create_backup(directory).backup_id
            return not decode_record(
                BackupStore(directory).read_manifest(backup_id).root, Root
            ).jobs

    wait_until(lambda: not any(job.recent_rounds for job in client.list_jobs()))
    wait_until(are_jobs_archived)


@pytest.fixture(scope="module")
def source():
    """Model served is protected, and has a pinned version and one without rows."""
    with LocalCluster.start(None, 2) as cluster, Client(cluster.urls, retry_timeout=60) as client:
        for index in range(7):
            client.import_matrix("rows", *create_problem(seed=index), name=f"part-{index}")
            client.train_model("staging", "rows", warm_start=bool(index))
            client.promote_version("served", "staging")
            client.retain_versions("served", 10)
        client.pin_version("served", 3)
        client.protect_model("served")
        client.promote_version("deleted", "staging")
        client.delete_model("deleted")
        wait_for_archive(client)
        yield cluster, client


@pytest.fixture
def backup_directory(source, tmp_path):
    source[1].create_backup(tmp_path / "backups")
    return tmp_path / "backups"


@pytest.fixture
def target():
    with LocalCluster.start(None, 1) as cluster, Client(cluster.urls, retry_timeout=60) as client:
        yield cluster, client


def assert_restored_models(client, source_client):
    assert client.list_datasets() == source_client.list_datasets()
    assert client.list_models() == source_client.list_models()
    versions = client.list_versions("served")
    assert [version.is_weights_only for version in versions] == [True] * 2 + [False] * 5
    for version in versions:
        actual, expected = (
            item.download_model("served", version.version) for item in (client, source_client)
        )
        assert np.array_equal(actual.weights, expected.weights)
        assert version.is_weights_only or client.audit_version("served", version.version).is_match


def test_restored_cluster_continues_with_all_models(source, backup_directory, target):
    client = target[1]
    backup = client.restore_backup(backup_directory)
    assert client.restore_backup(backup_directory) == backup
    assert_restored_models(client, source[1])
    assert client.get_job(client.get_version("served").job).rounds
    with pytest.raises(ConflictError, match="protected"):
        client.delete_model("served")
    assert client.create_backup(backup_directory).copied_byte_count == 0
    assert not client.import_matrix("rows", *create_problem(), name="part-0").added
    client.import_matrix("rows", *create_problem(seed=9), name="part-9")
    previous = client.get_version("staging")
    version = client.train_model("staging", "rows", warm_start=True)
    assert client.get_job(version.job).job.warm_start_version == previous.version
    assert client.audit_version("staging").is_match
    numbers = [client.promote_version(name, "staging").version for name in ("served", "deleted")]
    assert numbers == [8, 2]
    with pytest.raises(ConflictError, match="not empty"):
        client.restore_backup(backup_directory, backup.backup_id)


def test_refused_restore_changes_nothing(backup_directory, target):
    client = target[1]
    path = max(backup_directory.glob("blobs/*"), key=lambda path: path.stat().st_size)
    content = path.read_bytes()
    for damaged, message in (content[::-1], "is corrupt"), (content[1:], "is incomplete"):
        path.write_bytes(damaged)
        with pytest.raises(InvalidInputError, match=message):
            client.restore_backup(backup_directory)
        assert read_state(client) == ({}, {}, ())
    path.write_bytes(content)
    client.import_matrix("other", *create_problem())
    state = read_state(client)
    with pytest.raises(ConflictError, match="it has the dataset 'other'"):
        client.restore_backup(backup_directory)
    assert read_state(client) == state
    client.delete_dataset("other")
    client.restore_backup(backup_directory)
    assert client.audit_version("served").is_match


def test_import_during_a_restore_refuses_it(backup_directory, target, monkeypatch):
    client, read_blob = target[1], BackupStore.read_blob

    def import_and_read(*arguments):
        monkeypatch.setattr(BackupStore, "read_blob", read_blob)
        with Client(target[0].urls) as other:
            other.import_matrix("rows", *create_problem(7))
        return read_blob(*arguments)

    monkeypatch.setattr(BackupStore, "read_blob", import_and_read)
    with pytest.raises(ConflictError, match="it has the dataset 'rows'"):
        client.restore_backup(backup_directory)
    assert len(client.get_dataset("rows").partitions) == 1 and not client.list_models()


def test_versions_of_one_cluster_never_go_backward(target, tmp_path):
    cluster, client = target

    def delete_data():
        client.delete_dataset("rows")
        client.delete_model("model")

    client.import_matrix("rows", *create_problem())
    saved = client.train_model("model", "rows")
    client.create_backup(tmp_path)
    with ModelReader(cluster.urls, "model", poll_seconds=None) as reader:
        delete_data()
        client.restore_backup(tmp_path)
        assert not reader.refresh_model() and reader.last_error is None
        assert client.train_model("model", "rows", l2=1).version > saved.version
        assert reader.refresh_model()
    delete_data()
    with pytest.raises(ConflictError, match="newer than the backup's"):
        client.restore_backup(tmp_path)


def test_reader_of_the_lost_cluster_keeps_its_model(tmp_path):
    with LocalCluster.start(None, 1) as cluster, Client(cluster.urls) as client:
        client.import_matrix("rows", *create_problem())
        client.train_model("model", "rows")
        client.create_backup(tmp_path)
        version = client.train_model("model", "rows", l2=1)
        reader = ModelReader(cluster.urls, "model", poll_seconds=None, retry_timeout=1)
        port = int(cluster.url.rpartition(":")[2])
    with reader, LocalCluster.start(None, 1, first_port=port) as cluster:
        with Client(cluster.urls) as client:
            client.restore_backup(tmp_path)
        assert not reader.refresh_model() and reader.version == version.version
        assert isinstance(reader.last_error, UnavailableError)
        assert "cluster" in str(reader.last_error)


@requires_etcd
def test_backup_and_restore_survive_killed_nodes(source, backup_directory, tmp_path, monkeypatch):
    """Restore into a replicated cluster, and from that one, during a job, into a single server."""

    def kill_nodes_in(name, cluster, client):
        function = getattr(BackupStore, name)
        pending_ids = [
            [client.get_status().leader, client.get_status().server_set.servers[0].node_id]
        ]
        node_ids = pending_ids[0]

        def kill_and_call(*arguments):
            while pending_ids:
                cluster.kill_nodes(pending_ids.pop())
            return function(*arguments)

        monkeypatch.setattr(BackupStore, name, kill_and_call)
        return node_ids

    with (
        LocalCluster.start(None, 3, metadata="etcd") as cluster,
        Client(cluster.urls, retry_timeout=60) as client,
    ):
        node_ids = kill_nodes_in("read_blob", cluster, client)
        client.restore_backup(backup_directory)
        cluster.restart_nodes(node_ids)
        cluster.wait_until_ready()
        assert_restored_models(client, source[1])
        options = {"gap": 1e-30, "l2": 1e-9, "method": "cocoa+"}
        client.submit_job(create_job_options("endless", "rows", "endless", **options))
        wait_until(lambda: client.get_job("endless").job.round_count > 2)
        kill_nodes_in("write_blob", cluster, client)
        client.create_backup(tmp_path / "second")
    with LocalCluster.start(None, 1) as cluster, Client(cluster.urls, retry_timeout=60) as client:
        client.restore_backup(tmp_path / "second")
        round_count = client.get_job("endless").job.round_count
        wait_until(lambda: client.get_job("endless").job.round_count > round_count + 2)
        client.cancel_job("endless")
        assert client.audit_version("endless").is_match and client.audit_version("served").is_match


def test_killed_commands_can_be_repeated(source, target, tmp_path):
    command = [*DUALGAP_COMMAND, "backup", tmp_path, "--cluster", source[0].url]
    with subprocess.Popen(command) as process:
        while process.poll() is None and not any(tmp_path.glob("blobs/*")):
            pass
        process.kill()
    with ThreadPoolExecutor() as executor:
        list(executor.map(subprocess.check_call, [[*command, "--keep-last", "1"]] * 2))
    script = (
        "import itertools, os, sys, dualgap\n"
        "from dualgap.client.backups.store import BackupStore as Store\n"
        "read_blob, counter = Store.read_blob, itertools.count()\n"
        "Store.read_blob = lambda *args: os._exit(9) if next(counter) > 40 else read_blob(*args)\n"
        "dualgap.Client(sys.argv[1]).restore_backup(sys.argv[2])"
    )
    assert subprocess.call([DUALGAP_COMMAND[0], "-c", script, target[0].url, tmp_path]) == 9
    assert read_state(target[1]) == ({}, {}, ())
    target[1].restore_backup(tmp_path)
    assert_restored_models(target[1], source[1])


def test_corrupt_file_is_copied_again(source, backup_directory):
    path = max(backup_directory.glob("blobs/*"), key=lambda path: path.stat().st_size)
    path.write_bytes(path.read_bytes()[::-1])
    backup = source[1].create_backup(backup_directory)
    assert backup.copied_byte_count == path.stat().st_size
    Client.prune_backups(backup_directory, 1)
    assert Client.verify_backup(backup_directory) == backup and not path.exists()


def test_archived_objects_are_copied_again(source, bucket, unique_name):
    command = f"backup s3://logs/{unique_name} --cluster {source[0].url} --keep-last 2 --json"
    bucket.run_command(command)
    objects = bucket.client.list_objects_v2(Bucket="logs", Prefix=f"{unique_name}/blobs/")
    item = max(objects["Contents"], key=lambda item: item["Size"])
    location = {"Bucket": "logs", "Key": item["Key"]}
    bucket.client.copy_object(**location, CopySource=location, StorageClass="GLACIER")
    assert json.loads(bucket.run_command(command))["copied_bytes"] == item["Size"]
    bucket.run_command(f"restore s3://logs/{unique_name} --verify-only")
    assert len(json.loads(bucket.run_command(command))["pruned_backups"]) == 1


def test_overlapping_backup_leaves_the_newest_state(target, tmp_path, monkeypatch):
    """The paused backup has the highest id, but its snapshot has a dataset that is deleted."""
    cluster, client = target
    begin_backup, backup_ids = BackupStore.begin_backup, [f"00000001-{'f' * 16}"]
    create_backup_id = BackupStore.create_backup_id
    client.import_matrix("erased", *create_problem())

    def delete_and_begin(*arguments):
        monkeypatch.setattr(BackupStore, "begin_backup", begin_backup)
        with Client(cluster.urls) as other:
            other.delete_dataset("erased")
            other.create_backup(tmp_path)
        return begin_backup(*arguments)

    monkeypatch.setattr(BackupStore, "begin_backup", delete_and_begin)
    monkeypatch.setattr(
        BackupStore,
        "create_backup_id",
        lambda store: backup_ids.pop() if backup_ids else create_backup_id(store),
    )
    client.create_backup(tmp_path)
    Client.prune_backups(tmp_path, 1)
    assert Client.verify_backup(tmp_path).blob_count == 0


def test_copy_of_the_cluster_starts_another_history(tmp_path):
    original, copy, uri = (tmp_path / name for name in ("original", "copy", "backups"))
    for worker_count in 1, None:
        with LocalCluster.start(original, worker_count) as cluster, Client(cluster.urls) as client:
            client.create_backup(uri)
    shutil.copytree(original, copy)
    backups = Client.list_backups(uri)
    with LocalCluster.start(copy, None) as cluster, Client(cluster.urls) as client:
        backups.append(client.create_backup(uri))
    assert Client.prune_backups(uri, 1) == [] and Client.list_backups(uri) == backups


@pytest.mark.parametrize("restored_index", [0, 1])
def test_restore_requires_an_id_after_a_rollback_to_an_older_backup(
    source, target, tmp_path, monkeypatch, restored_index
):
    client, is_rollback = target[1], restored_index == 0
    backup_ids = [source[1].create_backup(tmp_path).backup_id for _ in range(2)]
    client.restore_backup(tmp_path, backup_ids[restored_index])
    client.create_backup(tmp_path)
    assert Client.prune_backups(tmp_path, 1) == []
    monkeypatch.setattr(store_module, "PREDECESSOR_RETENTION_SECONDS", 0)
    assert Client.prune_backups(tmp_path, 1) == ([] if is_rollback else backup_ids)
    with pytest.raises(ConflictError, match="2 histories" if is_rollback else "not empty"):
        client.restore_backup(tmp_path)


def test_backup_that_fills_its_volume_frees_it(target, tmp_path, monkeypatch):
    client, write_file = target[1], store_module._write_temporary_file
    client.import_matrix("small", *create_problem())
    client.create_backup(tmp_path)
    paths = set(tmp_path.rglob("*"))

    def write_small_file(path, content):
        write_file(path, content[:50_000])
        if len(content) > 50_000:
            raise InvalidInputError("full") from OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    monkeypatch.setattr(store_module, "_write_temporary_file", write_small_file)
    client.import_matrix("large", *create_problem(20_000))
    with pytest.raises(InvalidInputError, match="full"):
        client.create_backup(tmp_path)
    assert set(tmp_path.rglob("*")) == paths


def test_backup_of_lost_rows_is_refused(tmp_path):
    with LocalCluster.start(tmp_path / "cluster", 1) as cluster, Client(cluster.urls) as client:
        client.import_matrix("rows", *create_problem(100_000))
    pack = max(tmp_path.glob("cluster/**/blobs/*"), key=lambda path: path.stat().st_size)
    with pack.open("r+b") as stream:
        stream.seek(pack.stat().st_size // 2)
        stream.write(b"corrupt")
    with LocalCluster.start(tmp_path / "cluster", None) as cluster, Client(cluster.urls) as client:
        wait_until(lambda: client.get_status().missing_blob_count)
        with pytest.raises(LostRecordError, match="belongs to dataset 'rows'"):
            client.create_backup(tmp_path / "backups")
    assert Client.list_backups(tmp_path / "backups") == []


def test_backup_and_restore_need_an_operator(backup_directory, tmp_path):
    credentials = create_certificates(tmp_path / "tls")
    with (
        LocalCluster.start(None, 1, tls_directory=credentials[Access.NODE]) as cluster,
        Client(cluster.urls, tls_directory=credentials[Access.OPERATOR]) as operator,
        Client(cluster.urls, tls_directory=credentials[Access.READER]) as reader,
    ):
        for method in reader.create_backup, reader.restore_backup:
            with pytest.raises(PermissionDeniedError):
                method(backup_directory)
        backup = operator.restore_backup(backup_directory)
        assert operator.create_backup(backup_directory, full=True).byte_count == backup.byte_count


def test_commands_use_an_object_store(source, target, bucket, unique_name):
    def run_command(command_line, exit_status=0):
        command, *options = command_line.split()
        line = " ".join([command, f"s3://logs/{unique_name}", *options, "--json"])
        output = bucket.run_command(line, exit_status)
        return output if exit_status else json.loads(output)

    def list_keys():
        objects = bucket.client.list_objects_v2(Bucket="logs", Prefix=f"{unique_name}/blobs/")
        return [item["Key"] for item in objects["Contents"] if item["Size"]]

    backup, restore = f"backup --cluster {source[0].url}", f"restore --cluster {target[0].url}"
    assert "no complete backup" in run_command(restore, 2)
    source[1].import_matrix("erased", *create_problem(seed=20))
    first = run_command(backup)
    source[1].delete_dataset("erased")
    second = run_command(backup)
    assert first["copied_bytes"] == first["total_bytes"] and second["copied_bytes"] == 0
    assert run_command("backup --list")["backups"] == [first, second]
    assert "requires --keep-last" in run_command("backup --prune-only", 2)
    assert run_command("backup --prune-only --keep-last 1")["pruned_backups"] == [first["backup"]]
    assert len(list_keys()) == second["blob_count"] < first["blob_count"]
    assert "no complete backup" in run_command(f"{restore} --backup {first['backup']}", 2)
    assert run_command(restore)["backup"] == second["backup"]
    assert_restored_models(target[1], source[1])
    key = list_keys()[0]
    bucket.client.put_object(Bucket="logs", Key=key, Body=bytes(int(key.rpartition(".")[2])))
    assert "is corrupt" in run_command("restore --verify-only", 2)
    assert "cannot write" in bucket.run_command(f"{backup} s3://absent/backups", 2)
