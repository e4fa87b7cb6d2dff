"""The result of checking a history."""

from collections import Counter
from dataclasses import dataclass, field
from typing import Any

MAX_EXAMPLE_COUNT = 5


@dataclass
class Report:
    """counts says how much was checked. violations holds the first examples of each rule."""

    counts: Counter[str] = field(default_factory=Counter)
    measurements: dict[str, Any] = field(default_factory=dict)
    violations: dict[str, list[str]] = field(default_factory=dict)

    def add_violation(self, rule: str, description: str) -> None:
        self.counts["violations"] += 1
        examples = self.violations.setdefault(rule, [])
        if len(examples) < MAX_EXAMPLE_COUNT:
            examples.append(description)
