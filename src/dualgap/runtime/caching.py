"""A cached property that a forked child can use."""

import functools
from collections.abc import Callable
from typing import Any, TypeVar

Value = TypeVar("Value")


class _UnlockedProperty(functools.cached_property[Value]):
    def __get__(self, instance: Any, owner: Any = None) -> Any:
        if instance is None:
            return self
        value = instance.__dict__[self.attrname] = self.func(instance)
        return value


def cache_property(function: Callable[[Any], Value]) -> "functools.cached_property[Value]":
    """Like functools.cached_property of Python 3.12, so concurrent threads may each call function.

    Python 3.11 has one lock for all instances, which a child inherits in the locked state.
    """
    return _UnlockedProperty(function)
