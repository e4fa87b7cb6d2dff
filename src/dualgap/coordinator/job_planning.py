"""Plans a job, and stores the manifest that it starts from."""

from collections.abc import Mapping

from dualgap.concurrency import run_blocking
from dualgap.coordinator.term import Term
from dualgap.node.committed_state import RECORD_TIMEOUT, read_manifest
from dualgap.protocol.manifest import Manifest
from dualgap.protocol.planning import create_plan
from dualgap.protocol.records import Dataset, JobOptions, Version
from dualgap.solver.controller_state import ControllerState
from dualgap.storage.digests import Digest


async def write_initial_manifest(
    term: Term,
    options: JobOptions,
    datasets: Mapping[str, Dataset],
    source: Version | None,
    stamp: int,
) -> tuple[Digest, float]:
    """Return the manifest and the target gap. source is the version of a warm start."""
    blobs = term.blobs
    datasets = {name: datasets[name] for name in options.datasets}
    servers = term.membership.list_available_nodes("server").values()
    previous, previous_plan = None, None
    if source is not None:
        previous, previous_plan = await read_manifest(blobs, source.manifest)
    plan = await run_blocking(create_plan, options, datasets, servers, previous_plan)
    if plan.previous_problem is None:
        previous = previous_plan = None
    table = await term.read_block_table(plan)
    previous_table = await term.read_block_table(previous_plan or plan)
    manifest = Manifest(
        plan=await blobs.put_record(plan, stamp, RECORD_TIMEOUT),
        round=0,
        groups=table.inherit_groups(previous.groups if previous else (), previous_table),
        shards=previous.shards if previous else ((),) * plan.problem.shard_count,
        # The previous job's rho suits only its last steps.
        controller=ControllerState(),
    )
    return await blobs.put_record(manifest, stamp, RECORD_TIMEOUT), plan.problem.target_gap
