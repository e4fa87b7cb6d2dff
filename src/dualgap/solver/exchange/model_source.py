"""A shard's model in the form from which a server answers each ModelQuery."""

from typing import NamedTuple

import numpy as np

from dualgap.runtime.kernels import compile_kernel
from dualgap.solver.exchange.narrow_integers import SelectableIntegers
from dualgap.solver.exchange.scale_codes import (
    create_constants,
    encode_scales,
    find_grid_indices,
    subtract_codes,
)
from dualgap.solver.exchange.selections import (
    ModelKey,
    ModelQuery,
    ModelSelection,
    SelectedValues,
    hash_weights,
)
from dualgap.solver.exchange.set_cache import AnnouncedSet, ColumnIndex
from dualgap.solver.kernels.arrays import Buffer, Bytes, Indices
from dualgap.solver.kernels.codecs import decode_indices
from dualgap.solver.local.numbering import find_feature_ranks
from dualgap.solver.method.model_payloads import ShardColumns
from dualgap.solver.shard.state import COLUMNS_PART, MODEL_PART, ShardState
from dualgap.solver.shard.updates import DualSum, StatisticsSum, UpdateSum
from dualgap.storage.digests import compute_digest

_Arrays = tuple[SelectableIntegers | None, ...]


class _Columns:
    """The part of a source that lasts for a job."""

    def __init__(self, columns: ShardColumns) -> None:
        self.index = ColumnIndex(columns.positions)
        self.selectable_codes = SelectableIntegers(encode_scales(columns.scales))
        self.codes = self.selectable_codes.values


class ModelSource:
    """A worker that has the model of base gets only the changes. Any thread may select values."""

    def __init__(self, state: ShardState, base: "HostedState | None") -> None:
        parts = (compute_digest(state.parts[part]) for part in (MODEL_PART, COLUMNS_PART))
        self.key: ModelKey = next(parts), next(parts)
        model, self._base_key = (
            state.model,
            base.source.key if base else None,
        )
        has_base_columns = base is not None and base.source.key[1] == self.key[1]
        columns = base.source._columns if base and has_base_columns else _Columns(state.columns)
        self._columns: _Columns = columns
        self._proximal, self.columns = model.proximal, columns.index
        weights, drifts = map(SelectableIntegers, (model.weight_indices, model.drift_indices))
        self._values: _Arrays = weights, drifts, columns.selectable_codes
        self._hashes = np.append(hash_weights(state.weights), np.uint8(0))
        if base:
            known_weights, code_changes = base.state.weights, None
            if not has_base_columns:
                ranks = find_feature_ranks(base.source.columns.numbering, state.columns.positions)
                known_weights = np.append(known_weights, 0.0).take(ranks)
                known_codes = np.append(base.source._columns.codes.widen_values(), 0).take(ranks)
                codes = columns.codes.widen_values()
                code_changes = SelectableIntegers(subtract_codes(codes, known_codes))
            table = create_constants(model.proximal, columns.codes)
            indices = find_grid_indices(table, columns.codes.small, known_weights)
            changes = SelectableIntegers(np.subtract(model.weight_indices, indices, out=indices))
            self._changes: _Arrays = changes, drifts, code_changes

    def select_model(self, query: ModelQuery, features: AnnouncedSet) -> ModelSelection:
        """features is the set that query names."""
        ranks, (weights, drifts, codes) = features.find_ranks(self.columns), self._values
        if query.known is None or query.known not in (self.key, self._base_key):
            arrays = weights, None if query.features.is_temporary else drifts, codes
            return ModelSelection(self.key, self._proximal, _select_values(arrays, ranks))
        is_known, additions = query.known == self.key, None
        if is_known and not query.features.parent:
            return ModelSelection(self.key, self._proximal, None)
        if query.features.parent:
            added = find_feature_ranks(self.columns.numbering, decode_indices(query.features.added))
            additions = _select_values((weights, drifts if is_known else None, codes), added)
        changes = SelectedValues() if is_known else _select_values(self._changes, ranks)
        checksum = compute_digest(_gather_hashes(self._hashes, ranks).data)
        return ModelSelection(self.key, self._proximal, additions, changes, checksum)

    def add_update(
        self, total: UpdateSum, payload: Buffer, features: AnnouncedSet | None, sign: int = 1
    ) -> None:
        """total began with this state. features is the set of a ShardUpdate."""
        if isinstance(total, DualSum) and features:
            ranks = features.find_ranks(self.columns)
            total.add_changes(payload, ranks, features.valued_indices, sign)
        elif isinstance(total, StatisticsSum) and not features:
            total.add_update(payload, sign)
        else:
            raise ValueError(f"the update is not for a {type(total).__name__}")


class HostedState(NamedTuple):
    state: ShardState
    source: ModelSource


def host_state(state: ShardState, base: HostedState | None = None) -> HostedState:
    """base is the state from which a step derived state."""
    return HostedState(state, ModelSource(state, base))


def _select_values(arrays: _Arrays, ranks: Indices) -> SelectedValues:
    payloads = (item.select_values(ranks).encode_values() if item else b"" for item in arrays)
    return SelectedValues(*payloads)


@compile_kernel()
def _gather_hashes(hashes: Bytes, ranks: Indices) -> Bytes:
    selected = np.empty(len(ranks), np.uint8)
    for index in range(len(ranks)):
        selected[index] = hashes[ranks[index]]
    return selected
