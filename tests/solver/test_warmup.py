"""A node must not load or compile a kernel during its first round."""

import subprocess
import sys

PROGRAM = """
import gc
from numba.core.dispatcher import Dispatcher
from dualgap.solver.warmup import load_kernels, load_pass_kernel, load_scan_kernel
from tests.solver.random_jobs import Job, create_data

def list_signatures():
    kernels = (item for item in gc.get_objects() if isinstance(item, Dispatcher))
    return {(kernel.__name__, item) for kernel in kernels for item in kernel.signatures}

data = create_data("logistic")
load_kernels()
loaded = list_signatures()
assert list(Job(data, "logistic", 1, 1).run_rounds(200))[-1].is_certified
# With other argument types, the parallel compilation of these would be wasted.
load_pass_kernel()
load_scan_kernel()
assert loaded and list_signatures() == loaded, list_signatures() - loaded
"""


def test_job_uses_only_the_kernels_that_are_loaded_in_advance(request):
    subprocess.run([sys.executable, "-c", PROGRAM], check=True, cwd=request.config.rootpath)
