"""The work of planning a job on many partitions with offsets."""

import cProfile
import pstats
from unittest import mock

import numpy as np
from msgspec.structs import replace

from dualgap.protocol.records import Dataset, JobOptions, Partition
from dualgap.rows import summary
from dualgap.rows.offset_statistics import OffsetBin, create_offset_bins
from dualgap.schema.specification import FeatureSpecification
from dualgap.training.planning import compute_weight_sum


def create_summary(bin_count, weight=1.0):
    bins = tuple(OffsetBin(index, index % 2, weight / bin_count) for index in range(bin_count))
    empty = summary.merge_summaries([])
    return replace(empty, row_count=1, weight_sum=weight, max_base_margin=1.0, offset_bins=bins)


def test_work_of_the_weight_sum_does_not_depend_on_the_bin_count():
    def count_calls(bin_count):
        names, profile = map(str, range(50)), cProfile.Profile()
        parts = tuple(Partition(name, name, "", create_summary(bin_count), 1) for name in names)
        options = JobOptions("job", "model", ("rows",), "squared", half_life=5.0)
        datasets = {"rows": Dataset(FeatureSpecification(), parts)}
        profile.runcall(compute_weight_sum, options, datasets)
        return pstats.Stats(profile).total_calls

    assert count_calls(2) * 2 > count_calls(200)


def test_merge_does_not_sort_all_bins_while_it_holds_the_gil():
    parts = [create_summary(100, 1 / count) for count in range(1, 30)]
    lengths = []

    def sort_items(items, **options):
        lengths.append(len(result := sorted(items, **options)))
        return result

    with mock.patch.object(summary, "sorted", sort_items, create=True):
        merged = summary.merge_summaries(parts)
    assert max(lengths) < 100
    bins = sorted(item for part in parts for item in part.offset_bins)
    assert merged.offset_bins == create_offset_bins(*np.array(bins).T)
