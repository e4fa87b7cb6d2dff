"""The least cost of each phase on a preset's machines. journal/raw-log-generator.md has sources."""

import math
from dataclasses import dataclass

from benchmarks.retrain.presets import Preset

COLD_ROUND_COUNT, WARM_ROUND_COUNT = 7, 1
# Core-nanoseconds. A touched feature is one that occurs on a worker, and counts once for each.
IMPORT_NS_PER_ROW = 1700
STATISTICS_NS_PER_ROW = 150
# The first estimate of a round's pass assumed 7 ns for the record of each uncoded entry. In 4.5 GB
# of huge pages, a prefetched read and an atomic addition took 16 (journal/surviving-copies.md).
ESTIMATED_ROUND_NS_PER_ROW, UNCODED_ENTRIES_PER_ROW = 270, 9.2
ESTIMATED_NS_PER_ACCESS, MEASURED_NS_PER_ACCESS = 7, 16
ROUND_NS_PER_ROW = ESTIMATED_ROUND_NS_PER_ROW + UNCODED_ENTRIES_PER_ROW * (
    MEASURED_NS_PER_ACCESS - ESTIMATED_NS_PER_ACCESS
)
ROUND_NS_PER_TOUCHED_FEATURE = 39
ROUND_NS_PER_FEATURE = 40
READ_NS_PER_FEATURE = 2
# Bytes. Stored ones count once for each replica.
STORED_BYTES_PER_ROW = 57
STORED_ROUND_BYTES_PER_FEATURE = 8
STATISTICS_BYTES_PER_TOUCHED_FEATURE = 4.2
ROUND_BYTES_PER_TOUCHED_FEATURE = 2.4
READ_BYTES_PER_FEATURE = 1
MEMORY_BYTES_PER_ROW = 65
MEMORY_BYTES_PER_TOUCHED_FEATURE = 16

Cost = dict[str, float]


@dataclass(frozen=True)
class Roofline:
    """row_count is that of the window, and core_count that of all workers."""

    preset: Preset
    row_count: int
    core_count: int

    def compute_import(self, row_count: int) -> Cost:
        """Parsing and sending overlap."""
        byte_count = row_count * STORED_BYTES_PER_ROW * self.preset.replica_count
        return self._create_cost(row_count * IMPORT_NS_PER_ROW, byte_count, max)

    def compute_job(self, is_warm: bool) -> Cost:
        """A warm job's statistics cover only two hours, which is negligible."""
        round_count = WARM_ROUND_COUNT if is_warm else COLD_ROUND_COUNT
        touched_count, used_count = self._count_touched_features(), self._count_used_features()
        nanoseconds = round_count * (
            self.row_count * ROUND_NS_PER_ROW
            + touched_count * ROUND_NS_PER_TOUCHED_FEATURE
            + used_count * ROUND_NS_PER_FEATURE
        )
        byte_count = round_count * (
            touched_count * ROUND_BYTES_PER_TOUCHED_FEATURE
            + used_count * STORED_ROUND_BYTES_PER_FEATURE * self.preset.replica_count
        )
        if not is_warm:
            nanoseconds += self.row_count * STATISTICS_NS_PER_ROW
            byte_count += touched_count * STATISTICS_BYTES_PER_TOUCHED_FEATURE
        memory = self.row_count * MEMORY_BYTES_PER_ROW
        memory += touched_count * MEMORY_BYTES_PER_TOUCHED_FEATURE
        return self._create_cost(nanoseconds, byte_count, sum) | {
            "rounds": round_count,
            "worker_peak_gigabytes": memory / self.preset.workers / 1e9,
        }

    def compute_downloads(self) -> Cost:
        count = self.preset.readers * self._count_used_features()
        return self._create_cost(count * READ_NS_PER_FEATURE, count * READ_BYTES_PER_FEATURE, max)

    def _create_cost(self, nanoseconds: float, byte_count: float, combine_times) -> Cost:
        """Every byte passes a server's link. The workers' links together are faster."""
        link_seconds = byte_count / (self.preset.servers * self.preset.link_megabytes * 1e6)
        return {
            "seconds": combine_times([nanoseconds * 1e-9 / self.core_count, link_seconds]),
            "core_seconds": nanoseconds * 1e-9,
            "gigabytes": byte_count / 1e9,
        }

    def _count_used_features(self) -> float:
        return self._count_hashed_features(self.row_count * self.preset.ids_per_row)

    def _count_touched_features(self) -> float:
        id_count = self.row_count / self.preset.workers * self.preset.worker_ids_per_row
        return self.preset.workers * self._count_hashed_features(id_count)

    def _count_hashed_features(self, id_count: float) -> float:
        return -self.preset.features * math.expm1(-id_count / self.preset.features)
