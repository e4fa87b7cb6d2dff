"""Tables with large columns, and audits of their tolerances."""

import numpy as np
from msgspec.structs import replace

from dualgap.solver.certificate.audit import RowAuditor, audit_shard, audit_totals
from dualgap.solver.kernels.threads import Threads
from dualgap.solver.local.block_table import BlockSelection
from dualgap.solver.shard.updates import StatisticsSum

TOLERANCE_MISMATCH = "the dense tolerances exceed those of the rows"


def generate_table(seed, row_count=60):
    """Return rows with nanosecond times, a binary column, labels, row weights and offsets."""
    generator = np.random.default_rng(seed)
    factors = generator.random((row_count, 3))
    starts = 1.7e18 + 10 ** generator.uniform(13, 17) * factors[:, 0]
    ends = starts + 10 ** generator.uniform(12, 16) * factors[:, 1]
    matrix = np.c_[starts, ends, factors[:, 2] < 0.3]
    offsets = generator.choice([0, 1e6]) * generator.normal(size=row_count)
    labels = 10 ** generator.uniform(-1, 1) * (
        factors.sum(axis=1) + generator.normal(size=row_count)
    )
    return matrix, labels + offsets, generator.uniform(0.1, 10, row_count), offsets


def audit_tolerances(job, base, tolerances):
    """Return the mismatches of the head of job, with its tolerances replaced."""
    state, (shard,), duals, step = job.head
    state = replace(state, dense=replace(state.dense, tolerances=tolerances.tobytes()))
    auditor = RowAuditor(job.problem, state, *job.get_model(), Threads(1))
    for key, block in job.packed_blocks.items():
        auditor.add_blocks([block], [BlockSelection(key)], [duals[key]])
    audit, (update,) = auditor.finish_audit()
    (total := StatisticsSum()).add_update(update, 1)
    shards = [audit_shard(shard, total, base.shards[0], base.state, step)]
    return audit_totals(job.problem, state, [audit], shards, base.state, step)[0]
