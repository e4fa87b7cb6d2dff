"""Checks committed rounds and certificates: promises 1, 2 and 4."""

import math
from collections import defaultdict
from dataclasses import dataclass

import msgspec
import numpy as np
from msgspec.structs import replace

from dualgap.checkpoints.duals import DualIndex
from dualgap.protocol.records import BlockList
from dualgap.solver.certificate.audit import RowAuditor, audit_shard, audit_totals
from dualgap.solver.certificate.bounds import Bounds
from dualgap.solver.controller import safeguard
from dualgap.solver.kernels.codecs import decode_integers
from dualgap.solver.kernels.threads import Threads
from dualgap.solver.local.block_table import BlockSelection, pack_rows
from dualgap.solver.shard.encoding import decode_shard_state
from dualgap.solver.shard.state import continue_shard_state, create_shard_state
from dualgap.solver.shard.updates import StatisticsSum
from dualgap.solver.steps import create_solver_state
from dualgap.storage.weights import WeightIndex, decode_weight_part
from dualgap.training.manifest import Manifest, Plan, create_weight_index, enumerate_blocks
from dualgap.training.messages import RunAttempt, RunTask, WorkerResult
from tests.simulation.datasets import (
    SELECTABLE_HOURS,
    RowChoice,
    compute_objective,
    compute_optimum,
    create_job_rows,
)
from tests.simulation.violations import require_property

# The rounding error of the checker's own float64 sums.
TOLERANCE = 1e-12
MIN_COLD_ROUND_COUNT = 200


@dataclass(frozen=True)
class AuditedModel:
    plan: Plan
    weights: np.ndarray
    intercept: float
    bounds: Bounds


def map_block_states(manifest):
    return {block_id: group.state for group in manifest.groups for block_id in group.block_ids}


def is_bound(reported, recomputed, must_be_equal):
    is_equal = math.isclose(reported, recomputed, abs_tol=TOLERANCE)
    return is_equal or (reported > recomputed and not must_be_equal)


def require_stall(manifest):
    """Require that the step after manifest exceeds FAILURE_TIMEOUT unless it makes progress."""
    state = manifest.solver.controller.safeguard
    require_property(
        state.step_count + 1 - state.gap_step > safeguard.FAILURE_TIMEOUT + state.gap_step,
        "progress",
        f"round {manifest.round} has not stalled: {state}",
    )


def is_restartable(job, manifest, plan):
    return plan.problem.is_warm and job.options.max_rounds - manifest.round >= MIN_COLD_ROUND_COUNT


