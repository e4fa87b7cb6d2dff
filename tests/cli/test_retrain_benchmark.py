import json
import subprocess
import sys
from pathlib import Path

import pytest

from benchmarks.retrain.presets import PRESETS
from benchmarks.retrain.usage import UsageLog


def test_stages_run_on_generated_logs(tmp_path, monkeypatch):
    monkeypatch.setenv("DUALGAP_LOG_LEVEL", "debug")
    options = ["--rows=30000", "--features=4096", "--workers=2", "--shards=2", "--readers=1"]
    options += ["--stages=cold,preemption,audit", "--time-scale=0.1"]
    options += [f"--directory={tmp_path}", f"--output={tmp_path / 'result.json'}"]
    command = [sys.executable, "-m", "benchmarks.retrain", "smoke", *options]
    subprocess.run(command, check=True, cwd=Path(__file__).parents[2])
    cold, preemption, audit = (
        {phase["phase"]: phase for phase in stage["phases"]}
        for stage in json.loads((tmp_path / "result.json").read_text())["stages"]
    )
    assert cold["import"]["rows"] == 30000
    assert preemption["import"]["rows"] == pytest.approx(30000 * 10 / (7 * 132), abs=1)
    assert cold["train"]["gap"] <= 1e-4
    # The audit evaluates the duals that a last pass only bounds.
    assert -1e-12 < preemption["train"]["gap"] - audit["audit"]["gap"] < 1e-5
    for key in ("worker_core_seconds", "worker_gigabytes", "worker_peak_gigabytes"):
        assert cold["total"][key] > 0
    assert not list(tmp_path.glob("cluster-*"))
    command = [sys.executable, "-m", "benchmarks.retrain.timeline", tmp_path / "result.json"]
    command.append(tmp_path / "node-logs")
    timeline = subprocess.check_output(command, cwd=Path(__file__).parents[2], text=True)
    for step in ("ImportWorker", "RunAttempt", "ApplyStep", "ReadModel"):
        assert f"| {step}" in timeline


def test_faults_of_the_target_size():
    def list_workers(state, now, certified_count, running_count=0):
        states = ["certified"] * certified_count + ["running"] * running_count
        jobs = [{"state": value, "submitted_at": 100 * i} for i, value in enumerate(states)][::-1]
        names = (f"worker-{i}" for i in range(64))
        return {name for name in names if preset.select_state(name, now, jobs) == state}

    preset = PRESETS["target"]
    assert [len(list_workers("slow", 0, count)) for count in range(7)] == [3, 3, 3, 3, 0, 3, 0]
    assert list_workers("slow", 0, 0) == list_workers("slow", 29, 0) != list_workers("slow", 30, 0)
    assert not list_workers("preempted", 405, 4, 1)
    assert [len(list_workers("preempted", now, 5, 1)) for now in (504, 505)] == [0, 16]
    assert [len(list_workers("preempted", now, 6)) for now in (564, 565)] == [16, 0]
    assert list_workers("running", 505, 5, 1) >= {
        f"worker-{i}" for i in range(64) if not preset.is_fault_candidate(f"worker-{i}", 505)
    }


def test_usage_continues_after_a_restart_and_ignores_one_incomplete_sample():
    usage = UsageLog()
    usage.cpu_seconds["worker-0"] = list(enumerate([10, 11, 2, 13, 14, 14, 0, 0, 1, 2]))
    assert usage.summarize_interval(0, 9, 0) == {"core_seconds": 6, "worker_core_seconds": 6}
