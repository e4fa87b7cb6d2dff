"""The arguments of `--on-workers --replace` decide a deletion, never an absent file."""

import json
import shutil

import pytest

from dualgap import Client
from dualgap.cli.main import main
from dualgap.errors import InvalidInputError, UnavailableError
from tests.ingest.scenarios import (
    A,
    B,
    C,
    D,
    E,
    Refusal,
    Step,
    cut_last_value,
    flip_label,
    format_log,
    run_scenario,
)
from tests.ingest.support import start_worker_disks, write_content, write_rows

LOG = format_log(600)
REPLACE = "--replace"
KEEP, DELETE = f"{REPLACE} --missing=keep", f"{REPLACE} --missing=delete"
OVERWRITE = f"{REPLACE} --overwrite"
OTHER_FILES = {"a/hour-2": A, "b/hour-3": B}
STORED_FILES = {"a/hour-1": LOG} | OTHER_FILES

# The files after a fault, the new rows among them, and the absent workers. Each state is also the
# result of a removal by the owner, or of a move to a disk that was then lost or reverted.
LOSSES = {
    "oldest_file_omitted_by_a_restore": (OTHER_FILES, [], ""),
    "restore_followed_by_a_new_file": (OTHER_FILES | {"a/hour-4": C}, [C], ""),
    "emptied_file": (OTHER_FILES | {"a/hour-1": b""}, [], ""),
    "blank_file": (OTHER_FILES | {"a/hour-1": b"\n"}, [], ""),
    "emptied_compressed_file": (OTHER_FILES | {"a/hour-1.gz": b""}, [], ""),
    "truncated_file": (OTHER_FILES | {"a/hour-1": format_log(300)}, [], ""),
    "truncated_to_two_rows": (OTHER_FILES | {"a/hour-1": format_log(2)}, [], ""),
    "truncated_within_the_last_line": (OTHER_FILES | {"a/hour-1": cut_last_value(LOG)}, [], ""),
    "renamed_and_truncated": (OTHER_FILES | {"a/archive": format_log(300)}, [], ""),
    "only_a_lagging_copy": (OTHER_FILES | {"c/hour-1": format_log(590)}, [], ""),
    "new_disk_with_the_same_name": (OTHER_FILES | {"a/hour-1": C}, [C], ""),
    "same_name_on_another_worker": (OTHER_FILES | {"c/hour-1": C}, [C], ""),
    "moved_to_an_absent_worker": (OTHER_FILES | {"c/hour-1": LOG}, [], "c"),
}

