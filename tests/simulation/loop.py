"""One asyncio event loop per simulated process, all driven by a single virtual clock."""

import asyncio
import heapq
import itertools
import math
from collections import deque

from dualgap.errors import DualgapError
from tests.simulation.violations import Violation

MAX_CALLBACKS_PER_EVENT = 100_000
TASK_CHECK_INTERVAL = 256
# Node code handles these. Any other exception that ends a task is a defect, even if it is dropped.
EXPECTED_ERRORS = (DualgapError, OSError)


class ProcessHalted(BaseException):
    """Raised inside a blocking call to stop its process at that statement."""


class Handle:
    __slots__ = ("arguments", "callback")

    def __init__(self, callback, arguments):
        self.callback = callback
        self.arguments = arguments

    def cancel(self):
        self.callback = self.arguments = None


def resolve_future(future, result=None):
    if not future.done():
        future.set_result(result)


class Scheduler:
    """control_loop runs the clients, the faults and the checks, and is never paused."""

    def __init__(self, random, blocking_seconds):
        self.time = 0.0
        self.random = random
        self.blocking_seconds = blocking_seconds
        self._events = []
        self._counter = itertools.count()
        self._loops = []
        self.control_loop = self.create_loop("control")

    def create_loop(self, name, clock_offset=0.0, clock_rate=1.0):
        self._loops.append(ProcessLoop(self, name, clock_offset, clock_rate))
        return self._loops[-1]

    def schedule_event(self, loop, delay, callback, *arguments):
        """Call callback on loop. This is the only way in which one process affects another."""
        handle = Handle(callback, arguments)
        heapq.heappush(self._events, (self.time + delay, next(self._counter), loop, handle))
        return handle

    def run_coroutine(self, coroutine):
        """Run coroutine on control_loop. An exception in any callback ends the simulation."""
        task = self.control_loop.start_task(coroutine)
        try:
            while not task.done():
                self.time, _, loop, handle = heapq.heappop(self._events)
                if handle.callback is not None and not loop.is_stopped:
                    loop.ready_handles.append(handle)
                    if not loop.pause_count:
                        loop.run_ready_handles()
            for loop in self._loops:
                loop.check_finished_tasks()
            return task.result()
        finally:
            for loop in self._loops:
                loop.cancel_tasks()
            self._events.clear()
            asyncio._set_running_loop(None)


class ProcessLoop(asyncio.AbstractEventLoop):
    """A stopped loop runs nothing, so a crashed process executes no `finally` clause."""

    def __init__(self, scheduler, name, clock_offset, clock_rate):
        self.name = name
        self.ready_handles = deque()
        self.pause_count = 0
        self.is_stopped = False
        self.slowdown_factor = 1.0
        self._scheduler = scheduler
        self._clock_offset = clock_offset
        self._clock_rate = clock_rate
        # Strong references keep the garbage collector from closing coroutines at arbitrary times.
        self._tasks = []
        self._next_check_count = TASK_CHECK_INTERVAL
        self._thread_time = -math.inf
        self._is_in_thread = False

    def time(self):
        return self._clock_offset + self._clock_rate * self._scheduler.time

    def get_monotonic_time(self):
        """Like time, but it advances inside a blocking call, so that solve budgets can expire."""
        self._thread_time = max(self._thread_time, self.time())
        if self._is_in_thread:
            self._thread_time += self._draw_blocking_seconds()
        return self._thread_time

    def get_debug(self):
        return False

    def call_soon(self, callback, *arguments, context=None):
        handle = Handle(callback, arguments)
        self.ready_handles.append(handle)
        return handle

    def call_later(self, delay, callback, *arguments, context=None):
        delay = max(delay / self._clock_rate, 1e-6)
        return self._scheduler.schedule_event(self, delay, callback, *arguments)

    def call_at(self, when, callback, *arguments, context=None):
        return self.call_later(when - self.time(), callback, *arguments)

    def call_exception_handler(self, context):
        """Ignore reports from destructors; check_finished_tasks is the deterministic equivalent."""

    def create_future(self):
        return asyncio.Future(loop=self)

    def create_task(self, coroutine, **options):
        if len(self._tasks) == self._next_check_count:
            self.call_soon(self.check_finished_tasks)
        self._tasks.append(asyncio.Task(coroutine, loop=self, **options))
        return self._tasks[-1]

    def start_task(self, coroutine):
        """Like create_task, for callers that run outside this loop."""
        self._scheduler.schedule_event(self, 0.0, lambda: None)
        return self.create_task(coroutine)

    def run_in_executor(self, executor, function, *arguments):
        """Run function inline. Other callbacks run both before it and before its result."""
        future = self.create_future()
        self._next_check_count += 1
        self._tasks.append(future)
        delay = self._draw_blocking_seconds()
        self._scheduler.schedule_event(self, delay, self._run_function, future, function, arguments)
        return future

    def run_ready_handles(self):
        asyncio._set_running_loop(self)
        handles = self.ready_handles
        for _ in range(MAX_CALLBACKS_PER_EVENT):
            if not handles:
                return
            handle = handles.popleft()
            if handle.callback is not None:
                handle.callback(*handle.arguments)
        raise Violation("progress", f"{self.name} runs callbacks without ever waiting")

    def resume_process(self):
        """End one pause. Expired timers and received messages are handled in a random order."""
        self.pause_count -= 1
        self._scheduler.random.shuffle(self.ready_handles)
        self._scheduler.schedule_event(self, 0.0, lambda: None)

    def check_finished_tasks(self):
        finished = [task for task in self._tasks if task.done() and not task.cancelled()]
        self._tasks = [task for task in self._tasks if not task.done()]
        self._next_check_count = len(self._tasks) + TASK_CHECK_INTERVAL
        if self is self._scheduler.control_loop:
            return
        for task in finished:
            error = task.exception()
            if error is not None and not isinstance(error, EXPECTED_ERRORS):
                raise Violation("exception", f"a task of {self.name} raised {error!r}") from error

    def cancel_tasks(self):
        """Unwind every coroutine after the simulation has ended."""
        while tasks := [task for task in self._tasks if not task.done()]:
            self._tasks, self._next_check_count = tasks, -math.inf
            for task in tasks:
                task.cancel()
            while self.ready_handles:
                try:
                    self.run_ready_handles()
                except Violation:
                    continue  # Checks do not apply to the effects of this cancellation.

    def _draw_blocking_seconds(self):
        scheduler = self._scheduler
        return scheduler.random.random() * scheduler.blocking_seconds * self.slowdown_factor

    def _run_function(self, future, function, arguments):
        self._is_in_thread = True
        try:
            set_outcome, outcome = future.set_result, function(*arguments)
        except ProcessHalted:
            self.is_stopped = True
            return
        except Exception as error:
            set_outcome, outcome = future.set_exception, error
        finally:
            self._is_in_thread = False
        delay = max(self._draw_blocking_seconds(), self._thread_time - self.time())
        self._scheduler.schedule_event(self, delay, lambda: future.done() or set_outcome(outcome))
