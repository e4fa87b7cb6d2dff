"""Checks that need no cluster state. Clients run them before any work, and the leader again."""

import math
import re
from collections.abc import Mapping
from typing import Any

import msgspec

from dualgap.errors import InvalidInputError
from dualgap.protocol.candidates import list_candidates
from dualgap.protocol.records import JobOptions
from dualgap.schema.conditions import parse_conditions
from dualgap.schema.durations import parse_duration
from dualgap.schema.limits import MAX_FEATURE_COUNT

NAME_PATTERN = re.compile(r"[A-Za-z0-9][A-Za-z0-9._:+=@-]{0,127}")
# The integers of Python and JSON are unbounded, but those of messages and records are not.
MAX_COUNT = 2**63 - 1
# Every round rewrites a job's candidates with the root.
MAX_CANDIDATE_COUNT = 100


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
    parse_conditions(options.where)
    for name in ("gap", "timeout", "half_life"):
        value = getattr(options, name)
        if isinstance(value, str):
            parse_duration(name, value)
        elif value is not None and not 0 < value < math.inf:
            raise InvalidInputError(f"{name}={value} must be positive and finite")
    for name in ("l1", "l2"):
        _require_one_penalty(name, getattr(options, name), getattr(options, f"{name}_path"))
    candidate_count = max(1, len(options.l1_path)) * max(1, len(options.l2_path))
    validate_count("the number of pairs of penalties", candidate_count, MAX_CANDIDATE_COUNT)
    list_candidates(options, weight_sum=1.0)
    if options.validation_dataset is None:
        if options.l1_path or options.l2_path:
            raise InvalidInputError("a list of penalties needs a validation dataset")
        return
    validate_name("validation dataset", options.validation_dataset)
    if options.validation_dataset in options.datasets:
        raise InvalidInputError(
            f"dataset {options.validation_dataset!r} cannot both train and validate"
        )


def parse_options(fields: Mapping[str, Any]) -> JobOptions:
    """Convert and validate the fields of JobOptions. A list for l1 or l2 is its path."""
    fields = dict(fields)
    for name in ("l1", "l2"):
        if isinstance(fields.get(name), list | tuple) and fields[name]:
            _require_one_penalty(name, fields[name], fields.get(f"{name}_path"))
            fields[f"{name}_path"] = fields.pop(name)
    fields["where"] = parse_conditions(fields.get("where"))
    try:
        options = msgspec.convert(fields, JobOptions)
    except msgspec.ValidationError as error:
        raise InvalidInputError(f"invalid job options: {error}") from error
    validate_options(options)
    return options


def _require_one_penalty(name: str, penalty: object, path: object) -> None:
    if path and penalty is not None:
        raise InvalidInputError(f"give either {name} or {name}_path, not both")
