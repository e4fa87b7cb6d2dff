"""A client that checks every reply against the history: promise 3, and acknowledgements.

A reply is linearizable if it is correct for a state that was the latest at some time between the
request and the reply.
"""

import asyncio
import itertools

import numpy as np
from msgspec.structs import replace

from dualgap.errors import (
    CollectedError,
    ConflictError,
    DualgapError,
    ForgottenRequestError,
    NotFoundError,
    StaleRequestError,
    UnavailableError,
)
from dualgap.model.model_file import decode_model
from dualgap.protocol import api, transitions
from dualgap.protocol.records import JobOptions
from dualgap.protocol.transitions import count_responses
from tests.simulation.cluster import DownloadModel
from tests.simulation.network import MemoryNetwork
from tests.simulation.state import get_submitted_options
from tests.simulation.violations import Violation, require_property

CLIENT_ADDRESS = "client"
CALL_TIMEOUT = 2.0
RETRY_SECONDS = 0.2
# Stands for a cluster's first restore, which another client sends, and which changes every name.
RESTORE = "restore"


class CheckedClient:
    """Methods return the error of a refused request, and raise only UnavailableError."""

    def __init__(self, cluster, history):
        self.network = MemoryNetwork(cluster.bus, cluster.scheduler.control_loop, CLIENT_ADDRESS)
        self.addresses = [machine.address for machine in cluster.list_machines("coordinator")]
        self.reply_count = 0
        self._history = history
        self._changes = {}
        self._random = cluster.random

    async def send_request(self, request, address=None):
        """Repeat request on random coordinators, or on address, until one answers."""
        sequence = len(self._history.states) - 1 if isinstance(request, api.Change) else None
        while True:
            try:
                return await self.call_coordinator(request, address, sequence=sequence)
            except UnavailableError:
                await asyncio.sleep(RETRY_SECONDS)

    def open_request(self, request):
        """Return the change with a request id. From now on it may take effect."""
        request = replace(
            request,
            request_id=f"request-{len(self._changes)}",
            min_response_index=count_responses(self._history.states[-1].root),
            command_id=request.command_id or f"command-{len(self._changes)}",
        )
        self._changes[request.request_id] = request
        self._history.open_requests.append(request)
        return request

    async def send_change(self, request, is_repeated=True):
        """After UnavailableError the request stays open, because it may still take effect.

        The retries are bounded, because each refusal must match another committed change.
        """
        request = self.open_request(request)
        reply = await (self.send_request if is_repeated else self.call_coordinator)(request)
        self._history.open_requests.remove(request)
        if isinstance(reply, StaleRequestError | ForgottenRequestError):
            return await self.send_change(request, is_repeated)
        return reply

    async def call_coordinator(self, request, address=None, timeout=CALL_TIMEOUT, sequence=None):
        """sequence is that of the state when the first copy of request was sent."""
        address = address or self._random.choice(self.addresses)
        sequence = len(self._history.states) - 1 if sequence is None else sequence
        reply = await self._call_node(address, request, timeout)
        is_correct = self._is_response_correct
        if not self._history.observe_state(sequence, lambda item: is_correct(item, request, reply)):
            raise Violation(
                "linearizability",
                f"{address} answered {request} with {reply!r}, which matches no committed state "
                f"from sequence {sequence} on",
            )
        self.reply_count += 1
        return reply

    async def download_version(self, address, version):
        request = DownloadModel(version.model, str(version.version))
        reply = await self._call_node(address, request, CALL_TIMEOUT)
        history = self._history
        if isinstance(reply, DualgapError):
            is_correct = history.observe_state(
                -1, lambda state: is_error_correct(state, request, reply)
            )
        else:
            model, expected = decode_model(reply), history.rounds.models[version.manifest]
            is_correct = model.intercept == expected.intercept and np.array_equal(
                model.weights, expected.weights
            )
        require_property(is_correct, "model", f"{address} answered {request} with {reply!r:.200}")

    def _is_response_correct(self, state, request, reply):
        """A change must be refused as stale if it has a conflict, and otherwise evaluated."""
        changes = self._list_concurrent_changes(state, request)
        has_conflict = any(has_common_name(request, change) for change in changes)
        if not isinstance(reply, StaleRequestError | ForgottenRequestError):
            is_correct = is_error_correct if isinstance(reply, DualgapError) else is_reply_correct
            return not has_conflict and is_correct(state, request, reply)
        may_be_forgotten = request.min_response_index < state.root.forgotten_response_count
        if may_be_forgotten:  # Then the request's own commit also counts.
            changes = self._list_changes_since(state, request.min_response_index)
            has_conflict = any(has_common_name(request, change) for change in changes)
        changed_names = {name for change in changes for name in get_accessed_names(change)[0]}
        return (
            (has_conflict or len(changed_names) > transitions.RETAINED_NAME_COUNT)
            and request.request_id not in state.root.responses
            and isinstance(reply, ForgottenRequestError) == may_be_forgotten
        )

    def _list_concurrent_changes(self, state, request):
        """Return those that were committed after open_request, and before request itself."""
        if not isinstance(request, api.Change) or request.request_id not in self._changes:
            return []
        changes = self._list_changes_since(state, request.min_response_index)
        return list(itertools.takewhile(lambda change: change != request, changes))

    def _list_changes_since(self, state, response_index):
        """A commit adds at most one response. The repetition of a restore changes nothing."""
        roots = [item.root for item in (*self._history.states[: state.root.sequence], state)]
        restore_ids = dict.fromkeys(
            next(reversed(root.responses))
            for root in roots
            if root.last_restore and root.last_restore.response_count == count_responses(root)
        )
        changes = self._changes | dict.fromkeys(list(restore_ids)[:1], RESTORE)
        request_ids = dict.fromkeys(
            next(reversed(root.responses))
            for root in roots
            if count_responses(root) > response_index
        )
        return [changes[key] for key in request_ids if key in changes or key not in restore_ids]

    async def _call_node(self, address, request, timeout):
        try:
            return await self.network.call(address, request, timeout)
        except UnavailableError:
            raise
        except DualgapError as error:
            return error


