"""Selects the passes in which other workers may run the blocks of a late owner."""

from dualgap.scheduling.deadlines import AttemptTimes

# With these, a small cluster has backup tasks in every pass, like a large one.
BACKUP_CONSTANTS = {"scheduling.deadlines.MIN_BACKUP_PASS_OWNER_COUNT": 0}


def disable_backup_passes(monkeypatch):
    def create_times(times, attempt, *arguments):
        initialize(times, attempt, *arguments)
        times.allows_backups = attempt.request.phase != "pass"

    initialize = AttemptTimes.__init__
    monkeypatch.setattr(AttemptTimes, "__init__", create_times)