class RoundChecker:
    """models holds the audited model of each manifest that a version has named."""

    def __init__(self, replicas):
        self.models = {}
        self._replicas = replicas
        self._reports = defaultdict(lambda: defaultdict(dict))  # by base, attempt id, task id
        self._blocks = {}
        self._dual_links = {}
        self._job_rows = defaultdict(lambda: (None, None))  # by job id and is_holdout

    def record_submission(self, job, datasets):
        """Derive the rows of a job on SELECTABLE_HOURS from its options, and not from its plan."""
        options = job.options
        for is_holdout, name in enumerate([options.datasets[0], options.validation_dataset]):
            partitions = datasets[name].partitions if name in datasets else ()
            identities = tuple(sorted(partition.identity for partition in partitions))
            if identities and identities[0] in SELECTABLE_HOURS:
                choice = RowChoice(
                    options.where.get("market", ()),
                    options.label_column is not None,
                    datasets[name].min_interval // 3600,
                    options.half_life is not None and not is_holdout,
                )
                self._job_rows[options.job_id, is_holdout] = identities, choice
            elif identities and is_holdout:
                self._job_rows[options.job_id, is_holdout] = identities, None

    def record_reply(self, address, request, reply):
        request = request.attempt if isinstance(request, RunTask) else request
        if (
            isinstance(request, RunAttempt)
            and isinstance(reply, WorkerResult)
            and not request.is_evaluation
        ):
            self._reports[request.base][request.attempt_id][request.task_id] = reply

    def check_round(self, base_digest, digest):
        """Require that the round consists of reports of one attempt on exactly its base."""
        base, manifest = (self._replicas.get_record(key, Manifest) for key in (base_digest, digest))
        require_property(
            (manifest.base, manifest.round, manifest.plan)
            == (base_digest, base.round + 1, base.plan),
            "update",
            f"round {manifest.round} does not extend the committed round {base.round}",
        )
        self._check_block_ids(manifest)
        attempts = [*self._reports[base_digest].values(), {}]  # A round may need no worker.
        require_property(
            any(self._is_result_of_reports(base, manifest, reports) for reports in attempts),
            "update",
            f"the duals of round {manifest.round} are not those of one attempt on its base",
        )

    def check_cold_restart(self, old_job, job):
        """Require a stalled warm start that keeps only its rows, problem, rounds and versions."""
        (base, base_plan), (manifest, plan) = map(self._read_head, (old_job, job))
        require_stall(base)
        require_property(
            is_restartable(job, base, base_plan),
            "progress",
            f"round {base.round} is cold or near max_rounds={job.options.max_rounds}, but restarts",
        )
        problem = replace(
            base_plan.problem, is_warm=False, keeps_sums=False, inherited_dual_factor=1.0
        )
        rows = base_plan.specification, base_plan.partitions, base_plan.weight_scales
        expected_manifest = Manifest(
            manifest.plan,
            base.round,
            manifest.groups,
            ((),) * problem.shard_count,
            create_solver_state(problem),
            has_verified_sums=True,
        )
        require_property(
            plan == Plan(base_plan.job_id, problem, *rows)
            and manifest == expected_manifest
            and not any(group.chain for group in manifest.groups)
            and job == replace(old_job, head=job.head, is_dual_bound_stale=True),
            "update",
            f"the restart after round {base.round} is not a cold start of the same job",
        )
        self._check_block_ids(manifest)

    def check_stalled_job(self, job):
        """Require that job has failed at an evaluated head, after a stall without a restart."""
        manifest, plan = self._read_head(job)
        require_stall(manifest)
        require_property(
            not is_restartable(job, manifest, plan),
            "progress",
            f"a warm start failed in round {manifest.round} instead of restarting cold",
        )
        version = job.recent_rounds[-1].version
        require_property(
            version.manifest == job.head and version.gap is not None,
            "gap",
            f"a stalled job ended at {version}",
        )

    def check_certified_job(self, job, version):
        """Require that version is the head, or the base of its pass, apart from a calibration."""
        head, _ = self._read_head(job)
        if version.next_manifest:
            require_property(version.next_manifest == job.head, "gap", f"{version} has other duals")
            head = self._replicas.get_record(head.base, Manifest)
        manifest = self._replicas.get_record(version.manifest, Manifest)
        step = replace(head.step, intercept_change=manifest.step.intercept_change)
        dense = replace(head.solver.dense, weights=manifest.solver.dense.weights)
        require_property(
            version.certified
            and manifest == replace(head, step=step, solver=replace(head.solver, dense=dense)),
            "gap",
            f"a certified job ended at {version}",
        )

    def check_candidate(self, old_job, job):
        """Require the holdout loss of a certified candidate, and that the best one is kept."""
        version, index = old_job.evaluated_version, old_job.candidate_index
        self.check_certified_job(old_job, version)
        self.check_version(version)
        model, (identities, choice) = self.models[version.manifest], self._job_rows[version.job, 1]
        objective = replace(model.plan.problem.objective, l1=0.0, l2=0.0)
        expected = compute_objective(identities, objective, model.weights, model.intercept, choice)
        losses = [candidate.holdout_loss for candidate in job.candidates[: index + 1]]
        require_property(
            job.candidate_index == index + 1 and math.isclose(losses[-1], expected, rel_tol=1e-9),
            "selection",
            f"candidate {index} has the holdout loss {expected}, but the job has {job.candidates}",
        )
        best = version if losses.index(min(losses)) == index else old_job.best_version
        kept = job.best_version if job.is_active else job.evaluated_version
        require_property(kept.manifest == best.manifest, "selection", f"{kept} is not the best")

    def check_version(self, version):
        if version.manifest not in self.models:
            self.models[version.manifest] = self._audit_manifest(version.manifest, version.weights)
        if version.next_manifest and version.next_manifest not in self.models:
            self.models[version.next_manifest] = self._audit_manifest(version.next_manifest)
        is_certified = version.gap is not None and version.gap <= version.target_gap
        require_property(version.certified == is_certified, "gap", f"wrong flag in {version}")
        if version.gap is not None:
            self._check_certificate(version)

    def _read_head(self, job):
        manifest = self._replicas.get_record(job.head, Manifest)
        return manifest, self._replicas.get_record(manifest.plan, Plan)

    def _check_block_ids(self, manifest):
        block_ids = sorted(block_id for group in manifest.groups for block_id in group.block_ids)
        require_property(
            block_ids == list(range(len(self._get_blocks(manifest)))),
            "update",
            f"round {manifest.round} has duals for blocks {block_ids}",
        )

    def _check_certificate(self, version):
        model, dual_model = self.models[version.manifest], self.models.get(version.dual_manifest)
        identities, choice = self._job_rows[model.plan.job_id, False]
        identities = identities or tuple(sorted(item.identity for item in model.plan.partitions))
        objective = model.plan.problem.objective
        value = compute_objective(identities, objective, model.weights, model.intercept, choice)
        optimum = compute_optimum(identities, objective, choice)
        tolerance = TOLERANCE * max(1.0, value)
        require_property(
            version.primal >= value - tolerance
            and version.dual <= optimum + tolerance
            and version.gap >= version.primal - version.dual,
            "gap",
            f"objective={value} and optimum={optimum} contradict {version}",
        )
        # A job bounds a calibrated model and the duals of next_manifest without evaluating them.
        is_calibrated = self._replicas.get_record(version.manifest, Manifest).step.intercept_change
        require_property(
            dual_model is not None
            and dual_model.plan == model.plan
            and is_bound(version.primal, model.bounds.primal, not is_calibrated)
            and is_bound(-version.dual, -dual_model.bounds.dual, not version.next_manifest),
            "gap",
            f"the audit does not reproduce the bounds of {version}",
        )

    def _is_result_of_reports(self, base, manifest, reports):
        remaining_states, expected_states = map_block_states(base), map_block_states(base)
        for task_id in manifest.included_workers:
            if (result := reports.get(task_id)) is None:
                return False
            for state, block_ids in result.starting_states:
                if any(remaining_states.pop(block_id, "used") != state for block_id in block_ids):
                    return False
            if group := result.staged_group:
                expected_states.update(dict.fromkeys(group.block_ids, group.state))
        block_ids = range(len(self._get_blocks(manifest)))  # The first model drops retired blocks.
        return map_block_states(manifest) == {key: expected_states[key] for key in block_ids}

    def _audit_manifest(self, digest, weights_digest=None):
        """Recompute the model from the rows that the client generated and the committed duals."""
        replicas = self._replicas
        manifest = replicas.get_record(digest, Manifest)
        plan = replicas.get_record(manifest.plan, Plan)
        index = create_weight_index(plan, manifest)
        problem, model = plan.problem, self._read_model(index)
        is_same = not weights_digest or replicas.get_record(weights_digest, WeightIndex) == index
        require_property(is_same, "model", f"round {manifest.round} serves other weights")
        base = replicas.get_record(manifest.base, Manifest)
        auditor = RowAuditor(problem, manifest.solver, *model, Threads())
        _, choice = self._job_rows[plan.job_id, False]
        rows = [create_job_rows(partition.identity, choice) for partition in plan.partitions]
        selections = [
            BlockSelection(index, (scale, scale), decay=decay)
            for index, (scale, decay) in enumerate(plan.list_weightings()[: len(rows)])
        ]
        bounds = np.cumsum([item.row_count for item in rows])
        duals = self._read_duals(manifest)
        require_property(len(duals) == bounds[-1], "model", f"{plan.job_id} has other rows")
        duals = np.split(duals, bounds[:-1])
        auditor.add_blocks(list(map(pack_rows, rows)), selections, duals)
        row_audit, updates = auditor.finish_audit()
        shard_audits = []
        for index, update in enumerate(updates):
            total = StatisticsSum()
            total.add_update(update, 1)
            shard = self._read_shard(problem, manifest, index)
            base_shard = self._read_base_shard(plan, base, index)
            shard_audits.append(audit_shard(shard, total, base_shard, base.solver, manifest.step))
        mismatches, bounds = audit_totals(
            problem, manifest.solver, [row_audit], shard_audits, base.solver, manifest.step
        )
        require_property(not mismatches, "model", f"round {manifest.round}: {mismatches}")
        return AuditedModel(plan, *model, bounds)

    def _read_shard(self, problem, manifest, index):
        parts = list(map(self._replicas.get_content, manifest.shards[index]))
        return decode_shard_state(problem, index, parts)

    def _read_base_shard(self, plan, base, index):
        """The first version derives from the starting weights, which `audit` cannot read."""
        if base.solver.is_model:
            return self._read_shard(plan.problem, base, index)
        while base.base:
            base = self._replicas.get_record(base.base, Manifest)
        if base.shards[index]:
            return continue_shard_state(plan.problem, self._read_shard(plan.problem, base, index))
        weights = np.zeros(0)
        if digest := plan.starting_weights:
            weights, _ = self._read_model(self._replicas.get_record(digest, WeightIndex))
        features = np.flatnonzero(weights)
        return create_shard_state(plan.problem, index, features, weights[features])

    def _read_model(self, index):
        weights = np.zeros(index.feature_count)
        parts = (decode_weight_part(self._replicas.get_content(part)) for part in index.parts)
        for features, values in (*parts, *index.extra_weights):
            weights[features] = values
        return weights, index.intercept

    def _get_blocks(self, manifest):
        """Until the first model, the blocks that a warm start subtracts follow the others."""
        key = manifest.plan, manifest.solver.is_model
        if key not in self._blocks:
            plan = self._replicas.get_record(manifest.plan, Plan)
            partitions = plan.partitions + (() if key[1] else plan.retired_partitions)
            lists = [self._replicas.get_record(item.block_list, BlockList) for item in partitions]
            self._blocks[key] = enumerate_blocks(partitions, lists)
        return self._blocks[key]

    def _read_duals(self, manifest):
        blocks, duals = self._get_blocks(manifest), {}
        for group in manifest.groups:
            links = [self._decode_link(link) for link in group.chain]
            for block_id in group.block_ids:
                total = None
                for link in links:
                    part, is_snapshot = link.get(blocks[block_id].key, (None, True))
                    total = part if is_snapshot else None if total is None else total + part
                is_complete = total is not None
                require_property(is_complete, "model", f"block {block_id} lacks committed duals")
                duals[block_id] = total
        return np.concatenate([duals[block.block_id] for block in blocks])

    def _decode_link(self, link):
        """Return the snapshot or the difference that link locates, by block key."""
        if link not in self._dual_links:
            content, values = self._replicas.get_content(link.blob), {}
            index = content[link.offset : link.offset + link.length]
            for chunk in msgspec.msgpack.decode(index, type=DualIndex).chunks:
                integers = decode_integers(content[chunk.offset : chunk.offset + chunk.length])
                parts = np.split(integers, np.cumsum(chunk.row_counts[:-1]))
                for key, part in zip(chunk.block_keys, parts, strict=True):
                    values[key] = part, chunk.is_snapshot
            self._dual_links[link] = values
        return self._dual_links[link]
