"""What an import estimates about features, and that no result depends on an estimate."""

from collections import Counter

import numpy as np
import pytest
import scipy.sparse
from xxhash import xxh64_intdigest

from dualgap import ReadOptions
from dualgap.errors import ConflictError
from dualgap.rows import summary
from dualgap.rows.feature_sketch import sketch_features


@pytest.mark.parametrize("modulus", [2**12, 2**14, 2**16, 2**20])
def test_import_estimates_the_collision_rate_of_its_dataset(
    shared_client, unique_name, tmp_path, modulus
):
    users = [f"u{index}" for index in range(30_000)]
    for name, part in ("a.csv", users[:20_000]), ("b.csv", users[10_000:][::-1]):
        lines = (f"{index % 2},{user}\n" for index, user in enumerate(part))
        (tmp_path / name).write_text("label,user\n" + "".join(lines))
        options = ReadOptions(feature_count=modulus)
        result = shared_client.import_files(unique_name, tmp_path / name, options)
    seed = xxh64_intdigest(b"user")
    counts = Counter(xxh64_intdigest(user.encode(), seed) % modulus for user in users)
    rate = sum(count for count in counts.values() if count > 1) / len(users)
    assert result.distinct_feature_count == pytest.approx(len(counts), rel=0.1)
    assert result.collision_rate == pytest.approx(rate, rel=0.1)


def create_matrix(stride):
    generator = np.random.default_rng(0)
    features = np.arange(2000 * 5) % 5 * 100 + generator.integers(0, 100, 2000 * 5)
    arrays = np.ones(len(features)), features * stride, np.arange(2001) * 5
    return scipy.sparse.csr_matrix(arrays, (2000, 512 * stride)), generator.integers(0, 2, 2000)


def test_small_gap_is_certified_at_the_largest_nominal_dimension(shared_client, unique_name):
    assert shared_client.import_matrix(unique_name, *create_matrix(2**21)).collision_rate is None
    assert shared_client.train_model(unique_name, unique_name, l2=0.01, gap=1e-9).gap <= 1e-9


@pytest.mark.parametrize("estimate", [1, 10**6])
def test_wrong_estimate_changes_no_result(shared_client, unique_name, monkeypatch, estimate):
    def train_model(name):
        shared_client.import_matrix(name, *create_matrix(64))
        return shared_client.train_model(name, name, l2=0.01, gap=1e-8)

    expected = train_model(f"{unique_name}-exact")
    sketch = sketch_features(np.arange(estimate, dtype=np.int32))
    monkeypatch.setattr(summary, "sketch_features", lambda *_: sketch)
    version = train_model(unique_name)
    assert shared_client.get_dataset(unique_name).partitions[0].summary.feature_sketch == sketch
    assert version.dual <= expected.primal and expected.dual <= version.primal
    assert shared_client.audit_version(unique_name).is_match


def test_default_modulus_applies_only_to_new_datasets_of_hashing_version_4(
    shared_client, unique_name, tmp_path
):
    def import_file(name, user, **options):
        (path := tmp_path / f"{user}.csv").write_text(f"label,user\n0,{user}\n1,other\n")
        shared_client.import_files(unique_name + name, path, ReadOptions(**options))
        return shared_client.get_dataset(unique_name + name).specification.hashing.modulus

    assert import_file("-new", "a") == 2**24
    assert import_file("-earlier", "a", hashing_version=3) == 2**20
    assert import_file("-stated", "b", feature_count=2**20) == import_file("-stated", "c") == 2**20
    with pytest.raises(ConflictError, match="with --features 1048576"):
        shared_client.train_model(unique_name, [f"{unique_name}-stated", f"{unique_name}-new"])
