"""Converts SciPy and NumPy matrices to Rows."""

from typing import Any

import numpy as np
import scipy.sparse
from numpy.typing import ArrayLike, NDArray

from dualgap.errors import InvalidInputError, InvalidRowError
from dualgap.rows.normalization import normalize_rows
from dualgap.rows.sparse_rows import Rows
from dualgap.schema.limits import MAX_FEATURE_COUNT


def create_rows(
    matrix: Any,
    labels: ArrayLike,
    weights: ArrayLike | None = None,
    offsets: ArrayLike | None = None,
) -> Rows:
    """Convert a dense or sparse matrix, which is not modified. Zero-weight rows are dropped."""
    try:
        if np.iscomplexobj(matrix):
            raise ValueError("complex values are not supported")
        is_sparse = scipy.sparse.issparse(matrix)
        csr = scipy.sparse.csr_array(matrix if is_sparse else np.asarray(matrix, np.float64))
        csr.check_format(full_check=True)
    except (TypeError, ValueError) as error:
        raise InvalidInputError(f"matrix is invalid: {error}") from error
    if csr.ndim != 2 or csr.shape[1] > MAX_FEATURE_COUNT:
        raise InvalidInputError(
            f"matrix has shape {csr.shape}; expected 2 dimensions and at most "
            f"{MAX_FEATURE_COUNT} columns"
        )
    label_array = _convert_vector("labels", labels, csr.shape[0])
    weight_array = None if weights is None else _convert_vector("weights", weights, csr.shape[0])
    base_margins = None if offsets is None else _convert_vector("offsets", offsets, csr.shape[0])
    try:
        return normalize_rows(
            csr.indptr, csr.indices, csr.data, label_array, weight_array, None, base_margins
        )[0]
    except InvalidRowError as error:
        raise InvalidInputError(f"row index {error.row_index}: {error}") from None


def _convert_vector(name: str, vector: ArrayLike, row_count: int) -> NDArray[np.float64]:
    try:
        array = np.asarray(vector, np.float64)
    except (TypeError, ValueError) as error:
        raise InvalidInputError(f"{name} must be numeric: {error}") from error
    if array.shape != (row_count,):
        raise InvalidInputError(f"{name} has shape {array.shape}; expected ({row_count},)")
    return array
