"""Generates a preset's files, and runs its nodes and readers on this machine."""

import contextlib
import itertools
import os
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from benchmarks.retrain.faults import FaultSchedule
from benchmarks.retrain.options import format_field_options
from benchmarks.retrain.presets import Preset
from benchmarks.retrain.product import has_time_column_option, list_import_options
from dualgap.cluster.ports import PortReservations

REPOSITORY = Path(__file__).parents[2]
GENERATE_COMMAND = [sys.executable, "-m", "dualgap", "generate"]


def generate_files(preset: Preset, directory: Path) -> list[Path]:
    """Return each worker's import directory. Complete ones of an earlier run are reused."""
    core_count = len(os.sched_getaffinity(0))
    name = f"logs-{preset.rows}-{preset.files_per_hour}-{preset.shards}"

    def generate_shard(index: int) -> Path:
        path = directory / name / f"worker-{index}"
        if not path.exists():
            options = preset.format_generate_options(index)
            options.append(f"--threads={max(1, core_count // preset.workers)}")
            partial_path = path.with_suffix(".partial")
            command = [*GENERATE_COMMAND, partial_path, *options]
            subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
            partial_path.rename(path)
        (path / ".dualgap-imported").unlink(missing_ok=True)
        return path

    with ThreadPoolExecutor(core_count) as executor:
        return list(executor.map(generate_shard, range(preset.workers)))


def compile_kernels(bin_directory: Path) -> None:
    """Run a small job, so that no stage includes the compilation after an installation."""
    with tempfile.TemporaryDirectory() as directory:
        options = {"cwd": directory, "check": True, "capture_output": True, "text": True}
        command = [*GENERATE_COMMAND, "logs", "--schema=logs", "--hours=1", "--rows=20000"]
        subprocess.run(command, **options)
        import_options = list_import_options(has_time_column_option(bin_directory))
        command = [bin_directory / "dualgap", "train", "logs", "--workers=2", *import_options]
        subprocess.run(command, **options)


class LocalCluster:
    """If the workers need only some of the cores, all other processes get the remaining ones."""

    def __init__(
        self, preset: Preset, bin_directory: Path, base_port: int | None, worker_options: list[str]
    ) -> None:
        self.supervisors: dict[str, subprocess.Popen[bytes]] = {}
        self._preset, self._bin_directory = preset, bin_directory
        self._worker_options = worker_options
        self._reservations = PortReservations()
        self._ports = iter(self._reservations.reserve_unused_port, None)
        if base_port:
            self._ports = itertools.count(base_port)
        counts = {
            "metadata": preset.metadata_nodes,
            "coordinator": preset.replica_count,
            "server": preset.servers,
            "worker": preset.workers,
        }
        self._addresses = {
            role: [f"127.0.0.1:{next(self._ports)}" for _ in range(count)]
            for role, count in counts.items()
        }
        self.urls = [f"http://{address}" for address in self._addresses["coordinator"]]
        cores = sorted(os.sched_getaffinity(0))
        self.worker_cores = cores[: preset.workers * preset.threads]
        self._other_cores = cores[len(self.worker_cores) :] or cores

    @contextlib.contextmanager
    def run_nodes(self, directory: Path, report_address: str) -> Iterator[None]:
        """The nodes' data is deleted afterwards, and their logs remain in directory/node-logs."""
        import_directories = generate_files(self._preset, directory)
        compile_kernels(self._bin_directory)
        log_directory = directory / "node-logs"
        log_directory.mkdir(exist_ok=True)
        data_directory = Path(tempfile.mkdtemp(prefix="cluster-", dir=directory))
        commands = dict(self._create_node_commands(data_directory, import_directories))
        commands["readers"] = [
            *(self._bin_directory / "python", "-m", "benchmarks.retrain.readers"),
            *("--cluster", ",".join(self.urls), "--report-to", report_address),
            f"--count={self._preset.readers}",
        ]
        try:
            for name, command in commands.items():
                cores = self.worker_cores if name.startswith("worker") else self._other_cores
                prefix = ["taskset", "--cpu-list", ",".join(map(str, cores)), sys.executable]
                prefix += ["-m", "benchmarks.retrain.supervisor", "--report-to", report_address]
                prefix += ["--cluster", ",".join(self.urls)]
                prefix += format_field_options(self._preset, FaultSchedule)
                with (log_directory / f"{name}.log").open("w") as log:
                    self.supervisors[name] = subprocess.Popen(
                        [*prefix, "--name", name, "--", *command],
                        stdout=log,
                        stderr=log,
                        cwd=REPOSITORY,
                    )
            yield
        finally:
            for process in self.supervisors.values():
                process.terminate()
            for process in self.supervisors.values():
                process.wait()
            shutil.rmtree(data_directory)

    def _create_node_commands(
        self, directory: Path, import_directories: list[Path]
    ) -> Iterator[tuple[str, list[str | Path]]]:
        members = self._addresses["metadata"]
        endpoints = ",".join(f"http://{address}" for address in members)
        peer_ports = ",".join(str(next(self._ports)) for _ in members)
        for role, addresses in self._addresses.items():
            for index, address in enumerate(addresses):
                name = f"{role}-{index}"
                command = [self._bin_directory / "dualgap", role, f"--listen={address}"]
                command += ["--data-directory", directory / name, f"--node-id={name}"]
                command += ["--metadata-endpoints", endpoints or f"sqlite:///{directory}/metadata"]
                if role == "metadata":
                    command += [f"--peer-ports={peer_ports}", f"--ready-port={next(self._ports)}"]
                if role == "worker":
                    command += [f"--threads={self._preset.threads}", *self._worker_options]
                    command.append(f"--import-directory={import_directories[index]}")
                yield name, command
