"""The local cluster that training uses when it is given no URL."""

import importlib
import math
import threading
from typing import TYPE_CHECKING

from dualgap.data.parallel import count_cores

if TYPE_CHECKING:
    from dualgap.cluster.local import LocalCluster

# A pass over less input is shorter than the messages of a round, and each worker adds rounds.
MIN_BYTES_PER_WORKER = 16 * 2**20


def choose_worker_count(input_byte_count: int) -> int:
    return max(1, min(count_cores(), math.ceil(input_byte_count / MIN_BYTES_PER_WORKER)))


def start_temporary_cluster(worker_count: int) -> "LocalCluster":
    """Start a cluster that ends with this process. Meanwhile, load the code that imports rows."""
    from dualgap.cluster.local import LocalCluster

    thread = threading.Thread(target=importlib.import_module, args=["dualgap.client.local_sources"])
    thread.start()
    try:
        return LocalCluster.start(None, worker_count)
    finally:
        thread.join()
