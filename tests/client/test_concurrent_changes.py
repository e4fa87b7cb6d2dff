"""Changes that overlap, arrive after their sender has given up, or are repeated."""

import asyncio
import contextlib
import gzip
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest import mock

import pytest
from msgspec.structs import replace

from dualgap import ReadOptions, create_job_options
from dualgap.cli.main import main
from dualgap.client.datasets import import_lease, imports, memory_sources
from dualgap.client.datasets.local_sources import LocalFiles
from dualgap.client.session.connection import Connection
from dualgap.errors import ConflictError, InvalidInputError
from dualgap.protocol import api
from dualgap.protocol.records import Partition
from dualgap.schema.specification import FeatureSpecification
from tests.client.interception import fail_request, intercept_request, run_before
from tests.client.problems import create_problem, write_partitions
from tests.coordinator.web.helpers import ENDLESS_OPTIONS


@pytest.fixture
def run_command(shared_cluster, unique_name, tmp_path, monkeypatch):
    """Return the exit status of a command line, in which NAME is unique_name."""
    monkeypatch.chdir(tmp_path)
    options = ["--cluster", shared_cluster.url, "--retry-timeout", "60"]
    return lambda line: main([*line.replace("NAME", unique_name).split(), *options])


@pytest.fixture
def paths(tmp_path):
    return write_partitions(tmp_path, 3)


@pytest.fixture(scope="module")
def source_models(shared_client):
    shared_client.import_matrix("source-rows", *create_problem())
    return [
        shared_client.train_model(f"source-{index}", "source-rows", l2=1 + index).model
        for index in range(3)
    ]


def list_names(client, dataset):
    return [Path(partition.name).stem for partition in client.get_dataset(dataset).partitions]


IMPORT = "import part-0.libsvm --dataset NAME"
PROMOTION = "promote --model NAME --from source-0:certified"
PIN = "version pin --model NAME --version 1"


@pytest.mark.parametrize(
    ("request_type", "abandoned", "later"),
    [
        (api.DeleteDataset, "dataset delete NAME", ["dataset delete NAME", IMPORT]),
        (api.DeleteDataset, "dataset delete NAME", [IMPORT]),
        (api.AddPartitions, "import part-1.libsvm --dataset NAME --replace", [IMPORT]),
        (api.AddPartitions, "import part-1.libsvm --dataset NAME", ["dataset delete NAME"]),
        (api.DeleteModel, "model delete NAME", ["model delete NAME", PROMOTION]),
        (api.PromoteVersion, "promote --model NAME --from source-1:certified", [PROMOTION]),
        (api.ConfigureModel, "model unprotect NAME", ["model protect NAME"]),
        (api.DeleteModel, "model delete NAME", ["model protect NAME", "model unprotect NAME"]),
        (api.PinVersion, PIN.replace("pin", "unpin"), [PIN]),
        (api.SubmitJob, "train --model NAME --dataset NAME", [PROMOTION]),
        (api.SubmitJob, "train --model NAME --dataset NAME", ["dataset delete NAME", IMPORT]),
    ],
)
def test_abandoned_request_has_no_effect_after_a_later_change(
    shared_client, run_command, paths, source_models, request_type, abandoned, later
):
    def read_state():
        job_count = len(shared_client.list_jobs())
        return shared_client.list_datasets(), shared_client.list_models(), job_count

    assert run_command(IMPORT) == run_command(PROMOTION) == 0
    with fail_request(request_type, is_applied=False) as requests:
        assert run_command(abandoned) == 4
    assert not any(map(run_command, later))
    expected = read_state()
    with contextlib.suppress(ConflictError):
        shared_client._send_read(requests[0])
    assert read_state() == expected


def test_replacement_keeps_a_concurrently_imported_file_of_its_directory(
    shared_client, paths, tmp_path, unique_name
):
    hidden = Path(paths[2]).rename(tmp_path / ".hidden")
    with run_before(
        api.AddPartitions, lambda: shared_client.import_files(unique_name, hidden.rename(paths[2]))
    ):
        shared_client.import_files(unique_name, tmp_path, replace=True)
    assert sorted(list_names(shared_client, unique_name)) == ["part-0", "part-1", "part-2"]


