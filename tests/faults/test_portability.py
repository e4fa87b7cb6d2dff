"""Audits on another instruction set, and gaps of every loss recomputed from the original files."""

import os

from numpy._core._multiarray_umath import __cpu_dispatch__

from tests.faults.client import require_success

PROBLEMS = (
    {"loss": "logistic", "l1": "4/n", "l2": "0.1/n"},
    {"loss": "hinge", "l2": "100/n", "fit_intercept": False},
    {"loss": "squared", "l1": "20/n"},
)


def test_audit_matches_without_vector_or_fused_instructions(open_proxied_scenario, tmp_path):
    """Numba, NumPy and the C library are restricted to the architecture's baseline."""
    environment = os.environ | {
        "NUMBA_CPU_NAME": "generic",
        "NUMBA_CACHE_DIR": str(tmp_path / "kernels"),
        "NPY_DISABLE_CPU_FEATURES": " ".join(__cpu_dispatch__),
        "GLIBC_TUNABLES": "glibc.cpu.hwcaps=-AVX,-AVX2,-AVX512F,-FMA,-FMA4",
    }
    with open_proxied_scenario() as scenario:
        client, model = scenario.client, scenario.model
        for options in PROBLEMS:
            job_id = scenario.submit_job(gap=1e-4, max_rounds=40, **options)
            version = client.wait_for_job(job_id)["version"]
            require_success(client.download_model(model, version))
            arguments = ["audit", "--model", model, "--version", version]
            request = {"model": model, "version": version}
            require_success(client.run_once("audit", arguments, request, environment))
