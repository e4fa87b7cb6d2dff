"""Which dictionary an import's blocks have."""

import pytest

from dualgap import ReadOptions, create_job_options
from dualgap.rows.packed.dictionary import decode_dictionary


def write_hour(directory, hour, row_count=2000):
    """Feature 0 is a counter, 1 to 5 are in all hours, and 100 + hour is in this one."""
    lines = (
        f"{row % 2} 0:{2 + row % 3} {1 + row % 5}:1 {100 + hour}:1 {10**4 * (hour + 1) + row}:1\n"
        for row in range(row_count)
    )
    directory.mkdir(exist_ok=True)
    (path := directory / f"hour-{hour}.libsvm").write_text("".join(lines))
    return path


def read_dictionary(client, partition):
    read = client._connection.blobs.get_blob(partition.dictionary, 60.0)
    return decode_dictionary(client._run_coroutine(read))


@pytest.mark.parametrize("on_workers", [False, True])
def test_import_samples_several_files(
    shared_client, shared_import_directory, unique_name, on_workers
):
    paths = [write_hour(shared_import_directory / unique_name, hour, 600) for hour in range(4)]
    added = shared_client.import_files(unique_name, paths, on_workers=on_workers).added
    assert len({partition.dictionary for partition in added}) == 1
    dictionary = read_dictionary(shared_client, added[0])
    assert dictionary.columns.tolist() == [0] and set(dictionary.numbers) == {2, 3, 4}
    assert set(dictionary.features) == {1, 2, 3, 4, 5, 101, 103}


def test_sliding_window_reuses_a_dictionary_for_an_eighth_of_its_rows(
    shared_client, unique_name, tmp_path
):
    paths = [write_hour(tmp_path, hour) for hour in range(21)]
    digests = []
    for start in range(5):
        shared_client.import_files(unique_name, paths[start : start + 17], replace=True)
        digests.append(shared_client.get_dataset(unique_name).partitions[-1].dictionary)
    assert [digests.index(digest) for digest in digests] == [0, 1, 1, 3, 3]


def test_stored_rows_complete_the_sample_of_a_small_file(shared_client, unique_name, tmp_path):
    shared_client.import_files(unique_name, write_hour(tmp_path, 0))
    (added,) = shared_client.import_files(unique_name, write_hour(tmp_path, 1, 3)).added
    assert set(read_dictionary(shared_client, added).features) == {1, 2, 3, 4, 5, 100}


def test_sample_skips_invalid_rows(shared_client, unique_name, tmp_path):
    path = write_hour(tmp_path, 0)
    path.write_text(path.read_text().replace("10005:1", "10005:x"))
    (added,) = shared_client.import_files(unique_name, path, ReadOptions(max_invalid_rows=1)).added
    assert added.invalid_row_count == 1 and len(read_dictionary(shared_client, added).features) == 6


def test_warm_start_on_files_keeps_the_blocks_of_those_that_remain(
    shared_client, unique_name, tmp_path
):
    paths, block_lists = [write_hour(tmp_path, hour) for hour in range(5)], []
    for start in range(2):
        options = create_job_options(unique_name, (), l2="10/n", gap=1e-2, warm_start=True)
        job = shared_client.submit_job(options, paths[start : start + 4])
        assert shared_client.wait_for_job(job.options.job_id).state == "certified"
        partitions = shared_client.read_trained_partitions(shared_client.get_version(unique_name))
        block_lists.append([partition.block_list for partition in partitions])
    assert block_lists[0][1:] == block_lists[1][:-1]
