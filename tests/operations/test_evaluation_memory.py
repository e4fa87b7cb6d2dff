"""The memory of a worker's part of `evaluate --dataset`."""

import numpy as np
import pytest
from scipy import sparse

from dualgap.checkpoints.committed_state import read_block_lists
from dualgap.checkpoints.stored_models import ModelCache
from dualgap.operations import evaluation_tasks
from dualgap.operations.worker_operations import BlockQuery, EvaluateVersion
from dualgap.rows.row_filter import ALL_ROWS
from dualgap.solver.kernels.threads import ONE_THREAD
from dualgap.storage.stored_blocks import BlockReader
from dualgap.training.manifest import enumerate_blocks

ROW_COUNT, BATCH_BYTE_COUNT = 200_000, 2**19


@pytest.mark.parametrize("row_length", [8, 1])
def test_margins_fit_the_size_of_a_batch(shared_client, unique_name, monkeypatch, row_length):
    """Rows of one entry have no value, so they take less space than their margins."""
    generator, shape = np.random.default_rng(0), (ROW_COUNT, row_length)
    values = generator.random(shape) if row_length > 1 else np.ones(shape)
    indices = 100 * np.arange(row_length) + generator.integers(100, size=shape)
    matrix = sparse.csr_array(
        (values.ravel(), indices.ravel(), row_length * np.arange(shape[0] + 1))
    )
    shared_client.import_matrix(unique_name, matrix, generator.integers(2, size=ROW_COUNT))
    version = shared_client.train_model(unique_name, unique_name, l2=0.1, gap=0.1)
    partitions, blobs = (
        shared_client.get_dataset(unique_name).partitions,
        shared_client._connection.blobs,
    )
    compute_margins, sizes = evaluation_tasks.compute_margins, []

    def record_size(*arguments):
        sizes.append((margins := compute_margins(*arguments)).nbytes)
        return margins

    async def evaluate_blocks():
        blocks = tuple(enumerate_blocks(partitions, await read_block_lists(blobs, partitions)))
        queries = (BlockQuery(ALL_ROWS, False, None),)
        request = EvaluateVersion("", version, blocks, None, queries, (0,) * len(blocks))
        source = BlockReader(blobs)
        return await evaluation_tasks.evaluate_blocks(
            ModelCache(blobs), source, ONE_THREAD, request
        )

    monkeypatch.setattr(evaluation_tasks, "BATCH_BYTE_COUNT", BATCH_BYTE_COUNT)
    monkeypatch.setattr(evaluation_tasks, "compute_margins", record_size)
    assert shared_client._run_coroutine(evaluate_blocks()).sums.row_count == ROW_COUNT
    assert max(sizes) <= 2 * BATCH_BYTE_COUNT
