"""The stages of the main job, each of which is a sequence of timed phases."""

import contextlib
import itertools
import resource
import subprocess
import time
from collections import Counter
from collections.abc import Callable, Iterator, Mapping
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

from benchmarks.retrain.monitor import Monitor
from benchmarks.retrain.presets import WINDOW_HOURS
from benchmarks.retrain.product import LABEL_COLUMNS, BenchmarkError, Product
from benchmarks.retrain.roofline import Cost, Roofline
from dualgap.synthetic.log_schema import MARKETS

STAGES = ("cold", "refresh", "undisturbed", "preemption", "sharing", "audit")
REFRESH_STAGES = STAGES[1:-1]
# Byte counts arrive with the nodes' heartbeats, so a stage's last ones arrive after it.
REPORT_DELAY_SECONDS = 2.5
Result = dict[str, Any]


class Benchmark:
    """Each stage adds its figures to results as it goes, so that a failure loses none."""

    def __init__(
        self,
        product: Product,
        monitor: Monitor,
        roofline: Roofline,
        supervisors: Mapping[str, subprocess.Popen[bytes]],
    ) -> None:
        self.results: list[Result] = []
        self._product, self._monitor = product, monitor
        self._roofline, self._supervisors = roofline, supervisors
        self._preset = product.preset
        self._window = range(WINDOW_HOURS)
        self._replacement_time = 0.0

    def run_stage(self, stage: str) -> None:
        self._wait_until(self._is_cluster_complete, "the start of all nodes and readers")
        idle_seconds = self._preset.idle_seconds if stage in REFRESH_STAGES else 0
        time.sleep(REPORT_DELAY_SECONDS + idle_seconds)
        self._monitor.pop_measurements()
        result: Result = {"stage": stage, "phases": []}
        self.results.append(result)
        try:
            if stage == "audit":
                with self._measure_phase("audit", {}) as phase:
                    phase["gap"] = self._product.audit_version()["gap"]
            elif stage == "sharing":
                self._refresh_beside_small_models(result)
            else:
                self._retrain_model(stage)
        except BenchmarkError as error:
            result["error"] = str(error)
            raise
        finally:
            result.update(self._monitor.pop_measurements())
            time.sleep(REPORT_DELAY_SECONDS)
            self._summarize_phases(result)
        self._product.verify_window(self._window)
        if result["backward_reads"]:
            raise BenchmarkError(f"backward_reads={result['backward_reads']}")

    def _refresh_beside_small_models(self, result: Result) -> None:
        """The refresh starts once the first of them is active. Its core-seconds include theirs."""

        def train_model(market: str, label_column: str) -> Result:
            job = self._product.train_small_model(market, label_column)
            return job | {"seconds": time.monotonic() - start_time}

        start_time, pairs = time.monotonic(), list(itertools.product(MARKETS, LABEL_COLUMNS))
        with ThreadPoolExecutor(len(pairs)) as executor:
            futures = [executor.submit(train_model, *pair) for pair in pairs]
            self._wait_until(
                lambda: any(map(Future.done, futures)) or self._product.count_active_jobs() > 0,
                "the submission of a small model",
            )
            result["refresh_start_seconds"] = time.monotonic() - start_time
            self._retrain_model("sharing")
            result["small_models"] = jobs = [future.result() for future in futures]
        result["small_model_seconds"] = max(job["seconds"] for job in jobs)
        for name in "train_seconds", "queued_seconds", "rounds":
            result[f"max_small_model_{name}"] = max(job[name] for job in jobs)

    def _retrain_model(self, stage: str) -> None:
        is_warm, hours = stage != "cold", self._window
        if is_warm:
            hours = range(hours.stop, hours.stop + 1)
            self._window = range(hours.stop - WINDOW_HOURS, hours.stop)
        row_count = sum(self._preset.list_file_rows(hours))
        with self._measure_phase("import", self._roofline.compute_import(row_count)) as phase:
            phase["rows"] = self._product.import_hours(hours)["added_row_count"]
        if is_warm and not self._product.has_event_time:
            with self._measure_phase("expire", {}):
                self._product.expire_hours()
        with self._measure_phase("train", self._roofline.compute_job(is_warm)) as train_phase:
            job = self._product.train_model(is_warm)
            train_phase.update(rounds=job["rounds"], gap=job["gap"])
            train_phase["job_gigabytes"] = job["bytes_sent"] / 1e9
        certification_time = time.time()
        with self._measure_phase("read", self._roofline.compute_downloads()):
            self._wait_until(lambda: self._have_readers_loaded(job["version"]), "the readers")
        job = self._product.get_job(job["job"])
        train_phase["round_history"] = job["round_history"]
        if stage == "preemption":
            preemption_time, self._replacement_time = self._preset.compute_preemption_interval(job)
            self.results[-1]["is_preempted_during_job"] = preemption_time < certification_time

    @contextlib.contextmanager
    def _measure_phase(self, name: str, roofline: Cost) -> Iterator[Result]:
        phase: Result = {"phase": name, "roofline": roofline, "start_time": time.monotonic()}
        phase["wall_time"] = time.time()
        self.results[-1]["phases"].append(phase)
        start_seconds = _get_command_cpu_seconds()
        try:
            yield phase
        finally:
            phase["stop_time"] = time.monotonic()
            phase["client_core_seconds"] = _get_command_cpu_seconds() - start_seconds

    def _summarize_phases(self, result: Result) -> None:
        phases, roofline = result["phases"], Counter[str]()
        for phase in phases:
            roofline.update(phase["roofline"])
        total = {
            "phase": "total",
            "roofline": dict(roofline),
            "start_time": phases[0]["start_time"],
            "stop_time": phases[-1]["stop_time"],
            "client_core_seconds": sum(phase["client_core_seconds"] for phase in phases),
            "rounds": sum(phase.get("rounds", 0) for phase in phases),
        }
        phases.append(total)
        for phase in phases:
            start_time, stop_time = phase.pop("start_time"), phase.pop("stop_time")
            phase["seconds"] = stop_time - start_time
            byte_delay = REPORT_DELAY_SECONDS if phase is total else 0
            phase.update(self._monitor.usage.summarize_interval(start_time, stop_time, byte_delay))
            phase["core_seconds"] += phase["client_core_seconds"]

    def _is_cluster_complete(self) -> bool:
        monitor, preset = self._monitor, self._preset
        return (
            time.time() >= self._replacement_time
            and monitor.live_roles.count("worker") >= preset.workers
            and monitor.live_roles.count("server") >= preset.servers
            and len(monitor.reader_versions) >= preset.readers
            and all(f"worker-{i}" in monitor.usage.cpu_seconds for i in range(preset.workers))
        )

    def _have_readers_loaded(self, version: int) -> bool:
        return list(self._monitor.reader_versions.values()).count(version) >= self._preset.readers

    def _wait_until(self, condition: Callable[[], bool], description: str) -> None:
        deadline = time.monotonic() + self._product.timeout
        while not condition():
            for name, process in self._supervisors.items():
                if process.poll() is not None:
                    raise BenchmarkError(f"{name} has exited; see node-logs/{name}.log")
            if time.monotonic() > deadline:
                raise BenchmarkError(f"{description}: timeout={self._product.timeout:g} s")
            time.sleep(0.02)


def _get_command_cpu_seconds() -> float:
    return sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
