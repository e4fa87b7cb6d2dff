"""Locates the sections of a block."""

import numpy as np

from dualgap.rows.packed.layout import HEADER_SIZE


def read_offsets(block, header):
    """Return the offset of each section, and then byte_count."""
    return np.frombuffer(block, "<u4", header.section_count + 1, HEADER_SIZE).astype(np.int64)
