"""model.npz, which docs/model-file.md describes."""

import encodings.cp437  # noqa: F401  # zipfile would import it on first use, possibly during a fork.
import io
import math
from dataclasses import dataclass
from pathlib import Path
from typing import Any, BinaryIO

import msgspec
import numpy as np
from numpy.typing import NDArray

from dualgap.errors import FormatVersionError, InvalidInputError
from dualgap.model.objective import Objective
from dualgap.rows.sparse_rows import Rows, compute_margins
from dualgap.runtime.caching import cache_property
from dualgap.runtime.fork_locks import delay_forks_during_first_call
from dualgap.runtime.output_files import open_output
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


@dataclass(frozen=True, eq=False)
class Model:
    weights: NDArray[np.float64]
    intercept: float
    metadata: ModelMetadata

    def compute_margins(self, rows: Rows) -> NDArray[np.float64]:
        return compute_margins(rows, self.weights, self.intercept)

    def predict(self, rows: Rows) -> NDArray[np.float64]:
        return self.convert_margins(self.compute_margins(rows))

    def convert_margins(self, margins: NDArray[np.float64]) -> NDArray[np.float64]:
        """Return the positive class's probabilities for the logistic loss, else the margins."""
        return compute_sigmoid(margins) if self.metadata.objective.loss == "logistic" else margins

    @cache_property
    def weight_density(self) -> float:
        """The fraction of the weights that are not 0."""
        return int(np.count_nonzero(self.weights)) / max(1, len(self.weights))

    @cache_property
    def penalty(self) -> float:
        """The penalty term of the objective."""
        objective = self.metadata.objective
        l1_norm, square_sum = np.abs(self.weights).sum(), np.square(self.weights).sum()
        return float(objective.l1 * l1_norm + objective.l2 / 2 * square_sum)


def compute_sigmoid(margins: NDArray[np.float64]) -> NDArray[np.float64]:
    """Return 1 / (1 + exp(-margins)) without overflow."""
    odds = np.exp(-np.abs(margins))
    return np.asarray(np.where(margins >= 0, 1, odds) / (1 + odds))


def encode_model(model: Model) -> bytes:
    """Return the content of model.npz. It holds no timestamp, so equal models give equal bytes."""
    metadata = model.metadata
    arrays: dict[str, Any] = {
        "format_version": metadata.format_version,
        "weights": np.asarray(model.weights, np.float64),
        "intercept": float(model.intercept),
        "metadata": msgspec.json.encode(metadata).decode(),
        # Copies of metadata fields, for consumers that do not parse JSON.
        "index_base": metadata.specification.index_base,
        **msgspec.structs.asdict(metadata.objective),
        **(msgspec.structs.asdict(metadata.certificate) if metadata.certificate else {}),
    }
    stream = io.BytesIO()
    np.savez(stream, **arrays)
    return stream.getvalue()


def decode_model(buffer: bytes | memoryview) -> Model:
    return _read_model(io.BytesIO(buffer), "model content")


def load_model(path: Path | str) -> Model:
    try:
        with open(path, "rb") as stream:
            return _read_model(stream, str(path))
    except OSError as error:
        raise InvalidInputError(f"{path}: cannot read: {error.strerror or error}") from error


def save_model(path: Path | str, content: bytes | memoryview) -> None:
    """Write the result of encode_model atomically, as sparse Parquet if path ends in .parquet."""
    with open_output(Path(path)) as stream:
        if Path(path).suffix.lower() == ".parquet":
            _write_sparse_parquet(stream, decode_model(content))
        else:
            stream.write(content)


@delay_forks_during_first_call
def _write_sparse_parquet(stream: BinaryIO, model: Model) -> None:
    import pyarrow.parquet

    indices = np.flatnonzero(model.weights)
    description = {
        "format_version": model.metadata.format_version,
        "intercept": model.intercept,
        "feature_count": len(model.weights),
        "metadata": model.metadata,
    }
    table = pyarrow.table(
        {"index": indices, "weight": model.weights[indices]},
        metadata={key: msgspec.json.encode(value) for key, value in description.items()},
    )
    pyarrow.parquet.write_table(table, stream, use_dictionary=False)


def _read_model(stream: BinaryIO, source: str) -> Model:
    try:
        with np.lib.npyio.NpzFile(stream, allow_pickle=False) as arrays:
            # NumPy stops before the CRC check if a corrupt header shortens an array.
            if arrays.zip is not None and (name := arrays.zip.testzip()):
                raise ValueError(f"{name} is corrupt")
            version = int(arrays["format_version"])
            if version not in FORMAT_VERSIONS:
                raise FormatVersionError(
                    f"{source} has model format version {version}; this release reads up to "
                    f"{max(FORMAT_VERSIONS)}"
                )
            weights, intercept = np.asarray(arrays["weights"]), float(arrays["intercept"])
            metadata = msgspec.json.decode(str(arrays["metadata"]), type=ModelMetadata)
        if weights.ndim != 1 or weights.dtype != np.float64:
            raise ValueError("weights is not a float64 vector")
        if not (np.isfinite(weights).all() and math.isfinite(intercept)):
            raise ValueError("a weight or the intercept is not finite")
    except (FormatVersionError, MemoryError):
        raise
    except Exception as error:  # zipfile and NumPy raise many types for corrupt bytes.
        raise InvalidInputError(f"{source} is not a valid model.npz: {error}") from error
    return Model(weights, intercept, metadata)
