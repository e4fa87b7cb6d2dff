"""The cost of reading a wide Parquet file."""

from unittest import mock

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from dualgap.formats import parquet
from tests.formats.comparison import read_file


@pytest.mark.parametrize("infers_roles", [False, True])
def test_parquet_file_is_not_opened_for_each_float_column(tmp_path, infers_roles):
    """Each opening converts the schema of all columns."""
    names, path = tuple(f"c{index}" for index in range(200)), tmp_path / "wide.parquet"
    pq.write_table(pa.table({"label": [0, 1], **dict.fromkeys(names, np.array([0.5, 1.5]))}), path)
    options = {} if infers_roles else {"numeric_columns": names}
    with mock.patch.object(parquet, "open_file", wraps=parquet.open_file) as open_file:
        assert read_file(path, feature_count=2**20, **options).row_count == 2
    assert 0 < open_file.call_count <= len(names) / 10
