"""Using a model costs memory for its nonzero weights, and none for the other features."""

import asyncio
import json
import tracemalloc
import urllib.error
import urllib.request
from types import SimpleNamespace

import numpy as np
import psutil
import pytest
import scipy.sparse
import xxhash
from scipy.special import expit

import dualgap
from dualgap.checkpoints.stored_models import ModelCache
from dualgap.cli.main import main
from dualgap.errors import FormatVersionError, InvalidInputError, UnavailableError
from dualgap.model.objective import Objective
from dualgap.schema.specification import FeatureSpecification
from dualgap.storage.weights import WeightIndex, encode_weight_part

FEATURE_COUNT = 2**30
ROWS = "1 0:1 77:2.5\n0 500000000:1\n1 77:1 1073741823:1\n0 0:1 900000001:3\n"
open_url = urllib.request.build_opener(urllib.request.ProxyHandler({})).open


def list_weights(model):
    batches = model.sparse_weights.iterate_batches()
    return [pair for batch in batches for pair in zip(*batch, strict=True)]


def test_model_of_the_largest_dimension_needs_little_memory(tmp_path, capfd):
    (rows := tmp_path / "rows.svm").write_text(ROWS)
    with dualgap.LocalCluster.start(None, 1) as cluster, dualgap.Client(cluster.urls) as client:
        client.import_files("rows", rows)
        client.train_model("trained", "rows")
        report = client.audit_version("trained", on_workers=True)
        metrics = client.evaluate_version("trained", "rows")
        assert report.is_match and report.dual <= metrics["objective"] <= report.primal
        tracemalloc.start()
        try:
            with dualgap.ModelReader(cluster.urls, "trained") as reader:
                expected = list_weights(reader.model)
                features, weights = np.array(expected).T
                assert features.tolist() == [0, 77, 500000000, 900000001, FEATURE_COUNT - 1]
                matrix = scipy.sparse.csr_array(([2.0, 1], [77, 78], [0, 2]), (1, FEATURE_COUNT))
                margin = 2 * weights[1] + reader.model.intercept
                assert reader.predict(matrix) == pytest.approx([expit(margin)], rel=1e-14)
            for suffix in ("sparse", "parquet"):
                client.export_model("trained", path := tmp_path / f"model.{suffix}")
                assert path.stat().st_size < 10_000
                client.upload_model(suffix, path)
                assert list_weights(client.download_model(suffix)) == expected
                assert main(["evaluate", str(rows), "--weights", str(path), "--json"]) == 0
                assert json.loads(capfd.readouterr().out)["objective"] == metrics["objective"]
            assert tracemalloc.get_traced_memory()[1] < FEATURE_COUNT / 2
        finally:
            tracemalloc.stop()
        url = f"{cluster.urls[0]}/v1/models/trained/versions/certified/weights?format="
        with open_url(url + "sparse") as response:
            assert (content := response.read()) == (tmp_path / "model.sparse").read_bytes()
            assert response.headers["ETag"] == f'"{xxhash.xxh3_128_hexdigest(content)}"'
        with pytest.raises(urllib.error.HTTPError, match="400"):
            open_url(url + "onnx")
        for process in psutil.Process().children(recursive=True):
            assert process.memory_info().rss < FEATURE_COUNT


class StoredWeights:
    """Indices of random weights, and a cache that reads them."""

    def __init__(self, memory_byte_count=None, idle_count=0):
        self.contents, self.read_count = {}, 0
        blobs = SimpleNamespace(get_balanced_blob=self.get_blob)
        self.cache = ModelCache(blobs, memory_byte_count, 1.0, idle_count)

    async def get_blob(self, digest, timeout, read_counts):
        self.read_count += 1
        await asyncio.sleep(0)
        return self.contents[digest]

    def add_index(self, parts, extra_weights=(), stripe_bits=0):
        digests = tuple(str(len(self.contents) + index) for index in range(len(parts)))
        for digest, features in zip(digests, parts, strict=True):
            self.contents[digest] = encode_weight_part(features, features + 0.1)
        description = Objective("squared", 0, 1, True), FeatureSpecification(), 1, 1.0, None
        return WeightIndex(2**23, 0.0, digests, *description, extra_weights, stripe_bits)

    async def read_weights(self, index, features):
        async with self.cache.open_weights(index) as weights:
            await asyncio.sleep(0)
            return weights.take(features).tolist()


FEATURES = np.arange(0, 3000, 7)


@pytest.mark.parametrize(
    "parts",
    [
        [FEATURES[shard == FEATURES % 20] for shard in range(20)],
        [FEATURES[shard == (FEATURES + 1) % 20] for shard in range(20)],
        [FEATURES[:0], *np.array_split(FEATURES, 20)],
        np.array_split(FEATURES, len(FEATURES)),
    ],
    ids=["shards", "shards of 0.1.0", "ranges", "single weights"],
)
def test_parts_of_every_release_are_read(monkeypatch, parts):
    monkeypatch.setattr("dualgap.model.weight_parts.BATCH_SIZE", 5)
    stored = StoredWeights()
    weights = asyncio.run(stored.read_weights(stored.add_index(parts), np.arange(3000)))
    assert weights == [feature + 0.1 if feature % 7 == 0 else 0 for feature in range(3000)]


def test_striped_parts_are_read_with_their_extra_weights():
    stored, parts = StoredWeights(), [FEATURES[shard == FEATURES // 64 % 3] for shard in range(3)]
    index = stored.add_index(parts, ((1, 5.0), (70, 6.0)), stripe_bits=6)
    weights = asyncio.run(stored.read_weights(index, np.array([0, 1, 70, 77, 2996, 2997])))
    assert weights == [0.1, 5, 6, 77.1, 2996.1, 0]


@pytest.mark.parametrize("batch_size", [1, 100])
def test_extra_weights_override_the_parts(monkeypatch, batch_size):
    monkeypatch.setattr("dualgap.model.weight_parts.BATCH_SIZE", batch_size)
    stored = StoredWeights()
    index = stored.add_index([np.array([2, 4]), np.array([3])], ((4, 0.0), (1, 5.0), (3, 6.0)))
    assert asyncio.run(stored.read_weights(index, np.arange(6))) == [0, 5, 2.1, 6, 0, 0]


def test_overlapping_parts_are_refused():
    stored = StoredWeights()
    with pytest.raises(FormatVersionError, match="order"):
        asyncio.run(stored.read_weights(stored.add_index([FEATURES, FEATURES]), FEATURES))


def test_concurrent_requests_share_weights_within_the_memory_limit():
    async def run_requests():
        stored = StoredWeights(memory_byte_count=1_500_000, idle_count=2)
        first, second = (stored.add_index([np.arange(100_000)]) for _ in range(2))
        await asyncio.gather(*(stored.read_weights(first, FEATURES) for _ in range(9)))
        async with stored.cache.open_weights(first):
            assert stored.read_count == 1
            with pytest.raises(UnavailableError, match="other requests"):
                await stored.read_weights(second, FEATURES)
        assert await stored.read_weights(second, np.array([1])) == [1.1]
        with pytest.raises(InvalidInputError, match=r"more memory than the 0\.0015 GB"):
            await stored.read_weights(stored.add_index([np.arange(200_000)]), FEATURES)

    asyncio.run(run_requests())
