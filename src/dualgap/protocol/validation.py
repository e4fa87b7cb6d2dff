"""Checks that need no cluster state. Clients run them before any work, and the leader again."""

import math
import re

from dualgap.data.limits import MAX_FEATURE_COUNT
from dualgap.data.objective import resolve_objective
from dualgap.errors import InvalidInputError
from dualgap.protocol.records import JobOptions

NAME_PATTERN = re.compile(r"[A-Za-z0-9][A-Za-z0-9._:+=@-]{0,127}")
# The integers of Python and JSON are unbounded, but those of messages and records are not.
MAX_COUNT = 2**63 - 1


def validate_name(kind: str, name: str) -> None:
    if not NAME_PATTERN.fullmatch(name):
        raise InvalidInputError(
            f"{kind} {name!r} must have 1 to 128 letters, digits or characters of '._:+=@-', "
            "and start with a letter or digit"
        )


def validate_count(name: str, count: int | None, max_count: int = MAX_COUNT) -> None:
    if count is not None and not 1 <= count <= max_count:
        raise InvalidInputError(f"{name}={count} is not in [1, {max_count}]")


def validate_options(options: JobOptions) -> None:
    """options.datasets may be empty, because a client adds the dataset of a job's files later."""
    validate_name("job id", options.job_id)
    validate_name("model", options.model)
    validate_count("max_rounds", options.max_rounds)
    validate_count("features", options.features, MAX_FEATURE_COUNT)
    validate_count("expected_partitions", options.expected_partitions)
    if abs(options.priority) > MAX_COUNT:
        raise InvalidInputError(f"priority={options.priority} is not a 64-bit integer")
    for name in ("gap", "timeout", "half_life"):
        value = getattr(options, name)
        if value is not None and not 0 < value < math.inf:
            raise InvalidInputError(f"{name}={value} must be positive and finite")
    resolve_objective(options.loss, options.l1, options.l2, options.fit_intercept, weight_sum=1.0)
