"""Finds servers that delay the workers' pulls. Their replies can queue outside their processes."""

import statistics
from collections import Counter, deque
from collections.abc import Collection, Sequence

# A move doubles the receiver's load if each server has one shard, so less would gain nothing.
SLOW_PULL_RATIO = 3
MIN_DELAY_SECONDS = 0.5
MIN_SERVER_COUNT = 3
# At most this fraction of the servers is slow, and at least this fraction of the workers agrees.
SLOW_FRACTION = 1 / 8
# A server loses its shards once it was slow in two of this many attempts.
RECENT_ATTEMPT_COUNT = 4
# It gets them back after this many attempts, which double with each further exclusion.
MIN_EXCLUDED_ATTEMPT_COUNT, MAX_EXCLUDED_ATTEMPT_COUNT = 8, 128


def _count_fraction(count: int) -> int:
    return max(1, int(SLOW_FRACTION * count))


class PullReplies:
    """The replies to one worker's pull of all shards, by the address of their server."""

    def __init__(self) -> None:
        self._end_times: dict[str, float] = {}
        self._byte_counts = Counter[str]()

    def record_reply(self, address: str, time: float, byte_count: int) -> None:
        self._end_times[address] = time
        self._byte_counts[address] += byte_count

    def list_slow_servers(self, wait_time: float, earlier_seconds: float = 0.0) -> list[str]:
        """The worker has waited since wait_time, and a prefetch began earlier_seconds before.

        A server that sends more, such as one with more shards or a new one, gets more time.
        """
        if len(times := sorted(self._end_times.values())) < MIN_SERVER_COUNT:
            return []
        start_time = min(wait_time - earlier_seconds, times[0])
        usual_time = times[-1 - _count_fraction(len(times))]
        usual_byte_count = max(1, statistics.median_high(self._byte_counts.values()))
        seconds = SLOW_PULL_RATIO * (usual_time - start_time)
        return [
            address
            for address, time in self._end_times.items()
            if time > max(wait_time, usual_time) + MIN_DELAY_SECONDS
            and time > start_time + seconds * max(1, self._byte_counts[address] / usual_byte_count)
        ]


class SlowServers:
    """The servers that the jobs of one model avoid. It counts attempts, as jobs are hours apart."""

    def __init__(self) -> None:
        self._recent_ids = deque[Collection[str]](maxlen=RECENT_ATTEMPT_COUNT)
        self._attempt_count = 0
        self._end_counts: dict[str, int] = {}
        self._durations: dict[str, int] = {}

    @property
    def excluded_ids(self) -> Collection[str]:
        return self._end_counts.keys()

    def record_attempt(self, reports: Sequence[Collection[str]]) -> None:
        """reports has the servers that each worker has found slow."""
        counts = Counter(server_id for report in reports for server_id in report)
        min_count = max(min(2, len(reports)), _count_fraction(len(reports)))
        self._recent_ids.append([key for key, count in counts.items() if count >= min_count])
        self._attempt_count += 1

    def readmit_servers(self) -> None:
        """Only a server with shards can show that it has recovered."""
        counts = self._end_counts.items()
        self._end_counts = {key: count for key, count in counts if count > self._attempt_count}

    def exclude_servers(self, server_count: int) -> list[str]:
        """Return the newly excluded ones. Each may replace the one with the oldest exclusion."""
        counts = Counter(server_id for ids in self._recent_ids for server_id in ids)
        added = sorted(key for key, count in counts.items() if count > 1)
        del added[(max_count := _count_fraction(server_count)) :]
        for key in added:
            duration = 2 * self._durations.get(key, MIN_EXCLUDED_ATTEMPT_COUNT // 2)
            self._durations[key] = duration = min(duration, MAX_EXCLUDED_ATTEMPT_COUNT)
            self._end_counts[key] = self._attempt_count + duration
        if added:
            self._end_counts = dict(list(self._end_counts.items())[-max_count:])
            recent = ([key for key in ids if key not in added] for ids in self._recent_ids)
            self._recent_ids = deque(recent, RECENT_ATTEMPT_COUNT)
        return added
