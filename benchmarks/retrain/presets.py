"""The sizes at which the main job runs."""

from dataclasses import dataclass, replace

from benchmarks.retrain.faults import FaultSchedule
from dualgap.synthetic.raw_logs import LogSettings, count_file_rows

WINDOW_HOURS = 168
HALF_LIFE_HOURS = 72
# The peak hours that follow the window.
MAX_REFRESH_COUNT = 5


@dataclass(frozen=True)
class Preset(FaultSchedule):
    """Worker i has shard i of shards, so with fewer workers than shards some rows are absent.

    The ids per row are distinct features before hashing, from `benchmarks.log_statistics`; only the
    roofline uses them.
    """

    rows: int = 8_400_000_000
    files_per_hour: int = 8
    shards: int = 64
    features: int = 2**30
    threads: int = 8
    servers: int = 128
    metadata_nodes: int = 5
    readers: int = 100
    pollers: int = 100
    ids_per_row: float = 0.68
    worker_ids_per_row: float = 2.45
    link_megabytes: float = 130.0
    small_model_priority: int = -1
    # Stands for the hour between two refreshes, in which an idle cluster moves and copies blocks.
    idle_seconds: float = 0.0

    @property
    def replica_count(self) -> int:
        return 3 if self.metadata_nodes else 1

    def list_file_rows(self, hours: range) -> list[int]:
        """Return the row count of each file of hours that a worker has."""
        settings = LogSettings(self.rows, WINDOW_HOURS, self.files_per_hour)
        return [
            count_file_rows(settings, hour, index)
            for hour in hours
            for index in range(self.files_per_hour)
            if (hour * self.files_per_hour + index) % self.shards < self.workers
        ]

    def format_generate_options(self, worker_index: int) -> list[str]:
        return [
            "--schema=logs",
            f"--rows={self.rows}",
            f"--files-per-hour={self.files_per_hour}",
            f"--only=0-{WINDOW_HOURS + MAX_REFRESH_COUNT - 1}",
            f"--shard={worker_index}/{self.shards}",
        ]


_TARGET = Preset()
_MINIATURE = replace(
    _TARGET,
    rows=_TARGET.rows // 128,
    features=_TARGET.features // 128,
    threads=1,
    servers=16,
    metadata_nodes=3,
    time_scale=0.2,
    worker_ids_per_row=3.14,
    link_megabytes=float("inf"),
)
PRESETS = {
    "target": _TARGET,
    # Four of the 400 workers are slow, and remain so.
    "small_workers": replace(
        _TARGET,
        rows=4_000_000_000,
        files_per_hour=24,
        shards=400,
        features=50_000_000,
        workers=400,
        threads=1,
        servers=64,
        readers=0,
        worker_ids_per_row=2.9,
        straggler_fraction=0.01,
        time_scale=1e5,
        stages="cold,refresh,refresh,refresh,audit",
    ),
    # One of the 64 workers. With 64 files per hour, it has its share of each refresh.
    "worker": replace(
        _TARGET,
        files_per_hour=64,
        workers=1,
        servers=2,
        metadata_nodes=0,
        readers=1,
        straggler_fraction=0.0,
        ids_per_row=_TARGET.worker_ids_per_row,
        link_megabytes=float("inf"),
        stages="cold,refresh,refresh,refresh",
    ),
    "miniature": _MINIATURE,
    # Shows only that the benchmark works.
    "smoke": replace(
        _MINIATURE,
        rows=2**17 * 78 // 10,
        files_per_hour=2,
        shards=4,
        features=2**17,
        workers=4,
        servers=1,
        metadata_nodes=0,
        readers=2,
        pollers=10,
        time_scale=0.05,
    ),
}
