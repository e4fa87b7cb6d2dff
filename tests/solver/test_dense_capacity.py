import numpy as np

from dualgap.rows.matrices import create_rows
from dualgap.rows.summary import summarize_rows
from dualgap.solver.problem import choose_dense_features


def test_short_rows_of_moderate_amounts_keep_a_small_dense_block():
    def count_dense_features(value):
        rows = create_rows(value * np.eye(500), np.arange(500) % 2)
        return len(choose_dense_features(summarize_rows(rows)))

    assert (count_dense_features(5e4), count_dense_features(1.7e9)) == (32, 500)
