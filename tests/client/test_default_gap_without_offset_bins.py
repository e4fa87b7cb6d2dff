"""The default gap on partitions of release 0.2.0, whose summaries have no offset_bins."""

from types import SimpleNamespace
from unittest import mock

import numpy as np
import pytest
from msgspec import structs

from dualgap import create_job_options
from dualgap.coordinator import offset_sampling
from dualgap.coordinator.offset_sampling import complete_summaries
from dualgap.coordinator.term import BlockTableCache
from dualgap.data.matrices import create_rows
from dualgap.data.objective import Objective
from dualgap.data.offset_statistics import create_offset_bins
from dualgap.data.summary import merge_summaries, summarize_rows
from dualgap.ingest import importer
from dualgap.node.committed_state import read_manifest
from dualgap.protocol.records import Partition
from dualgap.solver.constant_model import fit_constant_model
from tests.protocol.test_default_gap import compute_constant_loss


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
    monkeypatch.setattr(importer, "merge_summaries", merge_like_second_release)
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
    _, loss = fit_constant_model(Objective("logistic", 0.0, 1.0, True), merged, (0.0, 1.0))
    assert loss == pytest.approx(compute_constant_loss("logistic", labels, offsets, None, True))


def test_sample_follows_the_weights_of_a_half_life(monkeypatch, unique_name, shared_client):
    client, name, (labels, offsets) = shared_client, unique_name, generate_labels_and_offsets()
    monkeypatch.setattr(importer, "merge_summaries", merge_like_second_release)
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
    summaries = client._run_coroutine(offset_sampling.estimate_missing_offset_bins(term, plan))
    (newest,) = (item for item in plan.partitions if item.name == "day14")
    assert {round(item.offset) for item in summaries[newest.identity].offset_bins} == {-7, 5}


@pytest.mark.parametrize("batch_size", [2**15, 2**20])
def test_all_small_blocks_are_read_in_batches(monkeypatch, unique_name, shared_client, batch_size):
    """One row of each partition has all of its hinge loss, and every block is far below 2^10."""
    client, name, partition_count, row_count = shared_client, unique_name, 12, 4000
    monkeypatch.setattr(importer, "merge_summaries", merge_like_second_release)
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
    decode_blocks = mock.Mock(wraps=offset_sampling.decode_blocks)
    monkeypatch.setattr(offset_sampling, "decode_blocks", decode_blocks)
    monkeypatch.setattr(offset_sampling, "_BATCH_SIZE", batch_size)
    summaries = client._run_coroutine(offset_sampling.estimate_missing_offset_bins(term, plan))
    block_counts = [len(call.args[0]) for call in decode_blocks.call_args_list]
    assert sum(block_counts) > 512
    assert len(block_counts) == sum(block_counts) * 2**10 // batch_size + 1
    for index, partition in enumerate(plan.partitions):
        offsets = {round(item.offset) for item in summaries[partition.identity].offset_bins}
        assert offsets == {-4 - index, -3, 3}
