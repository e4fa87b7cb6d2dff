"""A child scores rows although another thread was loading the scoring code at the fork."""

import gzip
import pickle

import numpy as np
import pyarrow.csv
import pyarrow.parquet
import pytest
import scipy.sparse

from dualgap import ReadOptions
from tests.client.session.programs import TRACING_FINDER, run_program
from tests.formats.comparison import create_file_model, create_model
from tests.known_issues import KnownIssueError, mark_known_issue

pytestmark = pytest.mark.slow

PROGRAM = """
import dualgap

def block_until_fork():
    if not is_blocked.is_set():
        is_blocked.set()
        has_forked.wait(2)  # Expires if the fork waits for this thread.

class BlockingFinder:
    def find_spec(self, name, *_):
        if name == blocked_module:
            import importlib.machinery
            spec = importlib.machinery.PathFinder.find_spec(name, *_)
            execute = spec.loader.exec_module
            spec.loader.exec_module = lambda module: (block_until_fork(), execute(module))
            return spec

def hold_compiler_lock():
    from numba.core.compiler_lock import global_compiler_lock
    with global_compiler_lock:
        block_until_fork()

url, model, path, blocked_module, expression = sys.argv[1:]
reader, has_forked = ModelReader(url, model), threading.Event()
os.register_at_fork(after_in_parent=has_forked.set)
sys.meta_path.insert(0, BlockingFinder())
start_blocked_thread((lambda: eval(expression)) if blocked_module else hold_compiler_lock)
continue_in_child(os.fork)
thread = threading.Thread(target=lambda: print(eval(expression) < 0.5))
thread.start()
thread.join()
"""


@pytest.mark.parametrize(
    ("blocked_module", "expression"),
    [
        ("pyarrow", "reader.predict_row({'site': 'a'})"),
        ("pyarrow", "dualgap.predict_row({'site': 'a'}, reader.model)"),
        ("numba", "reader.predict_table({'site': ['a']})[0]"),
        ("pandas", "dualgap.predict_table({'site': ['a']}, reader.model)[0]"),
        ("numba", "next(dualgap.predict_files(path, reader.model))[0]"),
        ("", "reader.predict_table({'site': ['a']})[0]"),
    ],
)
def test_child_scores_a_row(
    shared_cluster, shared_client, tmp_path, unique_name, blocked_module, expression
):
    (path := tmp_path / "rows.csv").write_text("label,site\n" + "0,a\n1,b\n" * 20)
    shared_client.import_files(unique_name, path, ReadOptions(feature_count=4096))
    shared_client.train_model(unique_name, unique_name)
    arguments = shared_cluster.urls[0], unique_name, str(path), blocked_module, expression
    assert run_program(PROGRAM, *arguments) == "True"


FILE_PROLOGUE = """
import pickle
from dualgap import predict_files

path, model = sys.argv[1], pickle.loads(bytes.fromhex(sys.argv[2]))
"""
STALLED_READ_PROGRAM = """
sys.addaudithook(lambda event, items: event == "open" and str(items[0]) == path and block_thread())
start_blocked_thread(lambda: list(predict_files(path, model)))
signal.alarm(30)
continue_in_child(os.fork)
print("forked")
"""
IMPORT_TRACE_PROGRAM = """
sys.meta_path.insert(0, TracingFinder())
assert list(predict_files(path, model))
"""


def test_stalled_file_does_not_block_a_fork(tmp_path):
    model = create_file_model(path := tmp_path / "rows.csv", "0,a\n1,b\n")
    program = FILE_PROLOGUE + STALLED_READ_PROGRAM
    assert run_program(program, path, pickle.dumps(model).hex()) == "forked"


@pytest.mark.parametrize("suffix", ["csv", "parquet", "svm.gz", "npz"])
def test_file_scoring_imports_modules_only_while_forks_wait(tmp_path, suffix):
    model = create_file_model(path := tmp_path / "rows.csv", "label,site,x\n0,a,0.5\n1,é,1.5\n")
    pyarrow.parquet.write_table(pyarrow.csv.read_csv(path), tmp_path / "rows.parquet")
    (tmp_path / "rows.svm.gz").write_bytes(gzip.compress(b"1 1:0.12345678901234567890123\n"))
    scipy.sparse.save_npz(tmp_path / "rows.npz", scipy.sparse.csr_matrix(np.eye(3)))
    if suffix in ("svm.gz", "npz"):
        model = create_model(np.ones(3))
    arguments = tmp_path / f"rows.{suffix}", pickle.dumps(model).hex()
    assert run_program(FILE_PROLOGUE + TRACING_FINDER + IMPORT_TRACE_PROGRAM, *arguments) == ""


INTERRUPTED_PROGRAM = """
from dualgap.runtime import fork_locks

def interrupt_waiting_fork():
    with fork_locks.delay_forks():
        is_blocked.set()
        while not fork_locks._CONDITION._waiters:
            time.sleep(0.01)
        while not is_interrupted.wait(0.1):
            signal.pthread_kill(threading.main_thread().ident, signal.SIGTERM)
        time.sleep(0.5)
        has_loaded.set()

def raise_exit(*_):
    signal.signal(signal.SIGTERM, lambda *_: None)
    is_interrupted.set()
    sys.exit()

is_interrupted, has_loaded = threading.Event(), threading.Event()
signal.signal(signal.SIGTERM, raise_exit)
start_blocked_thread(interrupt_waiting_fork)
try:
    continue_in_child(os.fork)
    print("forked after" if has_loaded.is_set() else "forked during", "the load")
except SystemExit:
    print("interrupted")
"""


def test_signal_does_not_cause_a_fork_during_a_load():
    assert run_program(INTERRUPTED_PROGRAM) in ("interrupted", "forked after the load")


@mark_known_issue("waiting-fork-discards-signal")
def test_signal_interrupts_a_waiting_fork():
    if run_program(INTERRUPTED_PROGRAM) != "interrupted":
        raise KnownIssueError("the exception of the signal handler was discarded")
