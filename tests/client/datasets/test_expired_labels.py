"""The labels of rows that have expired but are still stored."""

import numpy as np
import pyarrow as pa

from dualgap import ReadOptions
from dualgap.errors import InvalidInputError
from tests.client.datasets.hourly_tables import START
from tests.known_issues import KnownIssueError, mark_known_issue


@mark_known_issue("expired-third-label-refuses-a-job")
def test_third_label_in_an_expired_row_is_ignored(shared_client, unique_name):
    indices = np.arange(300)
    columns = {
        "label": np.where(indices == 0, 2, indices % 2),
        "user": [f"user-{index}" for index in indices],
        "time": START + 3600 * (indices // 100),
    }
    options = ReadOptions(time_column="time", feature_count=1024)
    shared_client.import_table(unique_name, pa.table(columns), options, window="2h")
    assert shared_client.get_dataset(unique_name).min_interval > START
    try:
        assert shared_client.train_model(unique_name, unique_name).certified
    except InvalidInputError as error:
        assert "2 distinct labels" in str(error)
        raise KnownIssueError(str(error)) from error
