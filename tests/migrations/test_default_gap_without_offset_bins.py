"""The default gap on partitions of release 0.2.0, whose summaries have no offset_bins."""

import zlib
from types import SimpleNamespace
from unittest import mock

import numpy as np
import pytest
from msgspec import structs
from scipy import sparse

from dualgap import create_job_options
from dualgap.checkpoints.committed_state import read_manifest
from dualgap.coordinator.state.table_cache import BlockTableCache
from dualgap.ingest import importer
from dualgap.migrations import offset_sampling
from dualgap.migrations.offset_sampling import complete_summaries
from dualgap.protocol.records import Partition
from dualgap.rows.matrices import create_rows
from dualgap.rows.offset_statistics import create_offset_bins
from dualgap.rows.summary import merge_summaries, summarize_rows
from dualgap.solver.losses.logistic import LogisticLoss
from tests.protocol.builders import compute_constant_loss


def merge_like_second_release(summaries):
    return structs.replace(merge_summaries(summaries), residuals=None, offset_bins=())


def generate_labels_and_offsets():
    generator = np.random.default_rng(0)
    offsets = generator.choice([-7.0, 5.0], 20_000)
    return 1.0 * (offsets + generator.logistic(size=20_000) > 0), offsets


@pytest.mark.parametrize("loss", ["logistic", "hinge"])
def test_default_gap_includes_offsets_without_offset_bins(
    monkeypatch, shared_client, unique_name, loss
):
    client, name, (labels, offsets) = shared_client, unique_name, generate_labels_and_offsets()
    matrix = np.eye(10_000, 2)
    client.import_matrix(name, matrix, labels[::2], name="new", offsets=offsets[::2])
    monkeypatch.setattr(importer, "join_summaries", merge_like_second_release)
    (partition,) = client.import_matrix(name, matrix, labels[1::2], offsets=offsets[1::2]).added
    assert not partition.summary.offset_bins
    job = client.submit_job(create_job_options(name, name, name, loss=loss))
    expected_gap = 1e-3 * compute_constant_loss(loss, labels, offsets, None, fit_intercept=True)
    assert 0.99 * expected_gap <= job.target_gap <= (1 + 1e-9) * expected_gap
    assert client.wait_for_job(name).state == "certified"
    assert client.audit_version(name).is_match


def test_classes_and_partitions_outside_the_sample_use_the_offsets_of_the_others():
    labels, offsets = generate_labels_and_offsets()
    rows = create_rows(np.eye(len(labels), 2), labels, None, offsets)
    summary = merge_like_second_release([summarize_rows(rows)])
    partitions = {index: Partition(str(index), "", "", summary, 2) for index in range(3)}
    samples = {
        label: create_offset_bins(*np.array([offsets, labels, rows.weights])[:, labels == label])
        for label in (0, 1)
    }
    merged = merge_summaries(complete_summaries(partitions, samples, (0.0, 1.0)).values())
    loss = LogisticLoss().fit_constant_model(merged, (0.0, 1.0), True).loss_with_offsets
    assert loss == pytest.approx(compute_constant_loss("logistic", labels, offsets, None, True))


def test_sample_follows_the_weights_of_a_half_life(monkeypatch, unique_name, shared_client):
    client, name, (labels, offsets) = shared_client, unique_name, generate_labels_and_offsets()
    monkeypatch.setattr(importer, "join_summaries", merge_like_second_release)
    monkeypatch.setattr(offset_sampling, "MAX_SAMPLE_SIZE", 0)
    monkeypatch.setattr(offset_sampling, "MIN_SAMPLE_BLOCK_COUNT", 2)
    for index in range(14):
        matrix, constants = np.eye(100, 2) * (index + 1), np.full(100, -2.0)
        client.import_matrix(name, matrix, labels[:100], name=f"day{index:02}", offsets=constants)
    client.import_matrix(name, np.eye(100, 2), labels[:100], name="day14", offsets=offsets[:100])
    client.submit_job(create_job_options(name, name, name, half_life=0.25))
    job, blobs = client.wait_for_job(name), client._connection.blobs
    _, plan = client._run_coroutine(read_manifest(blobs, job.head))
    partitions = tuple(
        structs.replace(item, summary=merge_like_second_release([item.summary]))
        for item in plan.partitions
    )
    plan = structs.replace(plan, partitions=partitions)
    term = SimpleNamespace(blobs=blobs, read_block_table=BlockTableCache(blobs).read_table)
    bins = client._run_coroutine(offset_sampling.estimate_missing_offset_bins(term, plan))
    assert {round(item.offset) for item in bins} == {-7, 5}


