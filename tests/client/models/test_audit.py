"""An audit must fail when any of its inputs differs from what the version claims."""

import contextlib
import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace

from dualgap import Client, LocalCluster
from dualgap.cli.main import main
from dualgap.client.session.connection import Connection
from dualgap.errors import CollectedError, InvalidInputError, NotCertifiedError, UnavailableError
from dualgap.operations import audit_tasks, block_groups
from dualgap.protocol.api import OpenImport
from dualgap.rows.packed.reader import decode_block
from dualgap.solver.local.block_table import pack_rows
from dualgap.solver.shard.state import WEIGHTS_PART
from dualgap.storage.weights import WeightIndex, decode_weight_part, encode_weight_part
from dualgap.training.manifest import Manifest
from tests.client.interception import substitute_version
from tests.client.problems import create_problem

MODEL = "audited"
TIMEOUT = 60.0
MISSING_DIGEST = "0" * 32
for_both_runners = pytest.mark.parametrize("on_workers", [False, True])


def import_rows(client, dataset):
    """The rows have dense and sparse columns, and enough blocks for every worker."""
    for seed in range(3):
        matrix, labels = create_problem(seed=seed)
        generator, shape = np.random.default_rng(seed), (len(labels), 200)
        sparse = generator.integers(1, 3, shape) * (generator.random(shape) < 0.02)
        matrix = np.c_[matrix.toarray(), generator.normal(40, 5, len(labels)), sparse]
        client.import_matrix(dataset, matrix, labels, name=str(seed))


@pytest.fixture(scope="session")
def audited_version(shared_client):
    import_rows(shared_client, MODEL)
    return shared_client.train_model(MODEL, MODEL, features=40_000, gap=1e-5)


def read_record(client, digest, record_type):
    client._run_coroutine(client._connection.get_status())
    return client._run_coroutine(client._connection.blobs.get_record(digest, record_type, TIMEOUT))


def store_record(client, record):
    write_sequence = client._send_write(OpenImport("audit-test")).write_sequence
    return client._run_coroutine(
        client._connection.blobs.put_record(record, write_sequence, TIMEOUT)
    )


def run_failing_audit(cluster, on_workers, capsys):
    options = ["--on-workers"] * on_workers
    assert main(["audit", "--cluster", cluster.url, "--model", MODEL, *options]) == 1
    return capsys.readouterr().err


def use_weights_part(manifest, earlier):
    parts = list(manifest.shards[0])
    parts[WEIGHTS_PART] = earlier.shards[0][WEIGHTS_PART]
    return {"shards": (tuple(parts), *manifest.shards[1:])}


def use_dense_weights(manifest, earlier):
    dense = replace(manifest.solver.dense, weights=earlier.solver.dense.weights)
    return {"solver": replace(manifest.solver, dense=dense)}


# Maps a case to the manifest's fields that an earlier round's replace, and the expected mismatch.
MANIFEST_CHANGES = {
    "duals": (lambda _, earlier: {"groups": earlier.groups}, "shard 0: the column sums differ"),
    "dense_sums": (lambda _, earlier: {"groups": earlier.groups}, "the dense sums differ"),
    "anchor": (lambda _, earlier: {"base_shards": earlier.base_shards}, "the previous round"),
    "weights": (use_weights_part, "shard 0: the served weights differ"),
    "dense_weights": (use_dense_weights, "the dense weights"),
    "summary": (
        lambda manifest, earlier: {
            "solver": replace(manifest.solver, sparse_summary=earlier.solver.sparse_summary)
        },
        "the terms of the bounds differ",
    ),
    "blocks": (lambda manifest, _: {"groups": manifest.groups[1:]}, "each block exactly once"),
    "repeated_blocks": (
        lambda manifest, _: {"groups": manifest.groups + manifest.groups[:1]},
        "each block exactly once",
    ),
}
VERSION_CHANGES = {
    "gap=0.0": {"gap": 0.0},
    "primal=0.1": {"primal": 0.1},
    "dual=0.9": {"dual": 0.9},
    "certified with gap": {"target_gap": 1e-12},
    "stored data is missing": {"dual_manifest": MISSING_DIGEST},
}


@for_both_runners
def test_audit_recomputes_reported_gap(shared_client, audited_version, on_workers):
    report = shared_client.audit_version(MODEL, on_workers=on_workers)
    assert report.mismatches == []
    # The audit evaluates the duals of next_manifest, which the job has only bounded.
    max_excess = 0.25 * audited_version.target_gap if audited_version.next_manifest else 0.0
    assert -1e-12 <= audited_version.gap - report.gap <= max_excess + 1e-12


