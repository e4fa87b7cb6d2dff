"""A shard's model in the form from which a server answers each ModelQuery."""

import threading
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from dualgap.runtime.kernels import compile_kernel
from dualgap.solver.exchange.narrow_integers import SelectableIntegers
from dualgap.solver.exchange.scale_codes import (
    compute_weights,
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
from dualgap.solver.kernels.arrays import Buffer, Bytes, Floats, Indices
from dualgap.solver.kernels.codecs import decode_indices
from dualgap.solver.kernels.threads import ONE_THREAD
from dualgap.solver.local.numbering import find_feature_ranks, list_features
from dualgap.solver.method.model_payloads import ShardColumns
from dualgap.solver.parameters import ProximalParameters
from dualgap.solver.shard.state import COLUMNS_PART, MODEL_PART, ShardState
from dualgap.solver.shard.transition import compute_plain_drifts
from dualgap.solver.shard.updates import DualSum, StatisticsSum, UpdateSum
from dualgap.storage.digests import compute_digest

# A worker that has missed one round, or skipped a job's last model, still gets only changes.
_ANCESTOR_COUNT = 2
_Arrays = tuple[SelectableIntegers | None, ...]


class _Columns:
    """The part of a source that lasts for a job."""

    def __init__(self, columns: ShardColumns) -> None:
        self.index = ColumnIndex(columns.positions)
        self.selectable_codes = SelectableIntegers(encode_scales(columns.scales))
        self.codes = self.selectable_codes.values.convert_large()


class _Model(NamedTuple):
    key: ModelKey
    proximal: ProximalParameters
    columns: _Columns
    weights: SelectableIntegers

    def compute_weights(self) -> Floats:
        indices = self.weights.values.convert_large()
        return compute_weights(self.proximal, self.columns.codes, indices)


class ModelSource:
    """base is that of the state from which a step derived state. Any thread may select values."""

    def __init__(self, state: ShardState, base: "ModelSource | None") -> None:
        parts = (compute_digest(state.parts[part]) for part in (MODEL_PART, COLUMNS_PART))
        key, model = (next(parts), next(parts)), state.model
        ancestors = [base._model, *base._ancestors.values()][:_ANCESTOR_COUNT] if base else []
        has_base_columns = bool(ancestors) and ancestors[0].key[1] == key[1]
        columns = ancestors[0].columns if has_base_columns else _Columns(state.columns)
        weights, self._drifts = map(SelectableIntegers, (model.weight_indices, model.drift_indices))
        self._model: _Model = _Model(key, model.proximal, columns, weights)
        self._ancestors: dict[object, _Model] = {item.key: item for item in ancestors}
        self._hashes = np.append(hash_weights(state.weights), np.uint8(0))
        self._changes: dict[object, _Arrays] = {}
        self._state, self._plain_drifts = state, list[SelectableIntegers]()
        self._lock = threading.Lock()
        self.columns = columns.index

    def count_work(self, query: ModelQuery, features: AnnouncedSet) -> int:
        """Return the number of features and columns that select_model has to process."""
        is_first = query.known in self._ancestors and query.known not in self._changes
        is_first |= query.needs_plain_drifts and not self._plain_drifts
        return features.feature_count + is_first * self.columns.numbering.feature_count

    def select_model(self, query: ModelQuery, features: AnnouncedSet) -> ModelSelection:
        """features is the set that query names."""
        selection = self._select_arrays(query, features)
        if not (query.needs_plain_drifts and selection.proximal.local_momentum):
            return selection
        with self._lock:
            if not self._plain_drifts:
                self._plain_drifts.append(SelectableIntegers(compute_plain_drifts(self._state)))
        drifts = self._plain_drifts[0].select_values(features.find_ranks(self.columns))
        return replace(selection, plain_drifts=drifts.encode_values())

    def _select_arrays(self, query: ModelQuery, features: AnnouncedSet) -> ModelSelection:
        (key, proximal, columns, weights), drifts = self._model, self._drifts
        is_known, codes, additions = query.known == key, columns.selectable_codes, None
        if is_known and not query.features.parent:
            return ModelSelection(key, proximal, None)
        ranks = features.find_ranks(self.columns)
        if not (is_known or query.known in self._ancestors):
            arrays = weights, None if query.features.is_temporary else drifts, codes
            return ModelSelection(key, proximal, _select_values(arrays, ranks))
        if query.features.parent:
            added = find_feature_ranks(self.columns.numbering, decode_indices(query.features.added))
            additions = _select_values((weights, drifts if is_known else None, codes), added)
        changes = _select_values(() if is_known else self._get_changes(query.known), ranks)
        checksum = compute_digest(_gather_hashes(self._hashes, ranks).data)
        return ModelSelection(key, proximal, additions, changes, checksum)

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

    def _get_changes(self, key: object) -> _Arrays:
        with self._lock:
            if key not in self._changes:
                self._changes[key] = self._compute_changes(self._ancestors[key])
            return self._changes[key]

    def _compute_changes(self, known: _Model) -> _Arrays:
        _, proximal, columns, weights = self._model
        known_weights, code_changes = known.compute_weights(), None
        if known.columns is not columns:
            positions = list_features(columns.index.numbering, ONE_THREAD)
            ranks = find_feature_ranks(known.columns.index.numbering, positions)
            known_weights = np.append(known_weights, 0.0).take(ranks)
            known_codes = known.columns.selectable_codes.select_values(ranks).widen_values()
            code_changes = subtract_codes(columns.codes.widen_values(), known_codes)
        table = create_constants(proximal, columns.codes)
        indices = weights.values.widen_values()
        indices -= find_grid_indices(table, columns.codes.small, known_weights)
        scales = None if code_changes is None else SelectableIntegers(code_changes)
        return SelectableIntegers(indices), self._drifts, scales


class HostedState(NamedTuple):
    state: ShardState
    source: ModelSource


def host_state(state: ShardState, base: HostedState | None = None) -> HostedState:
    """base is the state from which a step derived state."""
    return HostedState(state, ModelSource(state, base.source if base else None))


def _select_values(arrays: _Arrays, ranks: Indices) -> SelectedValues:
    payloads = (item.select_values(ranks).encode_values() if item else b"" for item in arrays)
    return SelectedValues(*payloads)


@compile_kernel()
def _gather_hashes(hashes: Bytes, ranks: Indices) -> Bytes:
    selected = np.empty(len(ranks), np.uint8)
    for index in range(len(ranks)):
        selected[index] = hashes[ranks[index]]
    return selected
