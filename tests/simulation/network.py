"""An in-memory Network that carries the production encoding of every message."""

import math

import xxhash

from dualgap.errors import CallTimeoutError, DiskFullError, UnavailableError
from dualgap.transport.calls import Access
from dualgap.transport.frames import ERROR
from dualgap.transport.messages import decode_response, encode_error, encode_request, serve_request
from tests.simulation.loop import resolve_future

LOST = math.inf
RESET_RESPONSE = ERROR, encode_error(UnavailableError("the connection was reset"))


class MessageBus:
    """Delivers each message after an independent delay, which also reorders messages.

    A rule maps (source, target, name) to an additional delay, or to LOST. name is the class name
    of a request, followed by "Reply" for its response. Observers receive the same three values.
    refusal_times has the times at which a full server's refusal of a blob reached its writer.
    """

    def __init__(self, scheduler, latency_seconds):
        self.scheduler = scheduler
        self.endpoints = {}
        self.rules = []
        self.send_observers = []
        self.reply_observers = []
        self.refusal_times = []
        self.duplicate_probability = 0.0
        self.trace_hash = xxhash.xxh3_64()
        self._latency_seconds = latency_seconds
        self._random = scheduler.random

    def draw_delay(self, source, target, name):
        for observer in self.send_observers:
            observer(source, target, name)
        if source == target:
            return 1e-5
        delay = self._latency_seconds * (0.2 + 1.6 * self._random.random())
        for rule in self.rules:
            delay += rule(source, target, name)
        return delay

    def send_request(self, caller, address, name, body, response):
        self.trace_hash.update(body)
        scheduler, random = self.scheduler, self._random
        delay = self.draw_delay(caller.address, address, name)
        target = self.endpoints.get(address)
        if delay == LOST:
            if random.random() < 0.5:
                self.reset_call(caller, response, 5 * random.random() ** 4)
        elif target is None:
            self.reset_call(caller, response, delay)
        else:
            target.open_calls[response] = caller
            call = caller, name, body, response
            scheduler.schedule_event(target.loop, delay, target.receive_request, *call)
            if self.duplicate_probability and random.random() < self.duplicate_probability:
                delay += 2 * random.random() ** 4
                scheduler.schedule_event(
                    scheduler.control_loop, delay, self._deliver_duplicate, address, call
                )

    def send_response(self, source, caller, name, response, result):
        delay = self.draw_delay(source, caller.address, name + "Reply")
        if delay != LOST:
            self.scheduler.schedule_event(caller.loop, delay, resolve_future, response, result)

    def reset_call(self, caller, response, delay):
        self.scheduler.schedule_event(caller.loop, delay, resolve_future, response, RESET_RESPONSE)

    def close_endpoint(self, address):
        """Reset the calls that address has not answered, and refuse later ones."""
        if endpoint := self.endpoints.pop(address, None):
            for response, caller in endpoint.open_calls.items():
                self.reset_call(caller, response, self._latency_seconds)

    def _deliver_duplicate(self, address, call):
        """The receiver may be a later incarnation than the one that received the original."""
        if target := self.endpoints.get(address):
            self.scheduler.schedule_event(target.loop, 0.0, target.receive_request, *call)


class MemoryNetwork:
    """The endpoint of one process. A client has no router."""

    def __init__(self, bus, loop, address, router=None):
        self.loop = loop
        self.address = address
        self.cluster_tag = ""
        self.sent_byte_count = self.slow_byte_count = 0
        self.received_byte_count = 0
        self.open_calls = {}
        self._bus = bus
        self._router = router
        bus.endpoints[address] = self

    async def call(self, address, request, timeout):
        name, body = type(request).__name__, encode_request(request, self.cluster_tag)
        self.sent_byte_count += len(body)
        response = self.loop.create_future()
        self._bus.send_request(self, address, name, body, response)
        result = await self.wait_for_response(response, address, timeout)
        try:
            reply = decode_response(request, *result)
        except DiskFullError:
            if name == "PutBlob":
                self._bus.refusal_times.append(self._bus.scheduler.time)
            raise
        for observer in self._bus.reply_observers:
            observer(address, request, reply)
        return reply

    async def wait_for_response(self, response, address, timeout):
        timer = self.loop.call_later(timeout, resolve_future, response)
        try:
            result = await response
        finally:
            timer.cancel()
        if result is None:
            raise CallTimeoutError(f"{address} did not answer within timeout={timeout:.3g} s")
        return result

    def receive_request(self, caller, name, body, response):
        self.received_byte_count += len(body)
        self.loop.create_task(self._serve_request(caller, name, body, response))

    async def _serve_request(self, caller, name, body, response):
        result = await serve_request(self._router, body, Access.NODE)
        self.sent_byte_count += len(result[1])
        self.open_calls.pop(response, None)
        self._bus.send_response(self.address, caller, name, response, result)
