"""The positions of a shard that one worker touches, as a bitmap."""

from dataclasses import dataclass

import numpy as np

from dualgap.errors import InvalidInputError
from dualgap.solver.arrays import Buffer, Integers
from dualgap.solver.codecs import compress_bytes, decompress_bytes
from dualgap.solver.problem import Problem


@dataclass(frozen=True, eq=False)
class FeatureList:
    """Bit p % 64 of words[p // 64] is set if position p is touched. count is the number of bits."""

    words: Integers
    count: int


def count_shard_words(problem: Problem) -> int:
    return problem.shard_size // 64 + 1


def encode_feature_list(words: Integers) -> bytes:
    return compress_bytes(words.view(np.uint8))


def decode_feature_list(problem: Problem, shard_index: int, buffer: Buffer) -> FeatureList:
    """Decode and validate a bitmap: the kernels that follow it have no bounds checks."""
    content = decompress_bytes(buffer)
    if (
        len(content) != 8 * count_shard_words(problem)
        or int(content.view(np.uint64)[-1]) >> problem.shard_size % 64
    ):
        raise InvalidInputError(
            f"the feature list for shard {shard_index} does not fit shard_size={problem.shard_size}"
        )
    return FeatureList(content.view(np.int64), int(np.bitwise_count(content.view(np.uint64)).sum()))
