"""Retries of the migration of weights, in virtual time."""

import asyncio
import random
from types import SimpleNamespace

from dualgap.errors import MissingBlobError
from dualgap.membership.heartbeats import NodeIdentity
from dualgap.membership.liveness import Membership
from dualgap.migrations import weight_migration
from tests.simulation.loop import Scheduler


def test_version_with_lost_blobs_is_retried_rarely_until_a_server_joins(monkeypatch):
    version = SimpleNamespace(certified=True, manifest="lost", weights=None)
    root = SimpleNamespace(models={"model": SimpleNamespace(versions=[version])})
    term = SimpleNamespace(writer=SimpleNamespace(root=root), membership=Membership())
    failures = []

    async def store_weights(term, manifest):
        if not term.membership.members:
            failures.append(manifest)
            raise MissingBlobError(manifest)
        version.weights = "migrated"

    async def restore_server():
        migration = asyncio.create_task(weight_migration.migrate_weights(term))
        await asyncio.sleep(3000)
        assert 2 <= len(failures) <= 12
        term.membership.add_registered_node(NodeIdentity("restored", "server", "", "", ""))
        await asyncio.wait_for(migration, 3)
        assert version.weights == "migrated"

    monkeypatch.setattr(weight_migration, "_store_weights", store_weights)
    Scheduler(random.Random(0), 0.0).run_coroutine(restore_server())