@for_both_runners
@pytest.mark.parametrize("case", MANIFEST_CHANGES)
def test_audit_detects_changed_state(
    shared_cluster, shared_client, audited_version, monkeypatch, capsys, case, on_workers
):
    list_changes, expected_message = MANIFEST_CHANGES[case]
    manifest = read_record(shared_client, audited_version.manifest, Manifest)
    earlier = shared_client.get_version(MODEL, audited_version.version - 2)
    changes = list_changes(manifest, read_record(shared_client, earlier.manifest, Manifest))
    digest = store_record(shared_client, replace(manifest, **changes))
    substitute_version(monkeypatch, replace(audited_version, manifest=digest, dual_manifest=digest))
    assert expected_message in run_failing_audit(shared_cluster, on_workers, capsys)


@pytest.mark.parametrize("message", VERSION_CHANGES)
def test_audit_detects_false_claims(shared_cluster, audited_version, monkeypatch, capsys, message):
    substitute_version(monkeypatch, replace(audited_version, **VERSION_CHANGES[message]))
    assert message in run_failing_audit(shared_cluster, False, capsys)


def test_audit_detects_another_served_model(shared_client, audited_version, monkeypatch):
    index = read_record(shared_client, audited_version.weights, WeightIndex)
    digest = store_record(
        shared_client, replace(index, intercept=np.nextafter(index.intercept, 0).item())
    )
    substitute_version(monkeypatch, replace(audited_version, weights=digest))
    assert "the served model differs" in shared_client.audit_version(MODEL).mismatches[0]


def change_sparse_weights(client, index):
    content = client._run_coroutine(client._connection.blobs.get_blob(index.parts[0], TIMEOUT))
    features, weights = decode_weight_part(content)
    content, blobs = encode_weight_part(features, weights + 0.25), client._connection.blobs
    write_sequence = client._send_write(OpenImport("audit-test")).write_sequence
    part = client._run_coroutine(blobs.put_blob(content, write_sequence, TIMEOUT))
    return replace(index, parts=(part, *index.parts[1:]))


@pytest.mark.parametrize("fit_intercept", [True, False], ids=["kept_sums", "new_sums"])
def test_audit_compares_a_first_version_with_the_starting_weights(
    shared_client, audited_version, unique_name, monkeypatch, fit_intercept
):
    client, options = shared_client, {"l2": 1.0, "max_rounds": 1, "fit_intercept": fit_intercept}
    source = client.train_model(unique_name, MODEL)
    with pytest.raises(NotCertifiedError):
        client.train_model(unique_name, MODEL, warm_start=True, **options)
    version = client.get_version(unique_name, "latest")
    assert client.audit_version(unique_name, "latest", on_workers=True).mismatches == []
    manifest = read_record(client, version.manifest, Manifest)
    index = read_record(client, source.weights, WeightIndex)
    other_indices = {
        "shard 0: the weights": change_sparse_weights(client, index),
        "the dense starting weights": replace(index, extra_weights=()),
    }
    for message, other_index in other_indices.items():
        changed = replace(manifest, starting_weights=store_record(client, other_index))
        digest = store_record(client, changed)
        substitute_version(monkeypatch, replace(version, manifest=digest, dual_manifest=digest))
        assert message in str(client.audit_version(unique_name).mismatches)


def test_audit_detects_other_rows(shared_client, audited_version, monkeypatch):
    def negate_labels(content, dictionary, _label_index):
        rows = decode_block(content, dictionary)
        return pack_rows(dataclasses.replace(rows, labels=1 - rows.labels), dictionary)

    monkeypatch.setattr(block_groups, "PackedBlock", negate_labels)
    assert "outside their feasible range" in shared_client.audit_version(MODEL).mismatches[0]


def test_dual_bound_comes_from_dual_manifest(shared_client, audited_version, monkeypatch):
    earlier = shared_client.get_version(MODEL, audited_version.version - 2)
    earlier_dual = shared_client.audit_version(MODEL, earlier.version).dual
    dual_manifest = earlier.dual_manifest or earlier.manifest
    substitute_version(monkeypatch, replace(audited_version, dual_manifest=dual_manifest))
    report = shared_client.audit_version(MODEL)
    assert report.dual == pytest.approx(earlier_dual, abs=1e-12)
    assert report.primal == pytest.approx(audited_version.primal, abs=1e-12)


def test_collected_version_is_not_a_mismatch(shared_client, audited_version, monkeypatch):
    digests = dict.fromkeys(["manifest", "dual_manifest", "next_manifest"], MISSING_DIGEST)
    substitute_version(monkeypatch, replace(audited_version, **digests))
    with pytest.raises(CollectedError, match="no longer retained"):
        shared_client.audit_version(MODEL)


