"""Derives a worker's faults from a seed, the wall clock and the cluster's list of jobs."""

import random
from dataclasses import dataclass
from typing import Any

STRAGGLER_SECONDS = 30
PREEMPTION_DELAY_SECONDS = 5
REPLACEMENT_SECONDS = 60
Job = dict[str, Any]


@dataclass(frozen=True)
class FaultSchedule:
    """Machines with equal fields and synchronized clocks agree. time_scale multiplies intervals.

    The defaults are those of the target size.
    """

    workers: int = 64
    straggler_fraction: float = 0.05
    preempted_fraction: float = 0.25
    time_scale: float = 1.0
    fault_seed: int = 0
    stages: str = "cold,refresh,refresh,refresh,undisturbed,preemption,audit"

    def select_state(self, name: str, now: float, jobs: list[Job]) -> str:
        """jobs are those of the main model, of which each stage before the audit has one."""
        stages = self.stages.split(",")
        jobs = sorted(jobs, key=lambda job: job["submitted_at"])
        for stage, job in zip(stages, jobs, strict=False):
            start_time, stop_time = self.compute_preemption_interval(job)
            is_preemption = stage == "preemption" and start_time <= now < stop_time
            if is_preemption and name in self._sample_preempted_workers():
                return "preempted"
        remaining_stages = stages[sum(job["state"] == "certified" for job in jobs) :]
        has_stragglers = remaining_stages and remaining_stages[0] not in ("undisturbed", "audit")
        return "slow" if has_stragglers and name in self._sample_stragglers(now) else "running"

    def is_fault_candidate(self, name: str, now: float) -> bool:
        """If not, select_state returns "running" for any jobs."""
        return name in self._sample_stragglers(now) + self._sample_preempted_workers()

    def compute_preemption_interval(self, job: Job) -> tuple[float, float]:
        start_time = job["submitted_at"] + PREEMPTION_DELAY_SECONDS * self.time_scale
        return start_time, start_time + REPLACEMENT_SECONDS * self.time_scale

    def _sample_stragglers(self, now: float) -> list[str]:
        interval_index = int(now / (STRAGGLER_SECONDS * self.time_scale))
        return self._sample_workers(self.straggler_fraction, interval_index)

    def _sample_preempted_workers(self) -> list[str]:
        fraction = self.preempted_fraction if "preemption" in self.stages else 0.0
        return self._sample_workers(fraction, "preemption")

    def _sample_workers(self, share: float, key: str | int) -> list[str]:
        count = max(1, round(share * self.workers)) if share else 0
        indices = random.Random(f"{self.fault_seed}/{key}").sample(range(self.workers), count)
        return [f"worker-{index}" for index in indices]