@pytest.mark.parametrize("name", ["part-2.libsvm", "renamed.libsvm", "renamed.libsvm.gz"])
def test_replacement_keeps_a_returned_file_that_a_concurrent_import_skipped(
    shared_client, paths, tmp_path, unique_name, name
):
    def import_returned_file():
        if name.endswith(".gz"):
            hidden.write_bytes(gzip.compress(hidden.read_bytes()))
        assert shared_client.import_files(unique_name, hidden.rename(tmp_path / name)).skipped

    shared_client.import_files(unique_name, tmp_path)
    hidden = Path(paths[2]).rename(tmp_path / ".hidden")
    with run_before(api.AddPartitions, import_returned_file):
        shared_client.import_files(unique_name, tmp_path, replace=True)
    assert list_names(shared_client, unique_name) == ["part-0", "part-1", Path(name).stem]


def test_replacement_keeps_an_extended_file_that_is_rotated_to_a_listed_name(
    shared_client, paths, tmp_path, unique_name
):
    shared_client.import_files(unique_name, tmp_path)
    row_counts = [
        part.summary.row_count for part in shared_client.get_dataset(unique_name).partitions
    ]
    hidden = Path(paths[2]).rename(tmp_path / ".hidden")
    hidden.write_text(hidden.read_text() + "1 1:1\n")
    with run_before(api.OpenImport, lambda: hidden.rename(paths[1])):
        shared_client.import_files(unique_name, tmp_path, replace=True)
    partitions = shared_client.get_dataset(unique_name).partitions
    assert [part.summary.row_count for part in partitions] == [row_counts[0], row_counts[2] + 1]


def test_replacement_ends_while_files_with_one_first_row_arrive(
    shared_client, tmp_path, unique_name, monkeypatch
):
    describe_files, paths = LocalFiles.describe_files, []

    def add_file():
        paths.append(tmp_path / f"part-{len(paths)}.libsvm")
        paths[-1].write_text(f"0 1:1\n1 {len(paths) + 1}:1\n")

    async def describe_after_arrival(*arguments, **keywords):
        await describe_files(*arguments, **keywords)
        add_file()

    add_file()
    shared_client.import_files(unique_name, tmp_path)
    add_file()
    paths[0].unlink()
    monkeypatch.setattr(LocalFiles, "describe_files", describe_after_arrival)
    shared_client.import_files(unique_name, tmp_path, replace=True)
    assert list_names(shared_client, unique_name) == ["part-1"]


@pytest.mark.parametrize("change", ["remove_file", "empty_directory", "add_incomplete_file"])
def test_replacement_ignores_unrelated_file_changes_after_parsing(
    shared_client, paths, tmp_path, unique_name, change
):
    def change_files():
        if change == "add_incomplete_file":
            (directory / "next.parquet").write_bytes(b"PAR1")
        else:
            Path(paths[1] if change == "remove_file" else nested_path).unlink(missing_ok=True)

    def plan_after_change(*arguments):
        change_files()
        return decide_import(*arguments)

    directory, decide_import = tmp_path / "directory", imports.decide_import
    directory.mkdir()
    nested_path = Path(paths[2]).rename(directory / "part-2.libsvm")
    shared_client.import_files(unique_name, paths[:2])
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(imports, "decide_import", plan_after_change)
        shared_client.import_files(unique_name, [paths[1], directory], replace=True)
    assert sorted(list_names(shared_client, unique_name)) == ["part-1", "part-2"]


def test_keep_last_applies_to_the_result_of_a_concurrent_replacement(
    shared_client, run_command, paths, unique_name
):
    shared_client.import_files(unique_name, paths)
    with run_before(
        api.DeleteDataset, lambda: shared_client.import_files(unique_name, paths[0], replace=True)
    ):
        assert run_command("dataset delete NAME --keep-last 1") == 0
    assert list_names(shared_client, unique_name) == ["part-0"]


@pytest.mark.parametrize(
    ("hours", "keep_last", "exit_status"),
    [((10, 11, 8, 9), 2, 2), ((8, 9, 10, 11), 2, 0), ((10, 11, 8, 9, 12), 1, 0)],
)
def test_keep_last_never_deletes_the_newest_file_of_an_import_of_the_first_release(
    shared_client, run_command, paths, unique_name, hours, keep_last, exit_status
):
    (new,) = shared_client.import_files(f"{unique_name}-new", paths[0]).added
    names = [f"hour={hour}" for hour in hours]
    partitions = tuple(
        Partition(name, name, new.block_list, new.summary, 1, has_alphabetical_order=True)
        for name in names
    )
    write_sequence = shared_client._send_read(api.OpenImport(unique_name)).write_sequence
    shared_client._send_write(
        api.AddPartitions(unique_name, FeatureSpecification(), partitions, write_sequence)
    )
    shared_client._send_read(api.CloseImport(unique_name))
    assert run_command(f"dataset delete NAME --keep-last {keep_last}") == exit_status
    assert list_names(shared_client, unique_name) == (names if exit_status else names[-keep_last:])