SCENARIOS = {
    "window_slides_by_its_paths": [
        Step({"a/day-1/web": A, "b/day-2/web": B}, [A, B], REPLACE, "day-1 day-2"),
        Step(
            {"a/day-1/web": A, "b/day-2/web": B, "a/day-3/web": C}, [B, C], REPLACE, "day-2 day-3"
        ),
        Step({"a/day-3/web": C, "c/day-4/web": D}, [C, D], REPLACE, "day-3 day-4"),
        Step({"c/day-10/web": E}, [E], REPLACE, "day-10"),
    ],
    "name_that_extends_a_named_path_is_outside": [
        Step({"a/day-1/web": A, "a/day-10/web": B}, [A, B]),
        Step({"a/day-1/web": A}, [A], REPLACE, "day-1"),
    ],
    "window_slides_with_missing_delete": [
        Step({f"a/hour-{hour % 24}": A, f"a/hour-{(hour + 1) % 24}": B}, expected, DELETE)
        for hour, expected in ((22, [A, B]), (23, [B, A]))
    ],
    "window_slides_while_workers_are_absent": [
        Step(files := {"a/1": A, "b/2": B, "c/3": C}, [A, B, C], REPLACE),
        Step(files, [C], REPLACE, "3", absent_workers="ab"),
    ],
    "removed_named_directory": [
        Step({"a/day-1/web": A, "a/day-2/web": B}, [A, B], REPLACE, "day-1 day-2"),
        Step({"a/day-2/web": B}, Refusal("day-1/web", "--missing"), REPLACE, "day-1 day-2"),
        Step({"a/day-2/web": B}, [A, B], KEEP, "day-1 day-2"),
        Step({"a/day-2/web": B}, [B], REPLACE, "day-2"),
    ],
    "path_without_files": [
        Step({"a/day-1/web": A}, Refusal("no worker has files", "day-2"), paths="day-2"),
        Step({"a/day-1/web": A}, [A]),
        Step({"a/day-1/web": A}, Refusal("no worker has files", "day-2"), DELETE, "day-1 day-2"),
    ],
    "refusal_names_each_missing_file": [
        Step(STORED_FILES, [LOG, A, B], REPLACE),
        Step({"b/hour-3": B}, Refusal("hour-1", "hour-2"), REPLACE),
    ],
    "all_files_are_lost": [
        Step(STORED_FILES, [LOG, A, B], REPLACE),
        *(Step({"a/hour-4": b""}, Refusal(), options) for options in (REPLACE, DELETE)),
    ],
    "workers_return_intact_with_a_correction": [
        Step(files := STORED_FILES | {"c/hour-4": C}, [LOG, A, B, C], REPLACE),
        Step(files, Refusal("hour-1", "--missing"), REPLACE, absent_workers="ab"),
        Step(files, [LOG, A, B, C], KEEP, absent_workers="ab"),
        Step(files, [LOG, A, B, C], REPLACE),
        Step(files := files | {"a/hour-1": flip_label(LOG, 250)}, Refusal("hour-1"), REPLACE),
        Step(files, Refusal("hour-1"), KEEP),
        Step(files, [flip_label(LOG, 250), A, B, C], OVERWRITE),
        Step(OTHER_FILES, [A, B], REPLACE, "hour-2 hour-3"),
    ],
    "truncated_file_gains_other_rows": [
        Step({"a/log": LOG}, [LOG], REPLACE),
        Step(files := {"a/log": format_log(300) + A}, Refusal("log"), REPLACE),
        Step(files, Refusal("log"), KEEP),
        Step(files, [format_log(300) + A], OVERWRITE),
    ],
    "overwrite_excuses_no_absent_file": [
        Step(STORED_FILES, [LOG, A, B], REPLACE),
        Step({"a/hour-1": C, "b/hour-3": B}, Refusal("hour-2", "--missing"), OVERWRITE),
        Step({"a/hour-1": C, "b/hour-3": B}, [C, A, B], f"{KEEP} --overwrite"),
    ],
    "overwrite_keeps_the_same_name_of_a_lost_disk": [
        Step({"a/part-0": A}, [A]),
        Step({"a/part-0": A, "b/part-0": B}, [A, B]),
        Step({"b/part-0": C}, Refusal("part-0", "--missing"), OVERWRITE),
        Step({"b/part-0": C}, [A, C], "--overwrite"),
    ],
    "moves_renames_and_compression_lose_nothing": [
        Step(STORED_FILES, [LOG, A, B], REPLACE),
        Step(OTHER_FILES | {"c/hour-1.gz": LOG}, [LOG, A, B], REPLACE),
        Step(OTHER_FILES | {"b/archive/first": format_log(900)}, [format_log(900), A, B], REPLACE),
    ],
    "copy_stands_in_for_a_lost_file": [
        Step({"a/hour-1": A, "b/copy": A}, [A], REPLACE),
        Step({"b/copy": A}, [A], REPLACE),
    ],
    "last_listed_path_decides": [
        Step({"a/new/web": A, "a/new/app": B, "a/old/app": C}, [B, A, C]),
        Step({"b/old/web": A, "a/new/app": B, "a/old/app": C}, [B, A, C]),
        Step({"a/old/app": C}, Refusal("web", "--missing"), REPLACE, "old"),
        Step({"a/new/app": B}, [B], REPLACE, "new"),
    ],
    "lagging_copy_catches_up": [
        Step({"a/log": LOG, "b/log": format_log(590)}, [LOG], REPLACE),
        Step({"b/log": format_log(590)}, [LOG], KEEP),
        Step({"b/log": format_log(800)}, [format_log(800)], REPLACE),
    ],
}


@pytest.mark.parametrize("name", SCENARIOS)
def test_arguments_decide_a_deletion(disks, name):
    run_scenario(disks, SCENARIOS[name])


@pytest.mark.parametrize("name", LOSSES)
def test_lost_file_keeps_its_partition_until_a_deletion_is_stated(disks, name):
    files, added, absent_workers = LOSSES[name]
    refusal = Step(files, Refusal("hour-1", "--missing"), REPLACE, ".", absent_workers)
    steps = [
        Step(STORED_FILES, [LOG, A, B], REPLACE),
        refusal,
        Step(files, [LOG, A, B, *added], KEEP, ".", absent_workers),
        refusal,
        Step(OTHER_FILES, [A, B], DELETE),
    ]
    run_scenario(disks, steps)


