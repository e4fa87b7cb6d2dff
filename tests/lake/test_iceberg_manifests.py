"""The order, the deletes and the completeness of a snapshot follow Iceberg's specification."""

import shutil
from pathlib import Path

import pyarrow as pa
import pytest
from pyiceberg import manifest

from dualgap.errors import InvalidInputError
from dualgap.lake.deletes import read_deleted_positions
from dualgap.lake.tables import list_table
from tests.lake.support import (
    add_delete_file,
    add_file_entry,
    create_iceberg_table,
    create_rows,
    edit_metadata,
    get_metadata_path,
    list_data_paths,
    require_rows,
)


@pytest.fixture
def table(tmp_path):
    return create_iceberg_table(tmp_path, create_rows(0).schema)


def list_files(table):
    return list_table(get_metadata_path(table), None).files


def map_deleted_positions(table):
    files = (file for file in list_files(table) if file.deletes)
    return {f"file://{file.name}": list(read_deleted_positions(file.deletes)) for file in files}


def rewrite_manifest_list(table, select_manifests):
    """Write one block for each manifest, and return the offset of the end of each block."""
    snapshot = table.current_snapshot()
    manifests = select_manifests(snapshot.manifests(table.io))
    table.io.delete(snapshot.manifest_list)
    output = table.io.new_output(snapshot.manifest_list)
    ids = snapshot.snapshot_id, snapshot.parent_snapshot_id, snapshot.sequence_number
    with manifest.write_manifest_list(table.format_version, output, *ids, "null") as writer:
        for item in manifests:
            writer.add_manifests([item])
    content = get_list_path(table).read_bytes()
    marker = content[-16:]
    return [end for end in range(len(content) + 1) if content.endswith(marker, 0, end)][1:]


def get_list_path(table):
    return Path(table.current_snapshot().manifest_list.removeprefix("file://"))


@pytest.mark.parametrize("version", ["1", "2"])
@pytest.mark.parametrize("order", [(0, 1, 2, 3), (3, 2, 1, 0), (2, 0, 3, 1)])
def test_files_have_the_order_of_their_commits(tmp_path, version, order):
    table = create_iceberg_table(tmp_path, create_rows(0).schema, **{"format-version": version})
    with table.update_spec() as update:
        update.add_identity("market")
    expected_paths = []
    for index in range(4):
        table.append(create_rows(100 * index, 8))
        expected_paths += list_data_paths(table)[:4]
    rewrite_manifest_list(table, lambda manifests: [manifests[index] for index in order])
    assert [f"file://{file.name}" for file in list_files(table)] == expected_paths
    if version == "2" or order[0] == 0:
        edit_metadata(table, lambda item: item.update(snapshots=item["snapshots"][-1:]))
        assert [f"file://{file.name}" for file in list_files(table)] == expected_paths


@pytest.mark.parametrize("file_format", ["PARQUET", "PUFFIN"])
@pytest.mark.parametrize("states_reference", [False, True])
def test_delete_applies_in_a_nan_partition_to_its_file_alone(
    tmp_path, file_format, states_reference
):
    rows = pa.table({"label": [0, 1, 1], "bid": [float("nan")] * 3})
    table = create_iceberg_table(tmp_path, rows.schema)
    for _ in range(3):
        table.append(rows)
    with table.update_spec() as update:
        update.add_identity("bid")
    paths, partition = list_data_paths(table), (float("nan"),)
    for path in paths:
        shutil.copy(path.removeprefix("file://"), f"{path.removeprefix('file://')}.nan")
        add_file_entry(table, f"{path}.nan", partition)
    keys = {file.key for file in list_files(table)}
    positions = {f"{paths[1]}.nan": [0, 2]}
    add_delete_file(
        table, positions, file_format, partition=partition, states_reference=states_reference
    )
    assert map_deleted_positions(table) == positions
    assert len(keys - {file.key for file in list_files(table)}) == 1


def test_delete_of_a_removed_file_is_ignored(table):
    table.append(create_rows(0))
    (path,) = list_data_paths(table)
    add_delete_file(table, {path: [1], f"{path}.compacted": [2]})
    add_delete_file(table, {f"{path}.compacted": [3]}, "PUFFIN", states_reference=True)
    assert map_deleted_positions(table) == {path: [1]}


@pytest.mark.parametrize("file_format", ["PARQUET", "PUFFIN"])
def test_delete_does_not_apply_to_a_later_file_with_its_path(table, file_format):
    table.append(create_rows(0))
    (path,) = list_data_paths(table)
    add_delete_file(table, {f"{path}.later": [1]}, file_format)
    shutil.copy(path.removeprefix("file://"), f"{path.removeprefix('file://')}.later")
    add_file_entry(table, f"{path}.later")
    if file_format == "PARQUET":
        assert map_deleted_positions(table) == {}
    else:
        with pytest.raises(InvalidInputError, match="has a lower sequence number"):
            list_files(table)