def test_import_stores_a_skipped_file_that_was_deleted_meanwhile(shared_client, paths, unique_name):
    shared_client.import_files(unique_name, paths[0])
    with run_before(api.AddPartitions, lambda: shared_client.delete_dataset(unique_name)):
        result = shared_client.import_files(unique_name, paths[:2])
    assert list_names(shared_client, unique_name) == ["part-0", "part-1"]
    assert (len(result.added), result.skipped) == (2, ())


def test_replacement_on_workers_keeps_a_concurrent_import(
    shared_client, shared_import_directory, paths, unique_name
):
    directory = shared_import_directory / unique_name
    directory.mkdir()

    def import_file(path):
        (directory / path.name).write_bytes(path.read_bytes())
        shared_client.import_files(unique_name, f"{unique_name}/{path.name}", on_workers=True)

    import_file(paths[0])
    with run_before(api.AddPartitions, lambda: import_file(paths[1])):
        shared_client.import_files(unique_name, unique_name, on_workers=True, replace=True)
    assert list_names(shared_client, unique_name) == ["part-0", "part-1"]


def test_racing_first_imports_cannot_mix_weight_columns(shared_client, tmp_path, unique_name):
    def import_table(weight_column, ignored_column):
        path = tmp_path / f"{weight_column}.csv"
        path.write_text(f"label,site,views,revenue\n1,{weight_column},2,9\n0,other,2,9\n")
        options = ReadOptions(weight_column=weight_column, ignore_columns=(ignored_column,))
        shared_client.import_files(unique_name, path, options)

    with (
        run_before(api.AddPartitions, lambda: import_table("revenue", "views")),
        pytest.raises(InvalidInputError, match=r"views|revenue"),
    ):
        import_table("views", "revenue")
    assert list_names(shared_client, unique_name) == ["revenue"]


def test_import_inherits_no_specification_from_a_deleted_dataset(
    shared_client, tmp_path, unique_name
):
    for name in "ab":
        (tmp_path / f"{name}.csv").write_text(f"label,site\n1,{name}\n0,other\n")
    shared_client.import_files(unique_name, tmp_path / "a.csv", ReadOptions(feature_count=64))
    with run_before(api.AddPartitions, lambda: shared_client.delete_dataset(unique_name)):
        shared_client.import_files(unique_name, tmp_path / "b.csv")
    assert shared_client.get_dataset(unique_name).specification.hashing.modulus == 2**24


def test_conflict_does_not_write_a_matrix_again(shared_client, unique_name):
    def import_other_matrix():
        shared_client.import_matrix(unique_name, [[3.0], [4.0]], [0, 1])

    write_segments = mock.patch.object(
        memory_sources, "write_segments", wraps=memory_sources.write_segments
    )
    with write_segments as calls, run_before(api.AddPartitions, import_other_matrix):
        shared_client.import_matrix(unique_name, [[1.0], [2.0]], [0, 1])
    assert calls.call_count == len(shared_client.get_dataset(unique_name).partitions) == 2


def test_parallel_imports_into_one_dataset_all_succeed(shared_client, unique_name):
    def import_row(value):
        return shared_client.import_matrix(unique_name, [[value]], [1], name=str(value)).added

    with ThreadPoolExecutor(32) as executor:
        assert all(executor.map(import_row, range(1, 33)))
    assert len(list_names(shared_client, unique_name)) == 32


@pytest.mark.parametrize(
    ("selection", "expected_names"),
    [
        ("", None),
        ("--partition part-0.libsvm", ["old/part-0.libsvm", "part-1.libsvm"]),
        ("--partition part-1.libsvm", ["old/part-0.libsvm", "part-0.libsvm"]),
        ("--partition part-0.libsvm --partition old/part-0.libsvm --partition part-1.libsvm", None),
    ],
)
def test_retried_deletion_succeeds_and_deletes_nothing_else(
    shared_client, run_command, paths, unique_name, selection, expected_names
):
    Path("old").mkdir()
    paths[2].rename("old/part-0.libsvm")
    assert run_command("import . --dataset NAME") == 0
    with fail_request(api.DeleteDataset, is_applied=True):
        assert run_command(f"dataset delete NAME {selection}") == 4
    for _ in range(2):
        assert run_command(f"dataset delete NAME {selection}") == 0
    dataset = shared_client.list_datasets().get(unique_name)
    assert (dataset and sorted(part.name for part in dataset.partitions)) == expected_names


