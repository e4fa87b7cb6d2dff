"""The libraries that a parser loads, which determine its start-up time."""

import subprocess
import sys

import pytest

from dualgap.cli.main import main

PROGRAM = """
import sys
from pathlib import Path
from msgspec.structs import replace
from dualgap.formats.readers import ReadOptions
from dualgap.ingest.source_files import describe_file, encode_file, inspect_file
from dualgap.ingest.import_planning import plan_partitions
from dualgap.rows.packed.dictionary import EMPTY_DICTIONARY

path, options = Path(sys.argv[1]), ReadOptions()
(plan,) = plan_partitions([describe_file(path, "rows", options)], [], 1.0, None, 0).values()
plan = replace(plan, rows_per_block=30)
segment, _ = encode_file(path, inspect_file(path, "rows"), options, plan, EMPTY_DICTIONARY, 1)
assert [block.row_count for block in segment.blocks] == [30, 30, 30, 10]
print("numba" in sys.modules)
"""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a Numba kernel encodes all blocks")
@pytest.mark.parametrize("file_format", ["parquet", "npz"])
def test_sorted_index_arrays_are_encoded_without_importing_numba(tmp_path, file_format):
    """A failure of PROGRAM raises CalledProcessError, which is not the expected failure."""
    options = ["--rows=100", "--features=200", "--partitions=1", f"--format={file_format}"]
    main(["generate", str(tmp_path), *options])
    (path,) = tmp_path.glob("part-*")
    assert subprocess.check_output([sys.executable, "-c", PROGRAM, path], text=True) == "False\n"