def test_deletion_vector_replaces_position_deletes(table):
    table.append(create_rows(0))
    (path,) = list_data_paths(table)
    add_delete_file(table, {path: [1]})
    add_delete_file(table, {path: [1, 2]}, "PUFFIN", states_reference=True)
    assert [item.kind for item in list_files(table)[0].deletes] == ["vector"]


@pytest.mark.parametrize("file_format", ["PARQUET", "PUFFIN"])
@pytest.mark.parametrize(
    ("scheme", "market", "message"),
    [("file://", "fr", "is in another partition"), ("file:", "de", "spells its path as file:/")],
)
def test_delete_that_would_not_be_applied_is_refused(table, file_format, scheme, market, message):
    with table.update_spec() as update:
        update.add_identity("market")
    table.append(create_rows(0, 1))
    path = list_data_paths(table)[0].replace("file://", scheme)
    add_delete_file(table, {path: [0]}, file_format, partition=(market,))
    with pytest.raises(InvalidInputError, match=f"deletes rows of .*, but {message}"):
        list_files(table)


def edit_summary(table, edit):
    edit_metadata(table, lambda metadata: edit(metadata["snapshots"][-1]["summary"]))


def remove_totals(summary):
    for key in [key for key in summary if key.startswith("total-")]:
        del summary[key]


@pytest.mark.parametrize("evidence", ["parent", "totals", "both"])
@pytest.mark.parametrize("order", [list, reversed])
def test_manifest_list_that_ends_after_a_block_is_refused(table, evidence, order):
    table.append(create_rows(0))
    add_delete_file(table, {list_data_paths(table)[0]: [1]})
    table.append(create_rows(100))
    add_delete_file(table, {list_data_paths(table)[0]: [2]})
    block_ends = rewrite_manifest_list(table, lambda manifests: list(order(manifests)))
    if evidence == "parent":
        edit_summary(table, remove_totals)
    elif evidence == "totals":
        edit_metadata(table, lambda item: item.update(snapshots=item["snapshots"][-1:]))
    assert (len(block_ends), len(list_files(table))) == (4, 2)
    content = get_list_path(table).read_bytes()
    for end in block_ends[:-1]:
        get_list_path(table).write_bytes(content[:end])
        with pytest.raises(InvalidInputError, match=r"avro is truncated.* has \d of the 2 d"):
            list_files(table)


@pytest.mark.parametrize("total", ["1", "9"])
def test_wrong_total_of_an_earlier_commit_is_accepted(table, total):
    table.append(create_rows(0))
    table.append(create_rows(100))
    edit_summary(table, lambda summary: summary.update({"total-data-files": total}))
    assert len(list_files(table)) == 2


def test_removal_without_counts_is_accepted(table):
    table.append(create_rows(0))
    table.append(create_rows(100))
    table.delete("id < 100")
    assert len(list_files(table)) == 1
    edit_summary(table, lambda summary: summary.pop("deleted-data-files"))
    assert len(list_files(table)) == 1
    edit_summary(table, remove_totals)
    assert len(list_files(table)) == 1


@pytest.mark.parametrize("directory", ["logs/clicks/a/b", "logs/clicks", "other/metadata", "other"])
def test_metadata_may_be_in_any_directory(shared_client, unique_name, tmp_path, directory):
    properties = {"write.metadata.path": (tmp_path / directory).as_uri()}
    table = create_iceberg_table(tmp_path, create_rows(0).schema, **properties)
    table.append(create_rows(0))
    result = shared_client.import_table(unique_name, table)
    assert result.snapshot.location == str(tmp_path / "logs/clicks")
    require_rows(shared_client, unique_name, create_rows(0))
    if directory.startswith("logs"):
        (tmp_path / "logs").rename(tmp_path / "moved")
        path = Path(str(get_metadata_path(table)).replace("/logs/", "/moved/"))
        assert Path(list_table(path, None).files[0].name).is_relative_to(tmp_path / "moved")


def test_copy_of_the_metadata_file_alone_names_the_table(table, tmp_path):
    table.append(create_rows(0))
    (tmp_path / "saved/metadata").mkdir(parents=True)
    path = shutil.copy(get_metadata_path(table), tmp_path / "saved/metadata")
    assert list_table(Path(path), None).files == list_files(table)


def test_table_without_a_uuid_keeps_its_identity(shared_client, unique_name, tmp_path):
    tables = [
        create_iceberg_table(tmp_path / name, create_rows(0).schema, **{"format-version": "1"})
        for name in "ab"
    ]
    for table in tables:
        table.append(create_rows(0))
        edit_metadata(table, lambda metadata: metadata.pop("table-uuid"))
    first = shared_client.import_table(unique_name, tables[0])
    second = shared_client.import_table(unique_name, tables[0])
    assert (first.snapshot, len(second.skipped)) == (second.snapshot, 1)
    other = list_table(get_metadata_path(tables[1]), None)
    assert other.snapshot.table_id != first.snapshot.table_id
