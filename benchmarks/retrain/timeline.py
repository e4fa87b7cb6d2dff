"""Prints where the time of each stage went, from logs written with DUALGAP_LOG_LEVEL=debug.

    python -m benchmarks.retrain.timeline RESULT.json LOG_DIRECTORY

A step is the requests of one type and attempt. Its start counts from the stage's start, and the
times at which half, 90% and all of its machines had finished count from that start. The shares are
those of the machines' core time until 90% had finished:

computing  The node's processes ran.
system     Other processes, the kernel or the hypervisor had the core.
fault      It was idle in an injected fault.
network    It was idle while the machine transferred data.
disk       It was idle while the disk was busy.
serial     It was idle while the node computed on other cores.
waiting    It was idle for other machines.

The last machine's core-seconds and bytes are relative to the median machine's.
"""

import argparse
import json
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path

import numpy as np

from benchmarks.retrain.node_logs import Samples, Span, read_logs
from benchmarks.retrain.stages import Result

STEP_PREFIXES = ("ImportWorker", "Audit", "Load", "Run", "SumUpdates", "ApplyStep", "ReadModel")
ACTIVITIES = "computing", "system", "fault", "network", "disk", "serial", "waiting"
MIN_PHASE_SECONDS = 0.05


def print_table(header: Iterable[str], rows: Iterable[Iterable[object]]) -> None:
    header = list(header)
    for row in (header, ["---"] * len(header), *rows):
        cells = (f"{cell:.3g}" if isinstance(cell, float) else str(cell) for cell in row)
        print("|", " | ".join(cells), "|")
    print()


def describe_step(
    spans: list[Span], phases: list[Span], samples: dict[str, Samples], stage_start: float
) -> list[object]:
    start = min(span.start for span in spans)
    last_spans = {span.node: span for span in sorted(spans, key=lambda span: span.stop)}
    stops = [span.stop for span in last_spans.values()]
    quantiles = np.quantile(stops, [0.5, 0.9, 1], method="inverted_cdf")
    usage = [
        samples[item.machine].measure_interval(start, quantiles[1]) for item in last_spans.values()
    ]
    seconds = np.array([sum(item[key] for item in usage) for key in ACTIVITIES])
    shares = [f"{share:.0%}" for share in seconds / max(seconds.sum(), 1e-9)]
    return [
        *(spans[0].name, len(stops), f"{start - stage_start:.1f}", *(quantiles - start), *shares),
        describe_last_machine(list(last_spans.values()), samples, start),
        describe_phases(last_spans, phases),
    ]


def describe_last_machine(spans: list[Span], samples: dict[str, Samples], start: float) -> str:
    spans = sorted(spans, key=lambda span: span.stop)
    usage = [samples[span.machine].measure_interval(start, span.stop) for span in spans]
    work = np.array(
        [
            [item["cpu_seconds"], item["sent_megabytes"] + item["received_megabytes"]]
            for item in usage
        ]
    )
    median = np.median(work, axis=0).clip(0.01)
    cpu_ratio, byte_ratio = work[-1] / median
    activity = max(ACTIVITIES, key=usage[-1].__getitem__)
    text = f"{spans[-1].machine}: {activity}, {cpu_ratio:.1f}x {median[0]:.1f} core-s, "
    return text + f"{byte_ratio:.1f}x {median[1]:.0f} MB" + ("" if spans[-1].is_ok else ", failed")


def describe_phases(spans: dict[str, Span], phases: list[Span]) -> str:
    """Return the median seconds of the phases that ended during their node's span."""
    seconds = defaultdict[str, list[float]](list)
    for phase in phases:
        if (span := spans.get(phase.node)) and span.start - 0.002 <= phase.start <= span.stop:
            seconds[phase.name].append(phase.stop - phase.start)
    medians = {name: np.median(values) for name, values in seconds.items()}
    return ", ".join(
        f"{key} {value:.2g}" for key, value in medians.items() if value >= MIN_PHASE_SECONDS
    )


def print_stage(stage: Result, spans: list[Span], samples: dict[str, Samples]) -> None:
    start, total = stage["phases"][0]["wall_time"], stage["phases"][-1]
    spans = sorted(
        (span for span in spans if 0 <= span.start - start <= total["seconds"]),
        key=lambda span: span.start,
    )
    steps, calls = defaultdict(list), defaultdict(list)
    for span in spans:
        if span.event == "request_served" and span.name.startswith(STEP_PREFIXES):
            key = span.name, span.attempt
            if span.name.startswith("Load"):  # Each load has its own id.
                key = span.name, str(sum(name == "RunAttempt" for name, _ in steps))
            steps[key].append(span)
        elif span.event == "call_ended":
            calls[span.machine.partition("-")[0], span.name].append(span)
    phases = [span for span in spans if span.event == "phase_ended"]
    times = (f"{item['phase']} {item['seconds']:.1f} s" for item in stage["phases"])
    print(f"### {stage['stage']}: {', '.join(times)}\n")
    header = "Step", "Machines", "Start", "50%", "90%", "Last", *ACTIVITIES, "The last", "Phases"
    print_table(header, (describe_step(step, phases, samples, start) for step in steps.values()))
    rows = []
    for (role, name), items in sorted(calls.items()):
        quantiles = np.quantile([span.stop - span.start for span in items], [0.5, 0.99, 1])
        rows.append([role, name, len(items), sum(not span.is_ok for span in items), *quantiles])
    reads = (stage[f"read_{key}_seconds"] for key in ("median", "p99", "max"))
    rows.append(["poller", "GET version", stage["reads"], stage["refused_reads"], *reads])
    print_table(["Caller", "Request", "Count", "Failed", "Median", "99%", "Maximum"], rows)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("result", type=Path)
    parser.add_argument("log_directory", type=Path)
    arguments = parser.parse_args()
    spans, samples = read_logs(arguments.log_directory)
    for stage in json.loads(arguments.result.read_text())["stages"]:
        print_stage(stage, spans, samples)


if __name__ == "__main__":
    main()