@pytest.mark.parametrize("batch_size", [2**15, 2**20])
def test_all_small_blocks_are_read_in_batches(monkeypatch, unique_name, shared_client, batch_size):
    """One row of each partition has all of its hinge loss, and every block is far below 2^10."""
    client, name, partition_count, row_count = shared_client, unique_name, 12, 4000
    monkeypatch.setattr(importer, "join_summaries", merge_like_second_release)
    labels = np.arange(row_count) % 2.0
    for index in range(partition_count):
        offsets = 6 * labels - 3
        offsets[2 * 150 * index + 1] = -4 - index
        client.import_matrix(name, np.eye(row_count, 2) * (index + 1), labels, offsets=offsets)
    job = client.submit_job(create_job_options(name, name, name, loss="hinge", max_rounds=1))
    loss_sum = sum(3 + index for index in range(partition_count))  # At the best intercept, 2.
    assert job.target_gap == pytest.approx(1e-3 * loss_sum / (partition_count * row_count))

    job, blobs = client.wait_for_job(name), client._connection.blobs
    _, plan = client._run_coroutine(read_manifest(blobs, job.head))
    plan = structs.replace(plan, partitions=client.get_dataset(name).partitions)
    term = SimpleNamespace(blobs=blobs, read_block_table=BlockTableCache(blobs).read_table)
    decode_blocks = mock.Mock(wraps=offset_sampling.decode_stored_blocks)
    monkeypatch.setattr(offset_sampling, "decode_stored_blocks", decode_blocks)
    monkeypatch.setattr(offset_sampling, "_BATCH_SIZE", batch_size)
    bins = client._run_coroutine(offset_sampling.estimate_missing_offset_bins(term, plan))
    block_counts = [len(call.args[0]) for call in decode_blocks.call_args_list]
    assert sum(block_counts) > 512
    assert len(block_counts) == sum(block_counts) * 2**10 // batch_size + 1
    assert min(item.offset for item in bins) == -3 - partition_count


@pytest.mark.parametrize("loss", ["logistic", "hinge"])
@pytest.mark.parametrize("half_life", [None, 2.0])
def test_partitions_with_one_sampling_rate_share_their_bins(
    monkeypatch, tmp_path, shared_client, unique_name, loss, half_life
):
    """Two datasets have equal labels and offsets, but only one old partition has bins."""
    client, (labels, offsets), constant_losses = shared_client, generate_labels_and_offsets(), []
    for name in f"{unique_name}-new", f"{unique_name}-old":
        for index in range(7):
            if index and name.endswith("old"):
                monkeypatch.setattr(importer, "join_summaries", merge_like_second_release)
            path, matrix = tmp_path / f"day{index}.npz", sparse.eye_array(2000, 2, format="csr")
            matrix.data[:] = zlib.crc32(name.encode()) / 2**32  # Imports reuse equal partitions.
            np.savez(
                path,
                **{key: getattr(matrix, key) for key in ("data", "indices", "indptr", "shape")},
                labels=labels[index::10],
                offsets=offsets[index::10] * (1 + index / 4),
            )
            client.import_files(name, path, negative_sampling_rate=(1.0, 0.25)[index % 2])
        options = create_job_options(name, name, name, loss=loss, half_life=half_life, max_rounds=1)
        client.submit_job(options)
        head = client.wait_for_job(name).head
        _, plan = client._run_coroutine(read_manifest(client._connection.blobs, head))
        constant_losses.append(plan.problem.constant_loss_with_offsets)
    assert constant_losses[1] == pytest.approx(constant_losses[0], rel=0.01)
    assert sum(bool(item.summary.offset_bins) for item in plan.partitions) == 1


def test_weight_scales_do_not_turn_class_labels_into_rates(
    monkeypatch, tmp_path, shared_client, unique_name
):
    """Two datasets differ only in the values of their two labels."""
    client, (labels, offsets), target_gaps = shared_client, generate_labels_and_offsets(), []
    monkeypatch.setattr(importer, "join_summaries", merge_like_second_release)
    for negative_label, positive_label in (0.0, 1.0), (0.1, 0.9):
        name, matrix = f"{unique_name}-{len(target_gaps)}", sparse.eye_array(2000, 2, format="csr")
        matrix.data[:] = zlib.crc32(name.encode()) / 2**32  # Imports reuse equal partitions.
        for index in range(2):
            np.savez(
                path := tmp_path / f"day{index}.npz",
                **{key: getattr(matrix, key) for key in ("data", "indices", "indptr", "shape")},
                labels=np.where(labels[index::10], positive_label, negative_label),
                offsets=offsets[index::10],
            )
            client.import_files(name, path, negative_sampling_rate=0.1)
        options = create_job_options(name, name, name, loss="hinge", half_life=2.0, max_rounds=1)
        target_gaps.append(client.submit_job(options).target_gap)
        client.wait_for_job(name)
    assert target_gaps[1] == pytest.approx(target_gaps[0], rel=0.01)


def test_weights_of_a_sample_are_unbiased(monkeypatch):
    """A tenth of the blocks has a 20 times larger weight scale, and is sampled far more often."""
    monkeypatch.setattr(offset_sampling, "MAX_SAMPLE_SIZE", 4000)
    block_ids = np.arange(20_000)
    ones, scales = np.ones_like(block_ids), np.where(block_ids < 2000, 20.0, 1.0)
    table = SimpleNamespace(
        row_counts=ones, nonzero_counts=0, weight_scales=scales, partition_indices=0 * ones
    )
    summary = SimpleNamespace(weight_sum=1.0, row_count=1)
    plan = SimpleNamespace(partitions=[SimpleNamespace(summary=summary)])
    sampled_ids, factors = offset_sampling._sample_blocks(plan, table, block_ids)
    assert len(sampled_ids) == 4000
    weight_sums = np.bincount(sampled_ids >= 2000, factors[sampled_ids])
    assert weight_sums == pytest.approx([40_000, 18_000], rel=0.05)
