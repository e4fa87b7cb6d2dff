"""Reads and writes a model in the formats that docs/model-file.md describes."""

import io
import math
from collections.abc import Generator
from pathlib import Path
from typing import BinaryIO, NamedTuple

from dualgap.errors import FormatVersionError, InvalidInputError
from dualgap.files.locations import AnyLocation, parse_location
from dualgap.model import dense_file, onnx_file, parquet_file, sparse_file
from dualgap.model.linear_model import Model
from dualgap.model.sparse_weights import SparseWeights
from dualgap.runtime.output_files import open_output

STREAMED_FORMATS = {"npz": dense_file, "sparse": sparse_file}


class Envelope(NamedTuple):
    """The small part of a model's file, with which its weights can be streamed many times."""

    file_format: str
    prefix: bytes
    suffix: bytes

    def iterate_file(self, weights: SparseWeights) -> Generator[bytes | memoryview, None, None]:
        yield self.prefix
        yield from STREAMED_FORMATS[self.file_format].iterate_weights(weights)
        yield self.suffix


def create_envelope(model: Model, file_format: str) -> Envelope:
    return Envelope(file_format, *STREAMED_FORMATS[file_format].encode_envelope(model))


def write_model(stream: BinaryIO, model: Model, suffix: str) -> None:
    """Equal arguments give equal bytes. An empty suffix selects the npz format."""
    if (file_format := suffix.lower()[1:] or "npz") == "parquet":
        parquet_file.write_model(stream, model)
    elif file_format == "onnx":
        onnx_file.write_model(stream, model)
    else:
        for chunk in create_envelope(model, file_format).iterate_file(model.sparse_weights):
            stream.write(chunk)


def save_model(path: AnyLocation, model: Model) -> None:
    """Write model atomically to a file or a URI, in the format that its suffix names."""
    location = parse_location(path)
    with open_output(location) if isinstance(location, Path) else location.open_output() as stream:
        write_model(stream, model, Path(location.name).suffix)


def decode_model(buffer: bytes | memoryview) -> Model:
    return _read_model(io.BytesIO(buffer), "model content")


def load_model(path: Path | str) -> Model:
    """Read a model file of any format but ONNX, whatever its suffix is."""
    try:
        with open(path, "rb") as stream:
            return _read_model(stream, str(path))
    except OSError as error:
        raise InvalidInputError(f"{path}: cannot read: {error.strerror or error}") from error


def _read_model(stream: BinaryIO, source: str) -> Model:
    try:
        header = stream.read(len(sparse_file.MAGIC))
        stream.seek(0)
        if header == sparse_file.MAGIC:
            model = sparse_file.read_model(stream)
        elif header.startswith(parquet_file.MAGIC):
            model = parquet_file.read_model(stream)
        elif header.startswith(b"PK"):
            model = dense_file.read_model(stream)
        else:
            raise ValueError("expected the format .sparse, .parquet or .npz")
        if not (model.sparse_weights.is_finite and math.isfinite(model.intercept)):
            raise ValueError("a weight or the intercept is not finite")
    except FormatVersionError as error:
        raise FormatVersionError(f"{source} has {error}") from None
    except MemoryError:
        raise
    except Exception as error:  # The libraries raise many types for corrupt bytes.
        raise InvalidInputError(f"{source} is not a valid model file: {error}") from error
    return model
