"""A worker gets exactly the shard's model for its features, whatever it knew before."""

import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace

from dualgap.errors import UnknownFeatureSetError
from dualgap.model.shard_layout import ShardLayout
from dualgap.solver.exchange.coded_rows import CodedRows
from dualgap.solver.exchange.direct import DirectExchange
from dualgap.solver.exchange.feature_sets import (
    Announcement,
    compare_sets,
    create_feature_set,
    decode_positions,
)
from dualgap.solver.exchange.model_source import host_state
from dualgap.solver.exchange.narrow_integers import narrow_integers
from dualgap.solver.exchange.scale_codes import (
    SHORT_CODE_COUNT,
    add_scale_changes,
    create_constants,
    subtract_scales,
)
from dualgap.solver.exchange.selections import ChecksumError, ModelPull
from dualgap.solver.exchange.set_cache import AnnouncedSet, FeatureSetCache, create_numbering
from dualgap.solver.exchange.updates import encode_changes
from dualgap.solver.local.shard_features import divide_numbering
from dualgap.solver.method.columns import compute_column
from dualgap.solver.parameters import ProximalParameters
from tests.solver.random_jobs import Job, create_data

COLUMN_COUNT = 3000
NO_INDICES = np.zeros(0, np.uint32)


def draw_positions(generator, density, limit=COLUMN_COUNT):
    return np.flatnonzero(generator.random(limit) < density).astype(np.uint32)


def create_set(positions):
    return create_feature_set(np.array(positions, np.uint32), NO_INDICES)


@pytest.fixture(scope="module", params=[0.0, 1.0], ids=["l2", "elastic_net"])
def shards(request):
    """Return consecutive states of one shard: a job, and a warm start on a moved window."""
    data = create_data("logistic", ["weights"], row_count=2400, column_count=COLUMN_COUNT)
    job, hosted = None, []
    for keys in (range(9), range(2, 12)):
        job = Job(data.select_blocks(keys), "logistic", request.param, shard_count=1, previous=job)
        for _ in range(3):
            job.run_round()
            hosted.append(host_state(job.head.shards[0], hosted[-1] if hosted else None))
    first, last = (set(hosted[index].state.columns.positions) for index in (0, -1))
    assert first - last and last - first
    return hosted


def encode_scales(scales):
    bits = np.ascontiguousarray(scales).view(np.uint32)
    changes = np.array(subtract_scales(bits, bits[:, :0].copy(), np.zeros_like(bits[0])))
    codes = np.zeros(changes.shape[1], np.int64)
    add_scale_changes(codes, changes)
    return codes[:-1]


def assert_selection(model, shard, positions):
    def select_values(values):
        expanded = np.zeros(COLUMN_COUNT, values.dtype)
        expanded[shard.state.columns.positions] = values
        return expanded[positions].tolist()

    assert model.compute_weights().tolist() == select_values(shard.state.weights)
    codes = encode_scales(shard.state.columns.scales)
    assert model.scales.widen_values().tolist() == select_values(codes)
    drifts = shard.state.model.drift_indices
    assert model.drifts.widen_values().tolist() == select_values(drifts)


@pytest.mark.parametrize("seed", range(12))
def test_pulls_are_exact_when_sets_change_and_rounds_are_missed_or_repeated(shards, seed):
    generator, exchange = np.random.default_rng(seed), DirectExchange()
    positions = draw_positions(generator, 0.5)
    for shard in shards:
        for _ in range(generator.choice([0, 1, 1, 1, 2])):
            toggled = draw_positions(generator, generator.choice([0, 0, 0.001, 0.05, 0.9]))
            positions = np.setxor1d(positions, toggled)
            assert_selection(exchange.pull_model(shard, create_set(positions)), shard, positions)


def test_temporary_set_gets_exact_weights_in_fewer_bytes(shards):
    positions = draw_positions(np.random.default_rng(0), 0.5)
    for shard in shards:
        features, expected = create_set(positions), np.zeros(COLUMN_COUNT)
        expected[shard.state.columns.positions] = shard.state.weights
        model = DirectExchange().pull_model(shard, features, is_temporary=True)
        assert model.compute_weights().tobytes() == expected[positions].tobytes()
        whole = pull_model(shard, features, None)[1]
        assert model.coded_weights.count_bytes() < 0.7 * whole.count_bytes()


def pull_model(shard, features, known):
    pull = ModelPull(features, known)
    return pull, shard.source.select_model(pull.query, AnnouncedSet(features.announce_positions()))


