"""Decides which workers are slow or preempted at a given time."""

import random

from benchmarks.retrain.presets import Preset

STRAGGLER_SECONDS = 30
PREEMPTION_DELAY_SECONDS = 5
REPLACEMENT_SECONDS = 60


class FaultSchedule:
    """Every run selects the same workers at the same times after start_time."""

    def __init__(self, preset: Preset, start_time: float) -> None:
        self.has_stragglers = False
        self.preemption_time = self.replacement_time = start_time
        self._preset, self._start_time = preset, start_time

    def schedule_preemption(self, import_time: float) -> None:
        scale = self._preset.time_scale
        self.preemption_time = import_time + PREEMPTION_DELAY_SECONDS * scale
        self.replacement_time = self.preemption_time + REPLACEMENT_SECONDS * scale

    def select_state(self, name: str, now: float) -> str:
        preset = self._preset
        is_preemption = self.preemption_time <= now < self.replacement_time
        if is_preemption and name in self._sample_workers(preset.preempted_share, "preemption"):
            return "preempted"
        interval = int((now - self._start_time) / (STRAGGLER_SECONDS * preset.time_scale))
        if self.has_stragglers and name in self._sample_workers(preset.straggler_share, interval):
            return "slow"
        return "running"

    def _sample_workers(self, share: float, seed: str | int) -> list[str]:
        worker_count = self._preset.workers
        count = max(1, round(share * worker_count)) if share else 0
        return [f"worker-{i}" for i in random.Random(seed).sample(range(worker_count), count)]
