import subprocess
import sys

PROGRAM = """
import time
from dualgap.cluster.processes import read_runnable_time

start_time, start_runnable_time = time.monotonic(), read_runnable_time()
end_cpu_time = time.process_time() + 0.3
while time.process_time() < end_cpu_time:
    pass
time.sleep(1)
assert 0.29 < read_runnable_time() - start_runnable_time < time.monotonic() - start_time - 0.5
"""


def test_runnable_time_counts_computation_but_not_sleep():
    subprocess.run([sys.executable, "-c", PROGRAM], check=True)
