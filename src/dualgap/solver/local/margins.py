"""The margins of a stored model on packed blocks."""

from collections.abc import Sequence

import numpy as np

from dualgap.model.sparse_weights import SparseWeights
from dualgap.solver.kernels.arrays import Floats
from dualgap.solver.kernels.threads import Threads
from dualgap.solver.local.batches import RowSettings
from dualgap.solver.local.block_scanner import BlockScanner
from dualgap.solver.local.block_table import BlockSelection, PackedBlock
from dualgap.solver.local.feature_space import FeatureSpace


def compute_margins(
    blocks: Sequence[PackedBlock],
    selection: Sequence[BlockSelection],
    weights: SparseWeights,
    intercept: float,
    threads: Threads,
) -> Floats:
    """Return three rows: the margins, which include the offsets, the labels and the weights.

    An expired row has the weight 0. The numbering saves most of the lookups in weights.
    """
    columns = blocks[0].dictionary.columns
    space = FeatureSpace(tuple(columns.tolist()), threads)
    space.add_blocks({item.key: block for item, block in zip(selection, blocks, strict=True)})
    space.update_numberings()
    settings = RowSettings(0, 0.0, 1.0, 0.0, 1.0, 1.0, len(columns), False)
    model = np.append(intercept, weights.take(columns)), space.look_up_weights(weights.take)
    return BlockScanner(space, selection, settings, *model).compute_margins()
