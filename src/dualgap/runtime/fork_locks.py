"""Makes a fork wait while another thread loads the scoring code.

A child would inherit the held locks of unfinished imports and of Numba's compiler, and deadlock.
"""

# Fork handlers run in reverse order of registration. Those of concurrent.futures.thread and logging
# acquire locks that the awaited thread may need, so they are registered first.
import concurrent.futures.thread  # noqa: F401
import functools
import logging  # noqa: F401
import os
import sys
import threading
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, nullcontext
from typing import ParamSpec, TypeVar

Parameters = ParamSpec("Parameters")
Result = TypeVar("Result")

_CONDITION = threading.Condition()
_DELAYING_THREAD_IDS: list[int] = []
_HELD_LOCKS = ExitStack()


@contextmanager
def delay_forks() -> Iterator[None]:
    """Block the forks of other threads. Several threads may be within this context at once."""
    with _CONDITION:
        _DELAYING_THREAD_IDS.append(thread_id := threading.get_ident())
    try:
        yield
    finally:
        with _CONDITION:
            _DELAYING_THREAD_IDS.remove(thread_id)
            _CONDITION.notify_all()


def delay_forks_during_first_call(
    function: Callable[Parameters, Result],
) -> Callable[Parameters, Result]:
    """Delay forks in each call until one has returned, because libraries import on first use."""
    has_returned = False

    @functools.wraps(function)
    def call_function(*arguments: Parameters.args, **keywords: Parameters.kwargs) -> Result:
        nonlocal has_returned
        if has_returned:
            return function(*arguments, **keywords)
        with delay_forks():
            result = function(*arguments, **keywords)
        has_returned = True
        return result

    return call_function


@contextmanager
def _hold_locks() -> Iterator[None]:
    with _CONDITION:
        _CONDITION.wait_for(lambda: set(_DELAYING_THREAD_IDS) <= {threading.get_ident()})
        module = sys.modules.get("numba.core.compiler_lock")
        with getattr(module, "global_compiler_lock", nullcontext()):
            yield


def _acquire_locks() -> None:
    """CPython forks even if a handler raises, so a signal's exception must not end the wait."""
    _CONDITION.acquire()
    try:
        _HELD_LOCKS.enter_context(_hold_locks())
    except BaseException:
        _HELD_LOCKS.enter_context(_hold_locks())
        raise


def _release_locks() -> None:
    _HELD_LOCKS.close()
    _CONDITION.release()


def _remove_other_threads() -> None:
    """A fork from C has not waited for them, and they do not exist in its child."""
    thread_id = threading.get_ident()
    _DELAYING_THREAD_IDS[:] = [item for item in _DELAYING_THREAD_IDS if item == thread_id]


os.register_at_fork(after_in_child=_remove_other_threads)
os.register_at_fork(
    before=_acquire_locks, after_in_parent=_release_locks, after_in_child=_release_locks
)
