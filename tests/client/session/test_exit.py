"""Programs that end without closing their client."""

import subprocess
import sys

from tests.client.session.programs import run_program

EXIT_PROGRAM = """
import resource
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
import asyncio
client, (read_end, write_end) = Client(sys.argv[1]), os.pipe()

async def watch_pipe():
    asyncio.get_running_loop().add_reader(read_end, print)

client._run_coroutine(watch_pipe())
time.sleep(1)
# The loop gets an event, like a reader's next poll, after the interpreter's finalization.
libc = ctypes.CDLL(None)
for function, argument in (libc.sleep, 5), (libc.close, write_end):
    getattr(libc, "__cxa_atexit")(function, ctypes.c_void_p(argument), None)
"""


def test_program_may_exit_with_an_open_client(shared_cluster):
    assert run_program(EXIT_PROGRAM, shared_cluster.url) == ""


def test_exit_handler_that_precedes_the_import_may_use_a_client(shared_cluster):
    program = f"""
import atexit
atexit.register(lambda: print(bool(client.get_status().nodes)))
import dualgap
client = dualgap.Client({shared_cluster.url!r})
"""
    command = [sys.executable, "-c", program]
    result = subprocess.run(command, capture_output=True, text=True, timeout=120)
    assert (result.returncode, result.stdout, result.stderr) == (0, "True\n", "")


def test_suspended_loop_refuses_its_caller_and_blocks_daemon_threads():
    program = """
import asyncio
from dualgap.client.session.loop_thread import LoopThread

def run_call():
    try:
        loop.run_coroutine(asyncio.sleep(0))
    except DualgapError:
        print(threading.current_thread().name)

(loop := LoopThread(lambda: asyncio.sleep(0))).suspend()
(thread := threading.Thread(target=run_call, daemon=True)).start()
thread.join(0.5)
run_call()
loop.close()
print(thread.is_alive())
"""
    assert run_program(program) == "MainThread\nTrue"
