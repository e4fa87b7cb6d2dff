"""Compiles a node's kernels in child processes, because a compiler never returns its memory.

`python -m dualgap.cluster.compiler_process [GROUP [PARENT_PID]]` compiles one group, or else all
kernels. The processes share only the kernel cache. The node compiles what they have not stored.
"""

import os
import subprocess
import sys
from collections.abc import Sequence
from dataclasses import replace
from functools import partial
from typing import Any

import numpy as np
from numba.core import event

from dualgap.checkpoints.weight_loader import import_weight_changes
from dualgap.cluster.child_processes import start_module
from dualgap.cluster.memory_limit import read_memory_limit
from dualgap.cluster.process_setup import exclude_unused_modules, freeze_new_objects
from dualgap.cluster.processes import kill_on_parent_exit
from dualgap.model.sparse_weights import MAX_DENSE_FEATURE_COUNT, convert_batches
from dualgap.rows.normalization import normalize_rows
from dualgap.rows.packed.dictionary import EMPTY_DICTIONARY, count_sample
from dualgap.rows.packed.encoder import encode_block
from dualgap.runtime.parallel import count_cores
from dualgap.solver import warmup
from dualgap.storage.stored_blocks import StoredBlock, decode_stored_blocks

MODULE_NAME = "dualgap.cluster.compiler_process"
# Each of the four processes takes up to 0.4 GB.
MIN_MEMORY_BYTES = 2 * 2**30


def load_storage_kernels() -> None:
    """Load the kernels that select rows and read their times, and those for stored weights."""
    rows, _ = normalize_rows(np.array([0, 2]), np.array([0, 1]), np.array([1.0, 2.0]), np.ones(1))
    block = encode_block(replace(rows, times=np.zeros(1, np.int64)), EMPTY_DICTIONARY)
    count_sample(decode_stored_blocks([StoredBlock(memoryview(block), EMPTY_DICTIONARY)]))
    convert_batches(MAX_DENSE_FEATURE_COUNT + 1, []).take(np.zeros(1, np.int64))
    import_weight_changes()


KERNEL_LOADERS = {
    "block": warmup.load_block_kernels,
    "scan": warmup.load_scan_kernel,
    "pass": warmup.load_pass_kernel,
    "storage": load_storage_kernels,
    "round": warmup.load_round_kernels,  # It calls kernels of the other groups.
}


class _CompilerStarter(event.Listener):  # type: ignore[misc]
    """Runs the processes at the first kernel that is not in the cache."""

    def __init__(self) -> None:
        self._has_started = False

    def on_start(self, compilation: Any) -> None:
        if self._has_started:
            return
        self._has_started = True
        cache_path = compilation.data["dispatcher"].stats.cache_path
        if cache_path and os.access(cache_path, os.W_OK):
            *names, last_name = KERNEL_LOADERS
            is_parallel = count_cores() > 1 and read_memory_limit() >= MIN_MEMORY_BYTES
            for batch in [names] if is_parallel else [[name] for name in names]:
                _compile_groups(batch)
            _compile_groups([last_name])

    def on_end(self, _: Any) -> None:
        pass


def _compile_groups(names: Sequence[str]) -> None:
    streams = subprocess.DEVNULL, subprocess.DEVNULL, None
    start_process = partial(start_module, MODULE_NAME, streams=streams, is_detached=True)
    for process in [start_process([name, str(os.getpid())]) for name in names]:
        process.wait()


def load_kernels_in_parallel() -> None:
    """Load all kernels of a node. With a complete cache, it starts no process."""
    with event.install_listener("numba:compile", _CompilerStarter()):
        warmup.load_block_kernels()
        warmup.load_round_kernels()
        load_storage_kernels()


def load_all_kernels() -> None:
    """Include those of parsers and importing clients, which otherwise compile on use."""
    from dualgap.ingest import parser_service

    load_kernels_in_parallel()
    parser_service.load_kernels()


if __name__ == "__main__":
    if sys.argv[2:]:
        kill_on_parent_exit(int(sys.argv[2]))
    exclude_unused_modules()
    with freeze_new_objects():
        (KERNEL_LOADERS[sys.argv[1]] if sys.argv[1:] else load_all_kernels)()
    os._exit(0)