def test_worker_with_the_base_gets_no_scales_and_sends_no_set(shards):
    features = create_set(shards[1].state.columns.positions)
    pull, whole = pull_model(shards[1], features, None)
    pull, changes = pull_model(shards[2], features, known := pull.decode_reply(whole))
    assert pull.query.features.count_bytes() == 0
    assert (
        changes.values is None and len(changes.changes.decode_fields(features.feature_count)) == 2
    )
    assert pull_model(shards[1], features, known)[1].count_bytes() == 0


def test_worker_that_skipped_the_last_model_of_a_job_gets_changes(shards):
    features = create_set(shards[1].state.columns.positions)
    pull, whole = pull_model(shards[1], features, None)
    known = pull.decode_reply(whole)
    has_changes = [bool(pull_model(shard, features, known)[1].changes) for shard in shards[2:]]
    assert has_changes == [True, True, False, False]


def test_added_features_cost_only_their_own_bytes(shards):
    positions = shards[2].state.columns.positions
    pull, whole = pull_model(shards[2], create_set(positions[10:]), None)
    pull, added = pull_model(shards[2], create_set(positions), pull.decode_reply(whole))
    assert 0 < added.count_bytes() < whole.count_bytes() / 10


def test_changes_to_other_weights_are_refused(shards):
    features = create_set(shards[1].state.columns.positions)
    pull, whole = pull_model(shards[1], features, None)
    known = pull.decode_reply(whole)
    known = dataclasses.replace(known, weights=narrow_integers(known.weights.widen_values() + 99))
    pull, changes = pull_model(shards[2], features, known)
    with pytest.raises(ChecksumError):
        pull.decode_reply(changes)


def test_update_of_a_feature_without_a_column_is_refused(shards):
    shard, no_limbs = shards[1], [np.zeros(0, np.int64)] * 2
    positions = [shard.state.columns.positions[0], COLUMN_COUNT]
    features = AnnouncedSet(create_set(positions).announce_positions())
    total = shard.state.create_update_sum()
    expected = total.binary[0] + 7
    shard.source.add_update(total, encode_changes(np.array([7, 0]), no_limbs), features)
    assert total.binary[0] == expected
    for changes, message in ([0, 1], "no column"), ([1], "differ in length"):
        with pytest.raises(ValueError, match=message):
            shard.source.add_update(total, encode_changes(np.array(changes), no_limbs), features)


@pytest.mark.parametrize("old_density", [0, 0.05, 0.5, 1])
@pytest.mark.parametrize("new_density", [0, 0.05, 0.5, 1])
def test_change_of_a_set_gives_its_positions_and_moves_its_values(old_density, new_density):
    generator = np.random.default_rng(0)
    old, new = (draw_positions(generator, density, 200) for density in (old_density, new_density))
    change, announcement = compare_sets(create_set(old), create_set(new))
    assert decode_positions(announcement, old).tolist() == new.tolist()
    assert change.move_values(old + 0.5).tolist() == ((new + 0.5) * np.isin(new, old)).tolist()


def test_set_with_another_digest_is_refused():
    announcement = create_set([1, 2]).announce_positions()
    with pytest.raises(ValueError, match="do not have digest"):
        AnnouncedSet(replace(announcement, digest=create_set([1, 3]).digest))


def test_cache_evicts_parents_and_the_least_recently_used_sets():
    def add_set(announcement):
        cache.add_set(announcement, AnnouncedSet(announcement, cache.get_parent(announcement)))

    def is_cached(features):
        try:
            return cache.find_set(Announcement(features.digest)) is not None
        except UnknownFeatureSetError:
            return False

    sets = [create_set(np.arange(10_000) + offset) for offset in range(5)]
    cache = FeatureSetCache(50_000)
    add_set(sets[0].announce_positions())
    add_set(sets[1].announce_positions())
    add_set(sets[2].announce_positions(is_temporary=True))
    assert [is_cached(sets[index]) for index in (2, 1, 0)] == [False, True, True]
    add_set(sets[3].announce_positions())
    add_set(compare_sets(sets[3], sets[4])[1])
    assert list(map(is_cached, sets)) == [True, False, False, False, True]
    assert 40_000 < cache.byte_count <= cache.capacity
    assert cache.find_set(Announcement(sets[4].digest, is_temporary=True))
    assert not is_cached(sets[4]) and cache.byte_count < 25_000


@pytest.mark.parametrize("limit", [1, 7, 8, 9, 128, 129, 2**15, 2**31, 2**63 - 1])
def test_narrow_integers_keep_every_value(limit):
    generator = np.random.default_rng(0)
    values = generator.integers(-limit, limit, 999, endpoint=True)
    values >>= generator.choice([0, 0, 3, 60], len(values))
    values[:4] = limit, -limit, -128, 127
    narrow, indices = narrow_integers(values), draw_positions(generator, 0.3, len(values))
    assert narrow.take_values(indices).tolist() == values[indices].tolist()
    assert narrow.widen_values().tolist() == values.tolist()