def test_file_name_selects_a_partition_that_was_imported_after_its_last_use(
    shared_client, run_command, paths, unique_name
):
    for _ in range(2):
        shared_client.import_files(unique_name, paths[:2])
        assert run_command("dataset delete NAME --partition part-0.libsvm") == 0
        assert list_names(shared_client, unique_name) == ["part-1"]
    assert run_command("dataset delete NAME --partition unknown") == 2
    assert run_command("dataset delete NAME-unknown") == run_command("model delete NAME") == 2


@pytest.mark.parametrize(
    ("request_type", "command"),
    [
        (api.PromoteVersion, "promote --model NAME --from NAME:1"),
        (api.DeleteModel, "model delete NAME"),
    ],
)
def test_retry_of_an_applied_change_of_a_model_succeeds(
    shared_client, run_command, source_models, unique_name, request_type, command
):
    for index in range(5):
        shared_client.promote_version(unique_name, source_models[index % 3])
    with fail_request(request_type, is_applied=True):
        assert run_command(command) == 4
    expected = shared_client.list_versions()
    assert run_command(command) == 0
    assert shared_client.list_versions() == expected


@pytest.mark.parametrize("source", ["--dataset NAME", "part-0.libsvm"])
def test_retried_training_attaches_to_its_active_job_unless_the_rows_have_changed(
    shared_client, run_command, paths, source_models, unique_name, source
):
    command, blocker = f"train {source} --model NAME", f"{unique_name}-blocker"
    assert run_command(IMPORT) == 0
    options = create_job_options(blocker, "source-rows", blocker, priority=1, **ENDLESS_OPTIONS)
    shared_client.submit_job(options)
    try:
        with fail_request(api.GetJob, is_applied=False):
            assert run_command(command) == 4
        content = paths[0].read_bytes()
        paths[1].replace(paths[0])
        assert (run_command(f"{IMPORT} --replace"), run_command(command)) == (0, 2)
        paths[0].write_bytes(content)
        assert run_command(f"{IMPORT} --replace") == 0
        with run_before(api.GetJob, lambda: shared_client.cancel_job(blocker)):
            assert run_command(command) == 0
    finally:
        shared_client.cancel_job(blocker)
    assert [job.options.model for job in shared_client.list_jobs()].count(unique_name) == 1


@pytest.mark.parametrize(("selector", "exit_status"), [("certified", 2), ("latest", 2), ("1", 0)])
def test_only_a_version_number_repeats_a_promotion_from_a_deleted_model(
    run_command, source_models, selector, exit_status
):
    release = f"promote --model NAME-served --from NAME:{selector}"
    assert not any(map(run_command, (PROMOTION, release, "model delete NAME")))
    assert run_command(release) == exit_status


def test_unpinning_can_be_retried_after_retention_has_removed_the_version(
    shared_client, source_models, unique_name
):
    for index in range(6):
        shared_client.promote_version(unique_name, source_models[index % 2])
        shared_client.pin_version(unique_name, 1)
    unpinned = shared_client.pin_version(unique_name, 1, is_pinned=False)
    shared_client.promote_version(unique_name, source_models[0])
    assert shared_client.pin_version(unique_name, 1, is_pinned=False) == unpinned
    assert unpinned not in shared_client.list_versions(unique_name)


def test_expiry_of_a_lease_does_not_repeat_a_committed_load(
    shared_client, source_models, unique_name, tmp_path, monkeypatch
):
    send_read, is_committed, is_expired = Connection.send_read, asyncio.Event(), asyncio.Event()

    async def expire_lease(connection, request, *arguments):
        reply = await send_read(connection, request, *arguments)
        if (
            isinstance(request, api.OpenImport)
            and is_committed.is_set()
            and not is_expired.is_set()
        ):
            is_expired.set()
            return replace(reply, write_sequence=reply.write_sequence + 1)
        return reply

    async def delay_reply(send):
        reply = await send()
        await asyncio.to_thread(shared_client.promote_version, unique_name, source_models[1])
        is_committed.set()
        await is_expired.wait()
        await asyncio.sleep(0.1)
        return reply

    shared_client.export_model(source_models[0], tmp_path / "model.npz")
    monkeypatch.setattr(import_lease, "RENEWAL_SECONDS", 0.01)
    monkeypatch.setattr(Connection, "send_read", expire_lease)
    with intercept_request(api.AddVersion, delay_reply):
        assert shared_client.upload_model(unique_name, tmp_path / "model.npz").version == 1
    assert shared_client.get_version(unique_name).version == 2
