"""A changed file keeps its position, which --half-life and --keep-last read as its age."""

import numpy as np
import pytest

from tests.ingest.scenarios import A, B, C, D, Step, flip_label, format_log, run_scenario
from tests.ingest.support import write_content

LOG = format_log(600)
CORRECTED = flip_label(LOG, 300)
LATER_FILES = {"a/hour=9": A, "a/hour=10": B}
FIRST_STEP = Step({"a/hour=8": LOG} | LATER_FILES, [LOG, A, B])

SCENARIOS = {
    "overwritten_file": [
        FIRST_STEP,
        Step({"a/hour=8": CORRECTED}, [CORRECTED, A, B], "--overwrite"),
        Step({"a/hour=9": C, "a/hour=11": D}, [CORRECTED, C, B, D], "--overwrite"),
    ],
    "correction_in_a_replacement": [
        FIRST_STEP,
        Step({"a/hour=8": CORRECTED} | LATER_FILES, [CORRECTED, A, B], "--replace --overwrite"),
    ],
    "extended_file": [FIRST_STEP, Step({"a/hour=8.gz": format_log(900)}, [format_log(900), A, B])],
    "late_file": [
        Step(LATER_FILES, [A, B]),
        Step(FIRST_STEP.files, [A, B, LOG]),
        Step(FIRST_STEP.files, [LOG, A, B], "--replace"),
    ],
    "renamed_file": [FIRST_STEP, Step(LATER_FILES | {"a/hour=11": LOG}, [A, B, LOG], "--replace")],
    "files_without_rows": [
        Step(files := LATER_FILES | {"a/hour=8": b"", "a/hour=11": b"\n"}, [A, B]),
        Step(files | {"a/hour=12": b""}, [A, B], "--replace"),
        Step(files | {"a/hour=8": LOG}, [A, B, LOG]),
    ],
}
CORRECTIONS = {
    "overwrite": {"overwrite": True},
    "local_replacement": {"replace": True},
    "replacement_on_workers": {"replace": True, "overwrite": True, "on_workers": True},
    "missing_delete": {"replace": True, "missing": "delete", "on_workers": True},
}


@pytest.mark.parametrize("on_workers", [False, True], ids=["local", "on_workers"])
@pytest.mark.parametrize("name", SCENARIOS)
def test_order_of_partitions(disks, name, on_workers):
    run_scenario(disks, SCENARIOS[name], on_workers)


def write_hour(directory, hour, positive_count):
    rows = (f"{int(index < positive_count)} 0:1 1:{hour}.{index:03}e-6\n" for index in range(200))
    write_content(directory / f"hour={hour}", "".join(rows).encode())


@pytest.mark.parametrize("name", CORRECTIONS)
def test_late_labels_do_not_make_the_oldest_hour_the_newest(disks, name):
    client, dataset, directory = disks.client, disks.dataset, disks / "a/logs"
    options = CORRECTIONS[name]
    path = "logs" if options.get("on_workers") else directory
    positive_counts = {8: 100, 9: 20, 10: 10, 11: 4}
    for hour, count in positive_counts.items():
        write_hour(directory, hour, count)
    client.import_files(dataset, path, on_workers=options.get("on_workers", False))
    positive_counts[8] += 10
    write_hour(directory, 8, positive_counts[8])
    (directory / "hour=12").touch()
    client.import_files(dataset, path, **options)

    client.train_model(dataset, dataset, half_life=1, l2=1.0, gap=1e-8)
    model = client.download_model(dataset)
    expected = np.average(list(positive_counts.values()), weights=[1, 2, 4, 8]) / 200
    assert 1 / (1 + np.exp(-model.intercept - model.weights[0])) == pytest.approx(
        expected, abs=1e-3
    )
    deleted = client.delete_partitions(dataset, keep_last=3).deleted
    assert [part.name.rpartition("/")[2] for part in deleted] == ["hour=8"]
