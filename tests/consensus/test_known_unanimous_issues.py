"""Outages of a cluster without replicas. Each simulation also runs without its trigger."""

import asyncio
import contextlib

import pytest

from dualgap.errors import UnavailableError
from dualgap.protocol import api
from tests.consensus.cluster_operator import Operator, make_disks_read_only
from tests.known_issues import KnownIssueError, mark_known_issue

KNOWN_TRIGGER = [False, pytest.param(True, marks=mark_known_issue("outages-without-replicas"))]


async def require_reply(operator, request):
    try:
        await operator.send_request(request, 30.0)
    except UnavailableError as error:
        raise KnownIssueError(str(error)) from error


@pytest.mark.parametrize("is_during_commit", KNOWN_TRIGGER)
def test_reads_continue_after_the_only_disk_has_become_read_only(is_during_commit):
    operator = Operator(1, 1)

    async def fail_disk():
        await operator.start_machines(operator.machines)
        await asyncio.sleep(60.0)  # The last GC watermark is committed.
        with contextlib.ExitStack() as stack:

            def make_read_only(value=None):
                stack.enter_context(make_disks_read_only(operator.servers[0]))

            if is_during_commit:
                operator.cluster.metadata.root_observers.append(make_read_only)
            else:
                make_read_only()
            with pytest.raises(UnavailableError):
                await operator.send_request(api.DrainNode("worker-0"), 10.0)
            await require_reply(operator, api.ListModels())

    operator.run_steps(fail_disk)


@pytest.mark.parametrize("is_simultaneous", KNOWN_TRIGGER)
def test_new_leader_commits_without_a_stopped_server(is_simultaneous):
    operator = Operator(1, 2)
    coordinators = operator.cluster.list_machines("coordinator")

    async def stop_machines():
        await operator.start_machines(operator.machines)
        if not is_simultaneous:
            await operator.stop_machines(operator.servers[1:])
            await operator.commit_drains(True, False)
        await operator.stop_machines(operator.servers[1:] + coordinators)
        await operator.start_machines(coordinators)
        await require_reply(operator, api.DrainNode("worker-0"))

    operator.run_steps(stop_machines)