@pytest.mark.parametrize("name", LOSSES)
def test_restored_file_ends_the_refusals(disks, name):
    files, _, absent_workers = LOSSES[name]
    steps = [
        Step(STORED_FILES, [LOG, A, B]),
        Step(files, Refusal("hour-1"), REPLACE, ".", absent_workers),
        Step(STORED_FILES, [LOG, A, B], REPLACE),
    ]
    run_scenario(disks, steps)


def test_file_of_a_local_import_is_lost_with_the_worker_that_later_listed_it(disks):
    paths = [write_rows(disks / f"a/logs/hour-{hour}", hour) for hour in (1, 2)]
    disks.client.import_files(disks.dataset, paths)
    shutil.move(paths[0], disks / "b/logs")
    assert disks.import_files(replace=False) == [1, 2]
    disks.replace_disk("b")
    with pytest.raises(InvalidInputError, match="hour-1"):
        disks.import_files()


def test_named_link_that_vanishes_with_its_disk_is_inside_the_paths(disks):
    write_rows(disks / "a/mount/data/hour-1", 1)
    write_rows(disks / "b/current/hour-2", 2)
    (disks / "a/current").symlink_to("mount/data")
    assert disks.import_files("current") == [1, 2]
    disks.replace_disk("a")
    with pytest.raises(InvalidInputError, match="hour-1"):
        disks.import_files("current")


@pytest.mark.parametrize("spelling", ["logs/", "./logs", ".", "logs/../logs", "{a}/logs"])
def test_other_spelling_of_a_path_puts_no_partition_outside(disks, spelling):
    paths = [write_rows(disks / f"a/logs/hour-{hour}", hour) for hour in (1, 2)]
    disks.import_files()
    paths[0].unlink()
    with pytest.raises(InvalidInputError):
        disks.import_files(spelling.format(a=disks / "a"))
    assert disks.list_row_counts() == [1, 2]


def test_listing_writes_no_file(disks):
    path = write_content(disks / "a/logs/hour-1", A)
    disks.import_files()
    assert [item for item in disks.directory.glob("[abc]/**/*") if item.is_file()] == [path]


def test_command_exits_with_2_and_prints_its_plan(disks, capsys):
    def run_import(options):
        arguments = f"import logs --on-workers --replace --dataset {disks.dataset} --json {options}"
        return main([*arguments.split(), "--cluster", disks.cluster.url]), capsys.readouterr()

    paths = [write_rows(disks / f"a/logs/hour-{hour}", hour) for hour in (1, 2)]
    disks.import_files()
    paths[0].rename(disks / "a/hour-1")
    write_rows(disks / "b/logs/hour-3", 3)
    for options in ("", "--dry-run", "--missing delete --overwrite --append"):
        assert run_import(options)[0] == 2
    status, output = run_import("--missing delete --dry-run")
    plan = json.loads(output.out)
    assert (status, plan["added"], plan["deleted"]) == (0, ["logs/hour-3"], ["logs/hour-1"])
    assert disks.list_row_counts() == [1, 2]
    status, output = run_import("--missing keep")
    assert (status, json.loads(output.out)["kept_partition_count"]) == (0, 1)
    assert (run_import("--missing delete")[0], disks.list_row_counts()) == (0, [2, 3])


def test_stopped_worker_is_awaited_until_it_is_drained(tmp_path):
    """Another worker has its address and its disk."""
    with start_worker_disks(tmp_path) as disks:
        write_rows(disks / "a/logs/hour-1", 1)
        write_rows(disks / "b/logs/hour-2", 2)
        disks.import_files()
        disks.stop_worker("a")
        disks.start_worker("renamed", "a", disks.addresses["a"])
        with (
            Client(disks.cluster.urls, retry_timeout=3) as client,
            pytest.raises(UnavailableError, match="a: worker renamed has its address"),
        ):
            client.import_files("logs", "logs", on_workers=True)
        disks.client.drain_node("a")
        assert disks.import_files() == [1, 2]
        disks.stop_worker("b")
        disks.client.drain_node("b")
        with pytest.raises(InvalidInputError, match="hour-2"):
            disks.import_files()
        assert disks.import_files(missing="keep") == [1, 2]
        assert disks.import_files(missing="delete") == [1]


def test_earlier_partition_of_a_reused_path_is_not_reported_as_gone(disks):
    steps = [
        Step({"a/log": A}, [A]),
        Step({"a/log": B}, [A, B], "--append"),
        Step({"a/log": B}, Refusal("logs/log on a (an earlier file with this path)"), OVERWRITE),
        Step({"a/log": B}, [B], DELETE),
    ]
    run_scenario(disks, steps)
