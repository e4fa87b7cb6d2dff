"""A model in memory, and its metadata."""

from dataclasses import dataclass

import msgspec
import numpy as np
from numpy.typing import ArrayLike, NDArray

from dualgap.errors import FormatVersionError
from dualgap.model.objective import Objective
from dualgap.model.sparse_weights import SparseWeights, convert_dense_array
from dualgap.rows.sparse_rows import Rows, compute_margins
from dualgap.runtime.caching import cache_property
from dualgap.schema.specification import DEFAULT_VECTOR_COLUMN, FeatureSpecification

FORMAT_VERSIONS = 1, 2, 3, 4


class Certificate(msgspec.Struct, frozen=True):
    """dual <= optimum <= objective <= primal, for the committed state that manifest names."""

    gap: float
    primal: float
    dual: float
    target_gap: float
    manifest: str


class ModelMetadata(msgspec.Struct, frozen=True):
    """class_labels is (negative, positive), or None for the squared loss."""

    model: str
    version: int
    job: str
    objective: Objective
    specification: FeatureSpecification
    row_count: int
    weight_sum: float
    class_labels: tuple[float, float] | None
    certificate: Certificate | None

    @property
    def format_version(self) -> int:
        """A higher version makes an older reader refuse a model that it would score wrongly."""
        if self.specification.vector_column not in (msgspec.UNSET, DEFAULT_VECTOR_COLUMN):
            return 3
        hashing = self.specification.hashing
        return max(2 if self.specification.offset_column else 1, hashing.version if hashing else 1)


@dataclass(eq=False, init=False)
class Model:
    sparse_weights: SparseWeights
    intercept: float
    metadata: ModelMetadata

    def __init__(
        self, sparse_weights: SparseWeights | ArrayLike, intercept: float, metadata: ModelMetadata
    ) -> None:
        if not isinstance(sparse_weights, SparseWeights):
            sparse_weights = convert_dense_array(sparse_weights)
        self.sparse_weights, self.intercept, self.metadata = sparse_weights, intercept, metadata

    @property
    def feature_count(self) -> int:
        return self.sparse_weights.feature_count

    @cache_property
    def weights(self) -> NDArray[np.float64]:
        """A copy with 8 bytes for every feature, which only users request."""
        return self.sparse_weights.create_dense_array(self.feature_count)

    def compute_margins(self, rows: Rows) -> NDArray[np.float64]:
        return compute_margins(rows, self.sparse_weights.take, self.intercept)

    def predict(self, rows: Rows) -> NDArray[np.float64]:
        return self.convert_margins(self.compute_margins(rows))

    def convert_margins(self, margins: NDArray[np.float64]) -> NDArray[np.float64]:
        """Return the positive class's probabilities for the logistic loss, else the margins."""
        return compute_sigmoid(margins) if self.metadata.objective.has_probabilities else margins

    @property
    def weight_density(self) -> float:
        """The fraction of the weights that are not 0."""
        return self.sparse_weights.nonzero_count / max(1, self.feature_count)

    @cache_property
    def penalty(self) -> float:
        """The penalty term of the objective."""
        objective = self.metadata.objective
        l1_norm, square_sum = self.sparse_weights.compute_norms()
        return float(objective.l1 * l1_norm + objective.l2 / 2 * square_sum)


def compute_sigmoid(margins: NDArray[np.float64]) -> NDArray[np.float64]:
    """Return 1 / (1 + exp(-margins)) without overflow."""
    odds = np.exp(-np.abs(margins))
    return np.asarray(np.where(margins >= 0, 1, odds) / (1 + odds))


def validate_format_version(version: int) -> None:
    if version not in FORMAT_VERSIONS:
        raise FormatVersionError(
            f"model format version {version}; this release reads up to {max(FORMAT_VERSIONS)}"
        )