def test_blob_on_a_server_that_the_audit_did_not_know_is_not_missing(monkeypatch):
    @contextlib.asynccontextmanager
    async def track_one_server(connection):
        server_set = (await connection.get_status()).server_set
        connection.blobs.server_set = replace(server_set, servers=server_set.servers[:1])
        yield

    with LocalCluster.start(None, 1, server_count=2) as cluster, Client(cluster.urls) as client:
        import_rows(client, "rows")
        client.train_model(MODEL, "rows")
        monkeypatch.setattr(Connection, "track_servers", track_one_server)
        with pytest.raises(UnavailableError, match="servers changed"):
            client.audit_version(MODEL)


def test_loaded_version_is_refused(shared_client, audited_version, unique_name, tmp_path):
    shared_client.export_model(MODEL, tmp_path / "model.npz")
    shared_client.upload_model(unique_name, tmp_path / "model.npz")
    with pytest.raises(InvalidInputError, match="loaded from a file"):
        shared_client.audit_version(unique_name)


@pytest.mark.parametrize("loss", ["logistic", "hinge", "squared"])
@pytest.mark.parametrize("sentinel", [999_999_999, 1e29])
def test_uncertified_versions_with_sentinels_match(shared_client, unique_name, loss, sentinel):
    matrix, labels = create_problem()
    matrix = matrix.toarray()
    matrix[::20, :4] = sentinel
    shared_client.import_matrix(unique_name, matrix, labels)
    with pytest.raises(NotCertifiedError):
        shared_client.train_model(unique_name, unique_name, loss=loss, max_rounds=5, gap=1e-12)
    for version in shared_client.list_versions(unique_name):
        assert shared_client.audit_version(unique_name, version.version).mismatches == []


def test_audit_on_workers_survives_a_failed_worker():
    with LocalCluster.start(None, 3) as cluster, Client(cluster.urls, retry_timeout=5) as client:
        import_rows(client, "rows")
        version = client.train_model(MODEL, "rows", features=40_000)
        cluster.kill_nodes([read_record(client, version.manifest, Manifest).groups[0].worker_id])
        assert client.audit_version(MODEL, on_workers=True).mismatches == []


def test_calibrated_version_matches(shared_client, unique_name, monkeypatch):
    generator = np.random.default_rng(0)
    matrix = generator.random((20_000, 60)) < 0.1
    labels = matrix @ generator.normal(size=60) + generator.logistic(size=len(matrix)) > 9
    shared_client.import_matrix(unique_name, matrix * 1.0, labels)
    version = shared_client.train_model(unique_name, unique_name, gap=1e-2)
    assert read_record(shared_client, version.manifest, Manifest).step.intercept_change
    report = shared_client.audit_version(unique_name)
    assert report.mismatches == []
    substitute_version(monkeypatch, replace(version, primal=report.primal - 1e-9))
    assert "primal=" in shared_client.audit_version(unique_name).mismatches[0]


def test_audit_detects_a_dual_bound_above_that_of_the_next_duals(
    shared_client, unique_name, monkeypatch
):
    import_rows(shared_client, unique_name)
    for gap in np.geomspace(1e-3, 1e-6, 10):
        version = shared_client.train_model(unique_name, unique_name, gap=float(gap))
        if version.next_manifest:
            break
    report = shared_client.audit_version(unique_name)
    assert report.mismatches == []
    substitute_version(monkeypatch, replace(version, dual=report.dual + 1e-9))
    assert "dual=" in shared_client.audit_version(unique_name).mismatches[0]
    substitute_version(monkeypatch, replace(version, dual_manifest=version.manifest))
    assert "next_manifest" in shared_client.audit_version(unique_name).mismatches[0]


def test_audit_in_batches_of_one_block_has_the_same_bounds(
    shared_client, audited_version, monkeypatch
):
    expected, batch_sizes = shared_client.audit_version(MODEL), []
    add_blocks = audit_tasks.RowAuditor.add_blocks

    def count_blocks(auditor, blocks, *arguments):
        batch_sizes.append(len(blocks))
        add_blocks(auditor, blocks, *arguments)

    monkeypatch.setattr(audit_tasks.RowAuditor, "add_blocks", count_blocks)
    monkeypatch.setattr(audit_tasks, "MIN_BATCH_BYTE_COUNT", 1)
    monkeypatch.setattr(audit_tasks, "BATCH_BYTES_PER_COLUMN", 0)
    report = shared_client.audit_version(MODEL)
    assert len(batch_sizes) > 2 and set(batch_sizes) == {1} and report.mismatches == []
    assert (report.primal, report.dual) == pytest.approx((expected.primal, expected.dual), 1e-12)
