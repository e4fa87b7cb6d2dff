"""Random sparse problems with selectable traits, and jobs on them."""

from dataclasses import dataclass
from dataclasses import replace as replace_fields

import numpy as np
from scipy import sparse

from benchmarks.in_process import InProcessJob
from dualgap.model.objective import resolve_objective
from dualgap.rows.matrices import create_rows
from dualgap.rows.sparse_rows import concatenate_rows, slice_rows
from dualgap.rows.summary import merge_summaries, summarize_rows
from dualgap.solver.certificate.audit import RowAuditor, audit_shard, audit_totals
from dualgap.solver.kernels.threads import Threads
from dualgap.solver.local.block_table import BlockSelection
from dualgap.solver.problem import create_problem
from dualgap.solver.shard.updates import StatisticsSum
from dualgap.solver.steps import get_dense_model, plan_step

TRAITS = (
    "weights",
    "extreme_weights",
    "rates",
    "base_margins",
    "sampling",
    "timestamps",
    "counters",
    "sentinels",
    "large_values",
    "tiny_values",
    "collinear",
    "empty_rows",
    "high_indices",
    "distant_labels",
    "rare_class",
)
BLOCK_COUNT = 12


@dataclass
class Data:
    """blocks are stored rows. weight_scales multiplies their negative and positive weights."""

    blocks: dict
    feature_count: int
    weight_scales: dict

    def select_blocks(self, keys):
        return replace_fields(self, blocks={key: self.blocks[key] for key in keys})

    def get_scaled_rows(self, key):
        """Return the rows as the objective sees them. Scales exist only for labels in [0, 1]."""
        rows, (negative, positive) = self.blocks[key], self.weight_scales[key]
        if negative == positive:
            return replace_fields(rows, weights=positive * rows.weights)
        factors = rows.labels * positive + (1.0 - rows.labels) * negative
        labels = rows.labels * positive / factors
        return replace_fields(rows, labels=labels, weights=factors * rows.weights)

    def get_all_rows(self):
        return concatenate_rows([self.get_scaled_rows(key) for key in self.blocks])