def has_common_name(request, change):
    """Tell whether change writes a name that request reads or writes."""
    names = set.union(*get_accessed_names(request))
    return change is RESTORE or not get_accessed_names(change)[0].isdisjoint(names)


def get_accessed_names(request):
    """Return the written and the read names, independently of the request's own methods."""
    if request is RESTORE:
        return set(), set()
    match request:
        case api.AddPartitions() | api.DeleteDataset():
            return {("dataset", request.dataset)}, set()
        case api.SubmitJob(options=options):
            datasets = {
                ("dataset", name) for name in (*options.datasets, options.validation_dataset)
            }
            return {("model", options.model), ("job", options.job_id)}, datasets
        case api.CancelJob():
            return {("job", request.job_id)}, set()
        case api.PromoteVersion():
            return {("model", request.model)}, {("model", request.source_model)}
        case api.DeleteModel() | api.PinVersion() | api.ConfigureModel():
            return {("model", request.model)}, set()
        case api.DrainNode():
            return {("node", request.node_id)}, set()
    raise TypeError(f"the names of {request} are unknown")


def is_reply_correct(state, request, reply):
    match request:
        case api.GetVersion(model=model, selector=selector):
            return reply == state.find_version(model, selector)
        case api.ListDatasets():
            return reply == state.datasets
        case api.ListJobs():
            return reply == state.jobs
        case api.CountResponses():
            return reply == count_responses(state.root)
        case api.GetJob():
            job = state.find_job(request.job_id)
            return (
                reply.job == job and reply.rounds == state.list_rounds(job)[request.after_round :]
            )
        case api.SubmitJob(options=options):
            job = state.find_job(options.job_id)
            return reply == job and get_submitted_options(job) == options
        case api.CancelJob():
            return reply == state.find_job(request.job_id) and not reply.is_active
        case api.AddPartitions(dataset=name):
            return all((name, item.identity) in state.partitions for item in request.partitions)
        case api.DeleteDataset(dataset=name, identities=None):
            return name not in state.datasets
        case api.DeleteDataset(dataset=name):
            return all((name, identity) not in state.partitions for identity in request.identities)
        case api.PromoteVersion():
            return reply.certified and reply == state.find_version(request.model, "latest")
        case api.ConfigureModel():
            record = transitions.get_model(state.root, request.model)
            has_count = request.retained_count in (None, record.retained_count)
            return has_count and request.is_protected in (None, record.is_protected)
        case api.DeleteModel():
            return not state.list_versions(request.model)
        case api.DrainNode():
            return (request.node_id in state.root.drained_nodes) == request.is_draining
    return isinstance(request, api.OpenImport | api.CloseImport | api.GetStatus)


def is_error_correct(state, request, error):
    active_models = [job.options.model for job in state.jobs if job.is_active]
    match request, error:
        case api.GetVersion() | DownloadModel(), NotFoundError() | CollectedError():
            return state.find_version(request.model, request.selector) is None
        case api.GetJob() | api.CancelJob(), NotFoundError():
            return state.find_job(request.job_id) is None
        case api.SubmitJob(options=options), NotFoundError():
            return not state.datasets.keys() >= set(options.datasets)
        case api.SubmitJob(options=JobOptions(model=model)) | api.DeleteModel(
            model=model
        ), ConflictError() if state.is_protected(model):
            return "is protected" in str(error)
        case api.SubmitJob(options=options), ConflictError():
            job = state.find_job(options.job_id)
            return get_submitted_options(job) != options if job else options.model in active_models
        case api.DeleteDataset(), NotFoundError():
            return request.dataset not in state.datasets
        case api.PromoteVersion(), NotFoundError() | CollectedError():
            return state.find_version(request.source_model, request.selector) is None
        case api.DeleteModel() | api.ConfigureModel(), NotFoundError():
            return not state.list_versions(request.model)
        case api.DeleteModel() | api.PromoteVersion() | api.ConfigureModel(), ConflictError():
            return request.model in active_models
        case api.DrainNode(), NotFoundError():
            return request.node_id not in state.root.drained_nodes
    return False
