"""An audit must fail when any of its inputs differs from what the version claims."""

import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.hard_inputs import generate_sentinels
from benchmarks.matrices import convert_to_csr
from dualgap.cli.main import main
from dualgap.client import audits
from dualgap.errors import NotCertifiedError, NotFoundError
from tests.client.problems import create_problem

MODEL = "audited"


@pytest.fixture(scope="session")
def audited_version(shared_client):
    shared_client.import_matrix(MODEL, *create_problem())
    return shared_client.train_model(MODEL, MODEL)


def change_dual(duals):
    values = next(iter(duals.values()))
    index = np.argmax(np.abs(values))
    values[index] //= 2
    return duals


def change_weight(model):
    weights = model.weights.copy()
    weights[3] = np.nextafter(weights[3], np.inf)
    return dataclasses.replace(model, weights=weights)


def change_version(**fields):
    return lambda download: (replace(download[0], **fields), download[1])


def raise_missing_blob(_):
    raise NotFoundError("no server has the blob")


# Maps a case to the function whose result is changed, the change, and the expected mismatch.
CORRUPTIONS = {
    "dual": ("read_duals", change_dual, "recomputed from rows and duals"),
    "rows": (
        "decode_batch",
        lambda rows: dataclasses.replace(rows, values=rows.values * 0.999),
        "recomputed from rows and duals",
    ),
    "served_weight": ("decode_model", change_weight, "downloaded model"),
    "anchor": ("verify_step", lambda _: False, "anchor"),
    "gap": ("download_version", change_version(gap=0.0), "gap=0.0"),
    "primal": ("download_version", change_version(primal=0.1), "primal=0.1"),
    "dual_bound": ("download_version", change_version(dual=0.9), "dual=0.9"),
    "certified": ("download_version", change_version(target_gap=1e-12), "certified with gap"),
    "missing_blob": ("read_duals", raise_missing_blob, "missing"),
}


def test_audit_recomputes_reported_gap(shared_client, audited_version):
    report = shared_client.audit_version(MODEL)
    assert report.mismatches == []
    assert report.gap == pytest.approx(audited_version.gap, abs=1e-12)


@pytest.mark.parametrize("case", CORRUPTIONS)
def test_audit_detects_corruption(shared_cluster, audited_version, monkeypatch, capsys, case):
    name, change_result, expected_message = CORRUPTIONS[case]
    function = getattr(audits, name)

    async def change_awaited_result(awaitable):
        return change_result(await awaitable)

    def call_and_change(*arguments):
        result = function(*arguments)
        return (change_awaited_result if hasattr(result, "__await__") else change_result)(result)

    monkeypatch.setattr(audits, name, call_and_change)
    assert main(["audit", "--cluster", shared_cluster.url, "--model", MODEL]) == 1
    assert expected_message in capsys.readouterr().err


def test_dual_bound_comes_from_dual_manifest(shared_client, audited_version, monkeypatch):
    earlier = shared_client.get_version(MODEL, audited_version.version - 1)
    download_version = audits.download_version

    async def use_earlier_duals(*arguments):
        download = await download_version(*arguments)
        return change_version(dual_manifest=earlier.dual_manifest)(download)

    monkeypatch.setattr(audits, "download_version", use_earlier_duals)
    report = shared_client.audit_version(MODEL)
    assert report.dual == pytest.approx(earlier.dual, abs=1e-12)
    assert report.primal == pytest.approx(audited_version.primal, abs=1e-12)


def test_uncertified_versions_with_huge_sentinels_match(shared_client, unique_name, monkeypatch):
    rows = generate_sentinels(5, 1e29, "same rows")
    shared_client.import_matrix(unique_name, convert_to_csr(rows, 9), rows.labels)
    with pytest.raises(NotCertifiedError):
        shared_client.train_model(unique_name, unique_name, loss="squared", max_rounds=15)
    for version in shared_client.list_versions(unique_name):
        assert shared_client.audit_version(unique_name, version.version).mismatches == []
    download_version = audits.download_version

    async def lower_primal(*arguments):
        return change_version(primal=0.01)(await download_version(*arguments))

    monkeypatch.setattr(audits, "download_version", lower_primal)
    assert "primal=0.01" in shared_client.audit_version(unique_name, "latest").mismatches[0]
