"""Prints the results of the stages, with each roofline in parentheses."""

from benchmarks.retrain.stages import Result

COLUMNS = {
    "seconds": "seconds",
    "core_seconds": "core-seconds",
    "worker_core_seconds": "on workers",
    "gigabytes": "sent GB",
    "rounds": "rounds",
    "worker_peak_gigabytes": "worker GB",
    "server_peak_gigabytes": "server GB",
}
COLUMN_WIDTH = 15


def print_stage(result: Result) -> None:
    for phase in result["phases"]:
        start_seconds = 0.0
        for record in phase.get("round_history", ()):
            times = record["phase_seconds"].items()
            print(
                f"  round {record['round']}: {record['elapsed_seconds'] - start_seconds:.2f} s,",
                f"{record['included_workers']} workers;",
                *(f"{name}={seconds:.2f}" for name, seconds in times if seconds >= 0.005),
            )
            start_seconds = record["elapsed_seconds"]
    _print_row(result["stage"], list(COLUMNS.values()))
    for phase in result["phases"]:
        _print_row(f"  {phase['phase']}", [_format_cell(phase, key) for key in COLUMNS])
    fields = (
        f"{key}={value:.3g}" if isinstance(value, float) else f"{key}={value}"
        for key, value in result.items()
        if not isinstance(value, list)
    )
    print(*fields, end="\n\n", flush=True)


def print_summary(results: list[Result]) -> None:
    """Of a repeated stage, the slowest counts."""
    totals = sorted(
        ((result["stage"], result["phases"][-1]) for result in results),
        key=lambda item: item[1]["seconds"],
    )
    slowest = dict.fromkeys(result["stage"] for result in results) | dict(totals)
    _print_row("slowest", list(COLUMNS.values()))
    for stage, total in slowest.items():
        _print_row(f"  {stage}", [_format_cell(total, key) for key in COLUMNS])
    if {"cold", "refresh"} <= slowest.keys():
        share = slowest["refresh"]["core_seconds"] / slowest["cold"]["core_seconds"]
        print(f"That refresh used {share:.1%} of the core-seconds of the cold start.")


def _format_cell(phase: Result, key: str) -> str:
    def format_number(value: float) -> str:
        return f"{value:.0f}" if value >= 100 else f"{value:.3g}" if value >= 0.001 else "0"

    text = format_number(phase[key]) if key in phase else ""
    return f"{text} ({format_number(phase['roofline'][key])})" if key in phase["roofline"] else text


def _print_row(name: str, cells: list[str]) -> None:
    print(f"{name:13}", *(cell.rjust(COLUMN_WIDTH) for cell in cells))
