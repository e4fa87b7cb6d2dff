"""The rows of the experiments, cached as blocks of format 3 in the directory $PACKED_DIRECTORY."""

import itertools
import os
import pickle
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from dualgap.formats.readers import ReadOptions, list_partition_files, read_rows
from dualgap.rows.blocks import decode_block, encode_block, split_into_blocks
from dualgap.rows.sparse_rows import Rows, concatenate_rows
from dualgap.synthetic import log_schema
from dualgap.synthetic.generator import GeneratorSettings, generate_partition
from dualgap.synthetic.raw_logs import LogSettings, generate_log_tables, write_log_file

THREAD_COUNT = len(os.sched_getaffinity(0))
BLOCK_ROW_COUNT = 32_768
LOG_OPTIONS = ReadOptions(
    feature_count=2**30,
    label_column="click",
    ignore_columns=("conversion", "event_time"),
    numeric_columns=tuple(name for name, _, _ in log_schema.COUNTERS),
    numeric_transform="log",
    crosses=log_schema.CROSSES,
)


def get_directory() -> Path:
    return Path(os.environ["PACKED_DIRECTORY"])


def map_in_threads(function, items) -> list:
    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        return list(executor.map(function, items))


def read_log_blocks(hour: int, group_count: int | None, has_lists: bool = False):
    """Yield the first group_count row groups of the first file of an hour at the target size."""
    tables = generate_log_tables(LogSettings(8_400_000_000, has_list_columns=has_lists), hour, 0)
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory, "rows.parquet")
        for table in itertools.islice(tables, group_count):
            write_log_file(path, iter([table]), "parquet")
            yield from split_into_blocks(read_rows(path, LOG_OPTIONS), BLOCK_ROW_COUNT)


def generate_blocks(name: str, index: int):
    if name == "criteo":
        settings = GeneratorSettings(4 * 10**9, 5 * 10**7, 1600, size_ratio=1.0, schema="criteo")
        return split_into_blocks([generate_partition(settings, 200 * index)], BLOCK_ROW_COUNT)
    if name == "ads":
        settings = GeneratorSettings(4_000_000, 50_000, 40, size_ratio=1.0)
        return split_into_blocks([generate_partition(settings, index)], BLOCK_ROW_COUNT)
    return read_log_blocks(8 * index, 1 if name == "lists" else 5, name == "lists")


def load_stored_blocks(name: str) -> list[list[bytes]]:
    """Return the blocks of each partition of criteo, ads, logs or lists."""
    path = get_directory() / f"{name}.pickle"
    if not path.exists():
        indices = range({"criteo": 8, "logs": 21, "lists": 8, "ads": 40}[name])
        blocks = map_in_threads(
            lambda index: list(map(encode_block, generate_blocks(name, index))), indices
        )
        path.write_bytes(pickle.dumps(blocks))
    return pickle.loads(path.read_bytes())


def load_partitions(name: str, block_limit: int | None = None) -> list[list[Rows]]:
    """name may be a directory with one file per partition."""
    if Path(name).is_dir():
        paths = list_partition_files([Path(name)])
        return [[concatenate_rows(list(read_rows(path, ReadOptions())))] for path in paths]
    return [map_in_threads(decode_block, part[:block_limit]) for part in load_stored_blocks(name)]


if __name__ == "__main__":
    for argument in sys.argv[1:]:
        print(argument, sum(len(block) for part in load_stored_blocks(argument) for block in part))
