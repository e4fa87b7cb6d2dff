"""A shard's model in the form from which a server answers each ModelQuery."""

import threading
from typing import Literal, NamedTuple

import numpy as np
from msgspec.structs import replace

from dualgap.runtime.kernels import compile_kernel
from dualgap.solver.exchange.coded_rows import CodedRows
from dualgap.solver.exchange.scale_codes import subtract_scales, subtract_weights
from dualgap.solver.exchange.selections import (
    ModelKey,
    ModelQuery,
    ModelSelection,
    hash_weights,
    split_weights,
)
from dualgap.solver.exchange.set_cache import AnnouncedSet, ColumnIndex
from dualgap.solver.kernels.arrays import Buffer, Floats, Indices, Integers, Singles
from dualgap.solver.kernels.codecs import decode_indices
from dualgap.solver.local.numbering import find_feature_ranks
from dualgap.solver.method.model_payloads import ShardColumns
from dualgap.solver.shard.state import COLUMNS_PART, MODEL_PART, ShardState
from dualgap.solver.shard.transition import compute_plain_drifts
from dualgap.solver.shard.updates import DualSum, StatisticsSum, UpdateSum
from dualgap.storage.digests import compute_digest

# A worker that has missed one round, or skipped a job's last model, still gets only changes.
_ANCESTOR_COUNT = 2
# The changes from a known model, the whole values, only the weights, or the plain drifts.
_TableName = ModelKey | Literal["whole", "scan", "plain_drifts"]


class _Model(NamedTuple):
    key: ModelKey
    columns: ShardColumns
    column_index: ColumnIndex
    weights: Floats


class ModelSource:
    """base is that of the state from which a step derived state. Any thread may select values.

    The first query that needs a table creates it. Its last row is for positions without a column.
    """

    def __init__(self, state: ShardState, base: "ModelSource | None") -> None:
        parts = (compute_digest(state.parts[part]) for part in (MODEL_PART, COLUMNS_PART))
        key, self._state = (next(parts), next(parts)), state
        ancestors = [base._model, *base._ancestors.values()][:_ANCESTOR_COUNT] if base else []
        has_base_columns = bool(ancestors) and ancestors[0].key[1] == key[1]
        positions = state.columns.positions
        index = ancestors[0].column_index if has_base_columns else ColumnIndex(positions)
        self._model: _Model = _Model(key, state.columns, index, state.weights)
        self._ancestors: dict[object, _Model] = {item.key: item for item in ancestors}
        self._tables: dict[_TableName, CodedRows] = {}
        self._lock = threading.Lock()

    def count_work(self, query: ModelQuery, features: AnnouncedSet) -> int:
        """Return the number of features and columns that select_model has to process."""
        new_count = len(set(self._list_tables(query)) - self._tables.keys())
        return features.feature_count + new_count * len(self._model.weights)

    def select_model(self, query: ModelQuery, features: AnnouncedSet) -> ModelSelection:
        """features is the set that query names."""
        reply = ModelSelection(self._model.key, self._state.model.proximal, None)
        if not (names := self._list_tables(query)):
            return reply
        ranks = features.find_ranks(self._model.column_index)
        for name in names:
            table = self._get_table(name)
            if name == "plain_drifts":
                reply = replace(reply, plain_drifts=table.select_rows(ranks)[0])
            elif name == query.known:
                changes, hashes = table.select_rows(ranks)
                reply = replace(reply, changes=changes, checksum=compute_digest(hashes.data))
            elif reply.changes:
                added = decode_indices(query.features.added)
                added = find_feature_ranks(self._model.column_index.numbering, added)
                reply = replace(reply, values=table.select_rows(added)[0])
            else:
                reply = replace(reply, values=table.select_rows(ranks)[0])
        return reply

    def _list_tables(self, query: ModelQuery) -> list[_TableName]:
        names: list[_TableName] = ["scan" if query.features.is_temporary else "whole"]
        if query.known and (query.known == self._model.key or query.known in self._ancestors):
            names = [] if query.known == self._model.key else [query.known]
            names = [query.known, "whole"] if query.features.parent else names
        if query.needs_plain_drifts and self._state.model.proximal.local_momentum:
            names.append("plain_drifts")
        return names

    def add_update(
        self, total: UpdateSum, payload: Buffer, features: AnnouncedSet | None, sign: int = 1
    ) -> None:
        """total began with this state. features is the set of a ShardUpdate."""
        if isinstance(total, DualSum) and features:
            ranks = features.find_ranks(self._model.column_index)
            total.add_changes(payload, ranks, features.valued_indices, sign)
        elif isinstance(total, StatisticsSum) and not features:
            total.add_update(payload, sign)
        else:
            raise ValueError(f"the update is not for a {type(total).__name__}")

    def release_tables(self) -> None:
        """A later query creates its tables again."""
        self._tables = {}

    def _get_table(self, name: _TableName) -> CodedRows:
        if name not in (tables := self._tables):
            with self._lock:
                if name not in tables:
                    tags = np.zeros(len(self._model.weights) + 1, np.uint8)
                    if isinstance(name, tuple):
                        tags[:-1] = hash_weights(self._model.weights)
                    tables[name] = CodedRows(self._compute_fields(name), tags)
        return tables[name]

    def _compute_fields(self, name: _TableName) -> list[Integers]:
        if name == self._model.key:
            return []
        if name == "plain_drifts":
            return [_append_zero(compute_plain_drifts(self._state))]
        model, columns, known = self._state.model, self._model.columns, self._ancestors.get(name)
        if name == "scan":
            return list(map(_append_zero, split_weights(self._model.weights, model.weight_indices)))
        drifts = _append_zero(model.drift_indices)
        if known is None:
            ranks = np.zeros_like(columns.positions)
            scales = _list_scale_fields(columns.scales, columns.scales[:, :0], ranks)
            return [_append_zero(model.weight_indices), drifts, *scales]
        known_weights, scales = known.weights, []
        if known.key[1] != self._model.key[1]:
            ranks = find_feature_ranks(known.column_index.numbering, columns.positions)
            known_weights = _take_weights(known_weights, ranks)
            scales = _list_scale_fields(columns.scales, known.columns.scales, ranks)
        arrays = columns.scales, model.weight_indices, known_weights
        return [subtract_weights(model.proximal, *arrays), drifts, *scales]


class HostedState(NamedTuple):
    state: ShardState
    source: ModelSource


def host_state(state: ShardState, base: HostedState | None = None) -> HostedState:
    """base is the state from which a step derived state."""
    return HostedState(state, ModelSource(state, base.source if base else None))


def _append_zero(values: Integers) -> Integers:
    return np.append(values, 0)


def _list_scale_fields(scales: Singles, known: Singles, ranks: Indices) -> list[Integers]:
    bits = (np.require(item, None, ["C", "W"]).view(np.uint32) for item in (scales, known))
    squares, means = subtract_scales(next(bits), next(bits), ranks)
    return [squares, means] if means.any() else [squares]


@compile_kernel()
def _take_weights(weights: Floats, ranks: Indices) -> Floats:
    selected = np.empty(len(ranks))
    for index in range(len(ranks)):
        selected[index] = weights[ranks[index]] if ranks[index] < len(weights) else 0.0
    return selected
