"""A worker's update for one shard.

That of a pass has the changes of the binary limb for each position of the worker's set, and those
of the two valued limbs for each valued position. Statistics precede the set, and list their own.
"""

from collections.abc import Sequence
from typing import NamedTuple

import msgspec

from dualgap.solver.exchange.feature_sets import FeatureSet
from dualgap.solver.kernels.arrays import Buffer, Integers
from dualgap.solver.kernels.codecs import decode_integers, encode_integers


class ShardUpdate(NamedTuple):
    """features is None for statistics."""

    payload: bytes
    features: FeatureSet | None = None


def encode_changes(binary: Integers, valued: Sequence[Integers]) -> bytes:
    limbs = [binary, *valued] if len(valued[0]) else [binary]
    return msgspec.msgpack.encode(list(map(encode_integers, limbs)))


def decode_changes(payload: Buffer) -> list[Integers]:
    """Return the binary limb, and the valued ones unless they are empty."""
    return list(map(decode_integers, msgspec.msgpack.decode(payload, type=list[memoryview])))
