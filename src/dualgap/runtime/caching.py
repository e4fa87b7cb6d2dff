"""A cached property that a forked child can use."""

import contextlib
import functools
from collections.abc import Callable
from typing import Any, TypeVar

Value = TypeVar("Value")


def cache_property(function: Callable[[Any], Value]) -> "functools.cached_property[Value]":
    """Like functools.cached_property of Python 3.12, so concurrent threads may each call function.

    Python 3.11 has one lock for all instances, which a child inherits in the locked state.
    """
    descriptor = functools.cached_property(function)
    vars(descriptor)["lock"] = contextlib.nullcontext()
    return descriptor