def create_data(loss, traits=(), row_count=600, column_count=30, seed=0):
    random = np.random.default_rng(seed)
    # Column frequencies follow Zipf's law, and a third of the entries have a value.
    rows = np.arange(row_count).repeat(5)
    columns = (column_count ** random.random(len(rows))).astype(int) - 1
    values = np.where(random.random(len(rows)) < 0.3, random.normal(size=len(rows)), 1.0)
    matrix = sparse.csr_array((values, (rows, columns)), (row_count, column_count))
    margins = matrix @ random.normal(0, 0.7, column_count)
    if "large_values" in traits:
        factors = (10.0 ** random.uniform(-3, 9, column_count))[matrix.indices]
        matrix.data *= np.where(matrix.data == 1, 1, factors)
    signal, timestamps = random.normal(size=row_count), 1.7e9 + random.integers(0, 10**6, row_count)
    extra_columns = {
        "timestamps": [timestamps, timestamps + np.rint(np.exp(3 + signal))],
        "counters": [np.floor(np.exp(2 + 3 * signal)), np.floor(random.pareto(0.4, row_count))],
        "sentinels": [np.where(random.random(row_count) < 0.01, -99_999_999.0, signal)],
        "tiny_values": [1e-12 * signal],
        "collinear": [np.ones(row_count), signal + 5, 2 * signal + 10],
    }
    for trait in (trait for trait in extra_columns if trait in traits):
        matrix = sparse.hstack([matrix, np.transpose(extra_columns[trait])], format="csr")
        margins += 0.5 * signal
    if "empty_rows" in traits:
        matrix = sparse.csr_array(matrix.multiply(random.random((row_count, 1)) < 0.6))
    if "high_indices" in traits:
        indices = 2**30 - 1 - 7919 * (matrix.shape[1] - 1 - matrix.indices)
        matrix = sparse.csr_array((matrix.data, indices, matrix.indptr), (row_count, 2**30))

    weights, base_margins = np.ones(row_count), None
    if "weights" in traits:
        weights *= random.uniform(0.1, 10, row_count)
    if "extreme_weights" in traits:
        weights *= 10.0 ** random.uniform(-20, 3, row_count)
    if "base_margins" in traits:
        margins += (base_margins := random.normal(1, 2, row_count))
    has_scales = "sampling" in traits and loss != "squared"
    if loss == "squared":
        labels = margins + random.normal(size=row_count) + 1e9 * ("distant_labels" in traits)
    else:
        trials = random.integers(1, 20 if "rates" in traits else 2, row_count)
        margins -= margins.mean() + 6 * ("rare_class" in traits)
        labels = random.binomial(trials, (1 + np.tanh(margins / 2)) / 2) / trials
        labels[0::5][:BLOCK_COUNT], labels[-2:] = 0.0, (0.0, 1.0)
        labels[row_count // 2] = 1.0
        weights *= trials
        if "distant_labels" in traits and "rates" not in traits and not has_scales:
            labels = 1000 * labels - 3
    all_rows = replace_fields(create_rows(matrix, labels, weights), base_margins=base_margins)
    offsets = np.linspace(0, row_count, min(row_count, BLOCK_COUNT) + 1).astype(int)
    blocks = {key: slice_rows(all_rows, *offsets[key : key + 2]) for key in range(len(offsets) - 1)}
    scales = [(1.0, 1.0), (1 / 0.03, 1.0), (0.7, 0.7)] if has_scales else [(1.0, 1.0)]
    return Data(blocks, matrix.shape[1], {key: scales[key % len(scales)] for key in blocks})


class Job(InProcessJob):
    """data has exactly the job's rows. Penalties are multiplied by the sum of the weights."""

    def __init__(
        self,
        data,
        loss,
        l1=0.0,
        l2=1.0,
        has_intercept=True,
        gap=1e-7,
        worker_count=3,
        thread_count=1,
        shard_count=2,
        method="anchored",
        previous=None,
    ):
        self.data = data
        summary = merge_summaries(summarize_rows(data.get_scaled_rows(key)) for key in data.blocks)
        objective = resolve_objective(loss, f"{l1}/n", f"{l2}/n", has_intercept, summary.weight_sum)
        problem = create_problem(
            objective,
            method,
            gap,
            summary,
            data.feature_count,
            shard_count,
            previous and previous.problem,
        )
        assignment = [list(data.blocks)[worker::worker_count] for worker in range(worker_count)]
        super().__init__(problem, data.blocks, assignment, previous, thread_count)
        if previous and previous.problem.dense_features == problem.dense_features:
            # As in a cluster, workers keep their rows and records from the previous job.
            self.solvers[: len(previous.solvers)] = previous.solvers
            self.assign_blocks(self.assignment)

    def create_input(self, worker, parameters):
        step, scales = super().create_input(worker, parameters), self.data.weight_scales
        selection = [item._replace(weight_scales=scales[item.key]) for item in step.selection]
        return step._replace(selection=selection)

    def audit_head(self, base):
        """Return the mismatches and the bounds. base is the version before the head."""
        problem, head = self.problem, self.head
        auditor = RowAuditor(problem, head.state, *self.get_model(), Threads(2))
        for key in self.data.blocks:
            selection = [BlockSelection(key, self.data.weight_scales[key])]
            auditor.add_blocks([self.packed_blocks[key]], selection, [head.duals[key]])
        audit, updates = auditor.finish_audit()
        shards = []
        for shard, base_shard, update in zip(head.shards, base.shards, updates, strict=True):
            (total := StatisticsSum()).add_update(update, 1)
            shards.append(audit_shard(shard, total, base_shard, base.state, head.step))
        return audit_totals(problem, head.state, [audit], shards, base.state, head.step)

    def get_sparse_model(self, version):
        """Return the weights by feature, and the intercept."""
        intercept, pairs = get_dense_model(self.problem, version.state)
        weights = dict(pairs)
        for shard in version.shards:
            features = self.problem.layout.find_features(shard.index, shard.columns.positions)
            weights.update(zip(features.tolist(), shard.weights, strict=True))
        return weights, intercept

    def run_faulty_round(self, random):
        """Run a round in which workers may be absent or slow, after blocks may have moved."""
        worker_count = len(self.assignment)
        if random.random() < 0.3:
            keys = random.permutation(list(self.blocks)).tolist()
            self.assign_blocks([keys[worker::worker_count] for worker in range(worker_count)])
        absent, slow = ({*np.flatnonzero(random.random(worker_count) < 0.15)} for _ in range(2))
        # The leader commits no round without a report.
        has_report = any(
            self.create_input(worker, plan_step(self.problem, self.head.state)).selection
            for worker in range(worker_count)
            if worker not in absent
        )
        return self.run_round(absent if has_report else (), slow)
