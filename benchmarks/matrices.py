"""Converts Rows to a SciPy matrix, for reference computations."""

import numpy as np
import scipy.sparse

from dualgap.errors import InvalidInputError
from dualgap.rows.normalization import merge_entries
from dualgap.rows.sparse_rows import Rows


def convert_to_csr(rows: Rows, feature_count: int) -> scipy.sparse.csr_array:
    """Return a matrix with sorted indices, 32-bit where they fit, as scikit-learn requires."""
    offsets, indices, values = merge_entries(rows)
    if indices.max(initial=-1) >= feature_count:
        raise InvalidInputError(f"index {indices.max()} exceeds feature_count={feature_count}")
    offset_type = np.int32 if len(indices) <= np.iinfo(np.int32).max else np.int64
    return scipy.sparse.csr_array(
        (values, indices, offsets.astype(offset_type)), shape=(rows.row_count, feature_count)
    )
