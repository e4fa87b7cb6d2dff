"""A node loads and compiles no kernel after it is ready."""

import signal
import subprocess
import sys

import psutil
import pytest
from msgspec.structs import replace

from dualgap import Client, LocalCluster
from tests.client.datasets.selections import SHARED, create_logs

EVENT = "kernel_loaded_late"

LIST_UNLOADED_KERNELS = """
import ast, pathlib, sys
from numba.core.dispatcher import Dispatcher
from dualgap.cluster.node_process import load_role

def list_called_names(node):
    if "compile_" in "".join(map(ast.unparse, getattr(node, "decorator_list", ()))):
        return
    if isinstance(node, ast.Call) and "compile_" in ast.unparse(node.func):
        return
    if isinstance(node, ast.Name | ast.Attribute) and isinstance(node.ctx, ast.Load):
        yield node.id if isinstance(node, ast.Name) else "." + node.attr
    for child in ast.iter_child_nodes(node):
        yield from list_called_names(child)

load_role(False)
modules = [module for name, module in sys.modules.items() if name.startswith("dualgap.")]
kernel_modules = [module for module in modules if module.__name__.endswith("_kernels")]
for module in modules:
    for name in set(list_called_names(ast.parse(pathlib.Path(module.__file__).read_text()))):
        for owner in kernel_modules if name.startswith(".") else [module]:
            kernel = getattr(owner, name.lstrip("."), None)
            if isinstance(kernel, Dispatcher):
                print("loaded" if kernel.signatures else "unloaded", module.__name__, name)
"""

CALL_WITH_NEW_SIGNATURE = """
import numpy as np
from dualgap.cluster.node_process import load_role
from dualgap.solver.dense.algebra import solve_system

load_role(False)
solve_system(np.eye(1), np.frombuffer(np.ones(1).tobytes()))
"""

RUN_SOLVER_JOBS = """
import numpy as np
from dualgap.cluster.node_process import load_role
from tests.solver.random_jobs import Job, create_data

TRAITS = (), ("weights", "counters", "base_margins", "high_indices"), ("sampling", "timestamps")
cases = [
    (loss, create_data(loss, traits, 2000, 1000), l1)
    for loss in ("logistic", "squared", "hinge")
    for traits, l1 in zip(TRAITS, (0, 1, 0))
]
load_role(False)
for index, (loss, data, l1) in enumerate(cases):
    job = Job(data.select_blocks(range(11)), loss, l1, gap=1e-9, thread_count=1 + index % 2)
    for _ in range(5):
        job.run_round()
    job.run_round(replaced=[1])
    job = Job(data, loss, l1, gap=1e-9, thread_count=1 + index % 2, previous=job)
    job.run_round()
    for seed in range(5):
        base = job.head
        job.run_faulty_round(np.random.default_rng(seed))
    job.audit_head(base)
"""


@pytest.fixture
def run_program(request):
    def run_program(program):
        command, directory = [sys.executable, "-c", program], request.config.rootpath
        result = subprocess.run(command, cwd=directory, capture_output=True, text=True, check=False)
        assert result.returncode == 0, result.stderr
        return result.stdout + result.stderr

    return run_program


def select_lines(text, substring):
    return [line for line in text.splitlines() if substring in line]


def test_every_kernel_that_a_node_calls_from_python_is_loaded(run_program):
    """This covers the paths that only large jobs take, but not their argument types."""
    output = run_program(LIST_UNLOADED_KERNELS)
    assert "loaded dualgap.rows.packed.reader .decode_attribute" in output
    assert not select_lines(output, "unloaded")


def test_new_signature_is_logged(run_program):
    (line,) = select_lines(run_program(CALL_WITH_NEW_SIGNATURE), EVENT)
    assert "kernel=dualgap.solver.dense.algebra.solve_system" in line


def test_solver_needs_no_other_signature(run_program):
    assert not select_lines(run_program(RUN_SOLVER_JOBS), EVENT)


@pytest.mark.slow
def test_nodes_need_no_other_signature(tmp_path):
    options = replace(SHARED, feature_count=2**23)
    with LocalCluster.start(tmp_path, 3, thread_count=2) as cluster, Client(cluster.urls) as client:

        def import_hours(dataset, hours):
            table = create_logs(hours[0], hours)
            client.import_table(dataset, table, options, name=f"hour-{hours[0]}", append=True)

        def train_model(model, **options):
            return client.train_model(model, "logs", l2="10/n", gap=1e-4, **options)

        import_hours("logs", (0, 1))
        for loss in "logistic", "squared", "hinge":
            train_model(loss, loss=loss, l1="1/n")
        train_model("selection", label_column="conversion", where={"market": ["de", "se"]})
        train_model("model", half_life="2h")
        import_hours("logs", (2, 3))
        worker = psutil.Process(next(node.pid for node in cluster.nodes if node.role == "worker"))
        worker.send_signal(signal.SIGSTOP)  # Other workers run backup tasks, and load its blocks.
        try:
            train_model("model", half_life="2h", warm_start=True)
        finally:
            worker.send_signal(signal.SIGCONT)
        assert client.audit_version("model", on_workers=True).is_match
        assert client.evaluate_version("model", "logs", where={"market": "us"}, group_by="slot")
    logs = "".join(path.read_text() for path in tmp_path.glob("logs/*.log"))
    assert "event=round_committed" in logs and not select_lines(logs, EVENT)
