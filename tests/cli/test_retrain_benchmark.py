import json
import subprocess
import sys
from pathlib import Path

import pytest

from benchmarks.retrain.faults import FaultSchedule
from benchmarks.retrain.presets import PRESETS
from benchmarks.retrain.usage import UsageLog


def test_stages_run_on_generated_logs(tmp_path):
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
    assert audit["audit"]["gap"] == pytest.approx(preemption["train"]["gap"], rel=0.01)
    for key in ("worker_core_seconds", "worker_gigabytes", "worker_peak_gigabytes"):
        assert cold["total"][key] > 0
    assert not list(tmp_path.glob("cluster-*"))


def test_faults_of_the_target_size():
    def list_workers(state, now):
        return {i for i in range(64) if faults.select_state(f"worker-{i}", now) == state}

    faults = FaultSchedule(PRESETS["target"], 0)
    assert len(list_workers("running", 0)) == 64
    faults.has_stragglers = True
    assert len(list_workers("slow", 0)) == 3
    assert list_workers("slow", 0) == list_workers("slow", 29) != list_workers("slow", 30)
    faults.schedule_preemption(100)
    assert [len(list_workers("preempted", now)) for now in (104, 105, 164, 165)] == [0, 16, 16, 0]


def test_usage_continues_after_a_restart_and_ignores_one_incomplete_sample():
    usage = UsageLog()
    usage.cpu_seconds["worker-0"] = list(enumerate([10, 11, 2, 13, 14, 14, 0, 0, 1, 2]))
    assert usage.summarize_interval(0, 9, 0) == {"core_seconds": 6, "worker_core_seconds": 6}
