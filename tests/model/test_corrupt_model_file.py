"""A model file with one flipped bit is refused as invalid, unless its arrays are intact."""

import contextlib

import pytest

from dualgap.errors import InvalidInputError
from dualgap.model.model_file import decode_model

# Covers the headers of the first arrays at the start, and the ZIP directory at the end.
HEADER_BYTE_COUNT = 600


@pytest.mark.slow
def test_flipped_bit_is_invalid_input(shared_client, unique_name, tmp_path):
    (tmp_path / "rows.svm").write_text("1 1:1\n0 2000:1\n")
    shared_client.import_files(unique_name, tmp_path / "rows.svm")
    shared_client.train_model(unique_name, unique_name)
    shared_client.export_model(unique_name, tmp_path / "model.npz")
    content = bytearray((tmp_path / "model.npz").read_bytes())
    expected = decode_model(content).weights.tobytes()
    for offset in range(-HEADER_BYTE_COUNT, HEADER_BYTE_COUNT):
        for bit in range(8):
            content[offset] ^= 1 << bit
            with contextlib.suppress(InvalidInputError):
                is_intact = decode_model(content).weights.tobytes() == expected
                assert is_intact, f"{offset=} {bit=}"
            content[offset] ^= 1 << bit
