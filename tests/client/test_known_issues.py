"""Open bugs of clients. Each test names its file in journal/."""

import signal
import subprocess

from tests.client.problems import create_problem
from tests.client.session.programs import run_program
from tests.known_issues import KnownIssueError, mark_known_issue

DAEMON_PROGRAM = """
import resource
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
reader = ModelReader(*sys.argv[1:], poll_seconds=None)
continue_in_child(os.fork)
reader.refresh_model()
os.closerange(3, 1024)
signal.signal(signal.SIGUSR1, lambda *_: None)
for thread in threading.enumerate():  # Interrupt the event loop's wait, as its next timer would.
    signal.pthread_kill(thread.ident, signal.SIGUSR1)
reader.refresh_model()
"""


@mark_known_issue("closed-descriptors-abort-a-child")
def test_forked_child_may_close_its_descriptors(shared_cluster, shared_client, unique_name):
    shared_client.import_matrix(unique_name, *create_problem())
    shared_client.train_model(unique_name, unique_name)
    try:
        run_program(DAEMON_PROGRAM, shared_cluster.url, unique_name)
    except subprocess.CalledProcessError as error:
        assert error.returncode == signal.SIGABRT
        raise KnownIssueError("the child aborted") from error
