"""Checks committed rounds and certificates: promises 1, 2 and 4."""

import math
from collections import defaultdict
from dataclasses import dataclass

import msgspec
import numpy as np

from dualgap.node.duals import DualIndex, split_duals
from dualgap.protocol.manifest import Manifest, Plan, enumerate_blocks
from dualgap.protocol.messages import Ready, RunAttempt
from dualgap.protocol.records import BlockList
from dualgap.solver.audit import Auditor, verify_step
from dualgap.solver.certificate import Bounds
from dualgap.solver.codecs import decode_integers
from dualgap.solver.shard import assemble_weights, decode_shard_state
from tests.simulation.datasets import compute_objective, compute_optimum, create_original_rows
from tests.simulation.violations import require_property

# The rounding error of the checker's own float64 sums.
TOLERANCE = 1e-12


@dataclass(frozen=True)
class AuditedModel:
    plan: Plan
    shards: list
    weights: np.ndarray
    intercept: float
    bounds: Bounds


def map_block_states(manifest):
    return {block_id: group.state for group in manifest.groups for block_id in group.block_ids}


class RoundChecker:
    """models holds the audited model of each manifest that a version has named."""

    def __init__(self, replicas):
        self.models = {}
        self._replicas = replicas
        self._reports = defaultdict(lambda: defaultdict(dict))  # by base, attempt id, worker id
        self._blocks = {}
        self._dual_links = {}

    def record_reply(self, address, request, reply):
        if (
            isinstance(request, RunAttempt)
            and isinstance(reply, Ready)
            and not request.is_evaluation
        ):
            worker_id = address[address.index("worker") :]  # A duplicate's address has a prefix.
            self._reports[request.base][request.attempt_id][worker_id] = reply

    def check_round(self, base_digest, digest):
        """Require that the round consists of reports of one attempt on exactly its base."""
        base, manifest = (self._replicas.get_record(key, Manifest) for key in (base_digest, digest))
        require_property(
            (manifest.base, manifest.round, manifest.plan)
            == (base_digest, base.round + 1, base.plan),
            "update",
            f"round {manifest.round} does not extend the committed round {base.round}",
        )
        block_ids = sorted(block_id for group in manifest.groups for block_id in group.block_ids)
        require_property(
            block_ids == list(range(len(self._get_blocks(manifest.plan)))),
            "update",
            f"round {manifest.round} has duals for blocks {block_ids}",
        )
        attempts = self._reports[base_digest].values()
        require_property(
            any(self._is_result_of_reports(base, manifest, reports) for reports in attempts),
            "update",
            f"the duals of round {manifest.round} are not those of one attempt on its base",
        )

    def check_version(self, version):
        if version.manifest not in self.models:
            self.models[version.manifest] = self._audit_manifest(version.manifest)
        is_certified = version.gap is not None and version.gap <= version.target_gap
        require_property(version.certified == is_certified, "gap", f"wrong flag in {version}")
        if version.gap is not None:
            self._check_certificate(version)

    def _check_certificate(self, version):
        model, dual_model = self.models[version.manifest], self.models.get(version.dual_manifest)
        identities = tuple(sorted(partition.identity for partition in model.plan.partitions))
        objective = model.plan.problem.objective
        value = compute_objective(identities, objective, model.weights, model.intercept)
        optimum = compute_optimum(identities, objective)
        tolerance = TOLERANCE * max(1.0, value)
        require_property(
            version.primal >= value - tolerance
            and version.dual <= optimum + tolerance
            and version.gap >= version.primal - version.dual,
            "gap",
            f"objective={value} and optimum={optimum} contradict {version}",
        )
        require_property(
            dual_model is not None
            and dual_model.plan == model.plan
            and math.isclose(version.primal, model.bounds.primal, abs_tol=TOLERANCE)
            and math.isclose(version.dual, dual_model.bounds.dual, abs_tol=TOLERANCE),
            "gap",
            f"the audit does not reproduce the bounds of {version}",
        )

    def _is_result_of_reports(self, base, manifest, reports):
        remaining_states, expected_states = map_block_states(base), map_block_states(base)
        for worker_id in manifest.included_workers:
            if (ready := reports.get(worker_id)) is None:
                return False
            for state, block_ids in ready.starting_states:
                if any(remaining_states.pop(block_id, "used") != state for block_id in block_ids):
                    return False
            if group := ready.staged_group:
                expected_states.update(dict.fromkeys(group.block_ids, group.state))
        return map_block_states(manifest) == expected_states

    def _audit_manifest(self, digest):
        """Recompute the model from the rows that the client generated and the committed duals."""
        replicas = self._replicas
        manifest = replicas.get_record(digest, Manifest)
        plan = replicas.get_record(manifest.plan, Plan)
        shards = [
            decode_shard_state(plan.problem, index, list(map(replicas.get_content, parts)))
            for index, parts in enumerate(manifest.shards)
        ]
        auditor = Auditor(plan.problem, manifest.controller, shards)
        rows = create_original_rows(tuple(partition.identity for partition in plan.partitions))
        auditor.add_block(rows, self._read_duals(manifest))
        result = auditor.finish_audit()
        require_property(
            not result.mismatches, "model", f"round {manifest.round}: {result.mismatches}"
        )
        if base := self.models.get(manifest.base):
            pairs = zip(base.shards, shards, strict=True)
            require_property(
                all(verify_step(previous, shard, manifest.step) for previous, shard in pairs),
                "model",
                f"the anchor of round {manifest.round} does not follow from its base",
            )
        model = assemble_weights(plan.problem, [shard.get_weights() for shard in shards])
        return AuditedModel(plan, shards, *model, result.bounds)

    def _get_blocks(self, plan_digest):
        if plan_digest not in self._blocks:
            partitions = self._replicas.get_record(plan_digest, Plan).partitions
            lists = [self._replicas.get_record(item.block_list, BlockList) for item in partitions]
            self._blocks[plan_digest] = enumerate_blocks(partitions, lists)
        return self._blocks[plan_digest]

    def _read_duals(self, manifest):
        blocks, duals = self._get_blocks(manifest.plan), {}
        for group in manifest.groups:
            links = [self._decode_link(link) for link in group.chain]
            for block_id in group.block_ids:
                parts = [link.get(blocks[block_id].key) for link in links]
                is_complete = parts and all(part is not None for part in parts)
                require_property(is_complete, "model", f"block {block_id} lacks committed duals")
                duals[block_id] = sum(parts[1:], parts[0])
        return np.concatenate([duals[block.block_id] for block in blocks])

    def _decode_link(self, link):
        """Return the snapshot or the difference that link locates, by block key."""
        if link not in self._dual_links:
            content, values = self._replicas.get_content(link.blob), {}
            index = content[link.offset : link.offset + link.length]
            for chunk in msgspec.msgpack.decode(index, type=DualIndex).chunks:
                integers = decode_integers(content[chunk.offset : chunk.offset + chunk.length])
                parts = split_duals(integers, chunk.row_counts)
                values.update(zip(chunk.block_keys, parts, strict=True))
            self._dual_links[link] = values
        return self._dual_links[link]
