"""model.npz, which has a float64 for every feature. Neither direction holds that array."""

import encodings.cp437  # noqa: F401  # zipfile would import it on first use, possibly during a fork.
import io
import zipfile
from collections.abc import Iterator
from typing import Any, BinaryIO

import msgspec
import numpy as np

from dualgap.model.linear_model import Model, ModelMetadata, validate_format_version
from dualgap.model.sparse_weights import FILE_BATCH_SIZE, SparseWeights, convert_dense_batches
from dualgap.model.weight_parts import BATCH_SIZE


class _ArchiveWithoutWeights(io.BytesIO):
    """Keeps all of an archive but one range, which is written while is_omitting is set."""

    is_omitting, gap_start, gap_length = False, 0, 0

    def write(self, content: Any) -> int:
        if not self.is_omitting:
            return super().write(content)
        self.gap_start, self.gap_length = super().tell(), self.gap_length + len(content)
        return len(content)

    def tell(self) -> int:
        return super().tell() + self.gap_length * (super().tell() >= self.gap_start)

    def seek(self, offset: int, whence: int = 0) -> int:
        super().seek(offset - self.gap_length * (offset >= self.gap_start))
        return offset


def encode_envelope(model: Model) -> tuple[bytes, bytes]:
    """Return the bytes before and after the weights. They hold no timestamp.

    A checksum precedes the weights, so this reads all of them.
    """
    metadata, weights = model.metadata, model.sparse_weights
    arrays: dict[str, Any] = {
        "format_version": metadata.format_version,
        "weights": None,
        "intercept": float(model.intercept),
        "metadata": msgspec.json.encode(metadata).decode(),
        # Copies of metadata fields, for consumers that do not parse JSON.
        "index_base": metadata.specification.index_base,
        **msgspec.structs.asdict(metadata.objective),
        **(msgspec.structs.asdict(metadata.certificate) if metadata.certificate else {}),
    }
    stream = _ArchiveWithoutWeights()
    with zipfile.ZipFile(stream, "w") as archive:
        for name, value in arrays.items():
            with archive.open(f"{name}.npy", "w", force_zip64=True) as member:
                if name != "weights":
                    np.save(member, value)
                    continue
                header = {"descr": "<f8", "fortran_order": False, "shape": (weights.feature_count,)}
                np.lib.format.write_array_header_1_0(member, header)
                stream.is_omitting = True
                for chunk in iterate_weights(weights):
                    member.write(chunk)
                stream.is_omitting = False
    return stream.getvalue()[: stream.gap_start], stream.getvalue()[stream.gap_start :]


def iterate_weights(weights: SparseWeights) -> Iterator[memoryview]:
    zeros, start = memoryview(bytes(8 * FILE_BATCH_SIZE)), 0
    for features, values in weights.iterate_batches(FILE_BATCH_SIZE):
        while len(features):
            stop = min(start + FILE_BATCH_SIZE, int(features[-1]) + 1)
            count, chunk = features.searchsorted(stop), np.zeros(stop - start)
            chunk[features[:count] - start] = values[:count]
            yield chunk.view(np.uint8).data
            features, values, start = features[count:], values[count:], stop
    for offset in range(start, weights.feature_count, FILE_BATCH_SIZE):
        yield zeros[: 8 * (weights.feature_count - offset)]


def read_model(stream: BinaryIO) -> Model:
    with np.lib.npyio.NpzFile(stream, allow_pickle=False) as arrays:
        assert arrays.zip is not None
        # NumPy stops before the CRC check if a corrupt header shortens an array.
        if name := arrays.zip.testzip():
            raise ValueError(f"{name} is corrupt")
        validate_format_version(int(arrays["format_version"]))
        with arrays.zip.open("weights.npy") as member:
            np.lib.format.read_magic(member)
            shape, _, dtype = np.lib.format.read_array_header_1_0(member)
            if len(shape) != 1 or dtype != np.float64:
                raise ValueError("weights is not a float64 vector")
            sizes = (min(BATCH_SIZE, shape[0] - start) for start in range(0, shape[0], BATCH_SIZE))
            batches = (np.frombuffer(member.read(8 * size), count=size) for size in sizes)
            weights = convert_dense_batches(shape[0], batches)
        metadata = msgspec.json.decode(str(arrays["metadata"]), type=ModelMetadata)
        return Model(weights, float(arrays["intercept"]), metadata)
