"""Finds the workers whose caches hold given blocks."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

NO_HOLDER = -1


class HolderIndex:
    def __init__(self, cached_keys: Sequence[bytes]) -> None:
        """cached_keys has the uint64 block keys of each worker."""
        arrays = [np.frombuffer(keys, np.uint64) for keys in cached_keys]
        keys = np.concatenate(arrays)
        order = np.argsort(keys, kind="stable")
        holders = np.repeat(np.arange(len(arrays)), list(map(len, arrays)))
        self._keys, self._holders = keys[order], np.append(holders[order], NO_HOLDER)

    def find_holders(self, keys: NDArray[np.uint64]) -> NDArray[np.int32]:
        """Return a worker's index, or NO_HOLDER. Among several, the key decides."""
        starts = np.searchsorted(self._keys, keys)
        counts = np.searchsorted(self._keys, keys, side="right") - starts
        indices = starts + (keys % np.maximum(counts, 1).astype(np.uint64)).astype(np.int64)
        return np.where(counts > 0, self._holders[indices], NO_HOLDER).astype(np.int32)