@pytest.mark.parametrize("field_count", [0, 1, 4])
@pytest.mark.parametrize("limit", [0, 1, 7, 128, 2**15, 2**31, 2**47, 2**63 - 1])
def test_selection_of_coded_rows_keeps_every_value(limit, field_count):
    generator = np.random.default_rng(0)
    fields = generator.integers(-limit, limit, (field_count, 20_000), endpoint=True)
    fields >>= generator.integers(64, size=fields.shape) * generator.integers(2, size=fields.shape)
    fields <<= generator.integers(64, size=fields.shape) * (limit > 2**40)
    fields[:, :3] = limit, -limit, -limit - (limit > 0)
    tags = generator.integers(256, size=fields.shape[1], dtype=np.uint8)
    table = CodedRows(list(fields), tags)
    for count in (0, 1, 2, 3, 4, 5, 9999, 20_000):
        indices = generator.permutation(count).astype(np.uint32)
        selection, selected_tags = table.select_rows(indices)
        assert selection.decode_fields(count).tolist() == fields[:, indices].tolist()
        assert selected_tags.tolist() == tags[indices].tolist()
    for count in (5, 10**6) if limit and field_count else ():
        with pytest.raises(ValueError, match="expected lengths"):
            selection.decode_fields(count)


@pytest.mark.parametrize(("density", "max_bit_count"), [(0.01, 0.3), (1, 3.3)])
def test_coded_rows_are_about_as_short_as_their_entropy(density, max_bit_count):
    generator, count = np.random.default_rng(0), 100_000
    values = generator.integers(1, 9, count) * (generator.random(count) < density) << 20
    values *= 1 - 2 * (values % 3 == 0)
    table = CodedRows([values], np.zeros(count, np.uint8))
    selection, _ = table.select_rows(np.arange(count, dtype=np.uint32))
    assert 8 * selection.count_bytes() < (max_bit_count + density) * count


def test_shard_codes_its_changes_once_for_all_workers(shards, monkeypatch):
    def count_table(table, fields, tags):
        field_counts.append(len(fields))
        create_table(table, fields, tags)

    generator, field_counts, create_table = np.random.default_rng(0), [], CodedRows.__init__
    old = host_state(shards[2].state)
    new = host_state(shards[3].state, old)
    monkeypatch.setattr(CodedRows, "__init__", count_table)
    for _ in range(5):
        exchange, positions = DirectExchange(), draw_positions(generator, 0.5)
        exchange.pull_model(old, create_set(positions[1:]))
        assert_selection(exchange.pull_model(new, create_set(positions)), new, positions)
    assert len(field_counts) == 3  # The old values, the changes and the values of added features.


def test_scale_codes_keep_every_bit_and_are_short_for_rounded_scales():
    scales = np.array([[1e-37, 0.3, 1e37, 5.0, 1.0], [1e-37, 1.0, 1e37, 0.25, 2.0]], np.float32)
    proximal = ProximalParameters(rho_scale=0.3, rho_exponent=0.5, weight_resolution=0.1)
    table = create_constants(proximal, narrow_integers(encode_scales(scales)))[SHORT_CODE_COUNT:]
    assert table["square_sum"].tolist() == scales[0].tolist()
    inverses = [1 / compute_column(proximal, *column).strength for column in scales.T]
    assert table["inverse_strength"].tolist() == inverses
    rounded = np.array([[2.0**-12, 1.0, 11.0, 12.0, 1.875 * 2**18], np.ones(5)], np.float32)
    codes = narrow_integers(encode_scales(rounded))
    assert len(codes.large) == 0 and codes.small.all()


@pytest.mark.parametrize("density", [0.001, 0.3, 1])
@pytest.mark.parametrize("layout", [(1, 0), (3, 0), (3, 2), (4, 5), (5, 10), (64, 10)])
def test_shards_of_a_numbering_have_its_features_and_ranks(layout, density):
    layout, features = ShardLayout(*layout), draw_positions(np.random.default_rng(0), density, 9001)
    list_shard = divide_numbering(create_numbering(features), layout)
    for shard in range(layout.shard_count):
        positions, ranks = list_shard(shard)
        assert ranks.tolist() == np.flatnonzero(layout.find_shards(features) == shard).tolist()
        assert positions.tolist() == layout.find_positions(features[ranks]).tolist()
