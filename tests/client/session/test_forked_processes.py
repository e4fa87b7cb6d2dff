"""Clients and readers in forked children, and after the main thread has returned."""

import pytest

from tests.client.problems import create_problem
from tests.client.session.programs import run_program


@pytest.fixture
def model(shared_client, unique_name):
    shared_client.import_matrix(unique_name, *create_problem())
    shared_client.train_model(unique_name, unique_name)
    return unique_name


def test_reader_resumes_after_a_native_fork(shared_cluster, model):
    program = """
url, model = sys.argv[1:]
reader = ModelReader(url, model, poll_seconds=3600)
continue_in_child(fork_without_handlers)
with Client(url) as client:
    version = client.train_model(model, model, l2=0.1).version
assert reader.last_error is not None or reader.version == version
while (reader.version, reader.last_error) != (version, None):
    time.sleep(0.01)
print(reader.refresh_model(), reader.last_error)
reader.close()
"""
    assert run_program(program, shared_cluster.urls[0], model) == "False None"


def test_client_refuses_calls_after_a_native_fork(shared_cluster):
    program = """
with Client(sys.argv[1]) as client:
    continue_in_child(fork_without_handlers)
    try:
        client.get_status()
    except DualgapError as error:
        print(error)
"""
    assert "before a fork" in run_program(program, shared_cluster.urls[0])


def test_child_exits_normally_after_its_parent_resolved_a_host_name(shared_cluster, model):
    program = """
reader = ModelReader(*sys.argv[1:], poll_seconds=None)
continue_in_child(os.fork)
print(reader.last_error)
"""
    url = shared_cluster.urls[0].replace("127.0.0.1", "localhost")
    assert run_program(program, url, model) == "None"


def test_tasks_run_in_a_child_that_was_forked_during_other_tasks():
    program = """
barrier = threading.Barrier(2)
unfinished_results = run_in_order(iter([barrier.wait] * 2), 2)
next(unfinished_results), next(unfinished_results)
continue_in_child(os.fork)
print(*run_in_order(iter([int, float]), 2))
"""
    assert run_program(program) == "0 0.0"


def test_tasks_run_while_the_main_thread_returns():
    program = """
def generate_tasks():
    yield int
    has_started.set()
    threading.main_thread().join()
    yield float

has_started = threading.Event()
threading.Thread(target=lambda: print(*run_in_order(generate_tasks(), 2))).start()
has_started.wait()
"""
    assert run_program(program) == "0 0.0"


def test_child_of_a_native_fork_does_not_stop_the_shared_cluster():
    program = """
from dualgap.client import temporary_cluster

cluster = mock.Mock(stop=lambda: print("stopped"))
temporary_cluster.LocalCluster.start = lambda *_: cluster
with temporary_cluster.SharedCluster().acquire_cluster(1):
    print("started", flush=True)
continue_in_child(fork_without_handlers)
"""
    assert run_program(program) == "started"


@pytest.mark.parametrize("fork", ["os.fork", "fork_without_handlers"])
def test_client_closes_in_a_child_that_was_forked_during_a_call(shared_cluster, fork):
    program = f"""
with Client(sys.argv[1]) as client:
    with mock.patch("asyncio.run_coroutine_threadsafe", block_thread):
        start_blocked_thread(client.get_status)
    continue_in_child({fork})
    try:
        client.get_status()
    except DualgapError as error:
        print(error)
"""
    assert "before a fork" in run_program(program, shared_cluster.urls[0])


@pytest.mark.parametrize("fork", ["os.fork", "fork_without_handlers"])
def test_child_imports_after_a_fork_during_an_import(shared_cluster, tmp_path, unique_name, fork):
    program = f"""
def import_file():
    with Client(sys.argv[1]) as client:
        print(len(client.import_files(*sys.argv[2:]).added))

with mock.patch("socket.send_fds", block_thread):
    start_blocked_thread(import_file)
continue_in_child({fork})
import_file()
"""
    (path := tmp_path / "rows.svm").write_text("1 0:1\n")
    assert run_program(program, shared_cluster.urls[0], unique_name, str(path)) == "1"


@pytest.mark.parametrize("fork", ["os.fork", "fork_without_handlers"])
def test_child_computes_a_property_that_another_thread_was_computing(fork):
    program = f"""
from dualgap.model.linear_model import Model

model = Model([0, 1], 0, None)
with mock.patch.object(model.sparse_weights, "create_dense_array", block_thread):
    start_blocked_thread(lambda: model.weights)
continue_in_child({fork})
print(model.weights.mean())
"""
    assert run_program(program) == "0.5"
