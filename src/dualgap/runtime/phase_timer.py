"""Measures consecutive phases of a round."""

import logging
from collections.abc import Callable

logger = logging.getLogger(__name__)


class PhaseTimer:
    def __init__(self, get_time: Callable[[], float]) -> None:
        self.phase_seconds: dict[str, float] = {}
        self._get_time = get_time
        self._start_time = get_time()

    def get_elapsed_seconds(self) -> float:
        """Return the duration of the current phase so far."""
        return self._get_time() - self._start_time

    def end_phase(self, name: str) -> None:
        seconds = self.get_elapsed_seconds()
        self.phase_seconds[name] = self.phase_seconds.get(name, 0.0) + seconds
        self._start_time += seconds
        logger.debug("phase_ended phase=%s seconds=%.4f", name, seconds)

    def split_phase(self, name: str, part_name: str, part_seconds: float) -> None:
        """Report up to part_seconds of phase name as the separate phase part_name."""
        self.phase_seconds[part_name] = min(part_seconds, self.phase_seconds[name])
        self.phase_seconds[name] -= self.phase_seconds[part_name]
