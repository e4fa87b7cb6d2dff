"""Rows count once, whatever the name of their file, and new rows are never dropped."""

import gzip

import pytest

from dualgap import create_job_options
from dualgap.errors import ConflictError
from tests.client.problems import create_problem
from tests.ingest.scenarios import (
    A,
    B,
    C,
    D,
    Refusal,
    Step,
    cut_last_value,
    flip_label,
    format_log,
    run_scenario,
)
from tests.ingest.support import LINES, format_rows, write_content, write_lines

SHORT, LOG, LONG = map(format_log, (300, 600, 1000))
CUT, CORRECTED = cut_last_value(LOG), flip_label(LOG, 300)
REVERSED = b"".join(reversed(LINES[:600]))
REMEDIES = "--overwrite", "--append"
# Every file starts with these rows and repeats them, as logs with few distinct rows do.
REPEATED = b"0 0:1\n" * 50

NAME_PAIRS = [
    ("log", "log"),
    ("log", "log.1.gz"),
    ("log.gz", "log.1.gz"),
    ("log.9.gz", "log.10.gz"),
    ("log.1.svm", "log.2.svm.gz"),
    ("web-01.svm", "web-01-2026-01-31T10-00-00.svm"),
    ("log-20260101", "log-20260102"),
    ("backup/log", "log"),
    ("site", "archive"),
]
# The number of a line, and the part of it that a writer has flushed.
CUT_VALUES = [
    *((b"0.699999988079071", length) for length in (3, 6, 16)),
    (b"0.99999999", 1),
    (b"-0.69999999999999996", 7),
    (b"6.999999999999999556e-01", 20),
    (b"0.69999999999999996", 3),
]
CORRECTED_ENDINGS = {
    "value": (b"0 1:99999999", b"0 1:2.5"),
    "label": (b"0 1:1\n", b"1 1:1\n"),
    "other_digit": (b"0 1:0.7 2:25\n", b"0 1:0.6 2:25"),
    "fewer_digits": (b"0 1:0.7 2:25\n", b"0 1:0.7 2:2"),
    "fewer_features": (b"0 1:0.7 2:25\n", b"0 1:0.7"),
}

SCENARIOS = {
    "growth": [Step({"a/log": format_log(count)}, [format_log(count)]) for count in (2, 600, 601)],
    **{
        f"longer_{name}_then_{other}": [
            Step({f"a/{name}": LOG}, [LOG]),
            Step({f"a/{other}": LONG}, [LONG]),
            Step({f"a/{name}": LOG}, [LONG]),
        ]
        for name, other in NAME_PAIRS
    },
    **{
        f"listed_{name}_and_{other}": [
            Step({f"a/{name}": LOG, f"a/{other}": LOG}, [LOG]),
            Step({f"a/{name}": LOG, f"a/{other}": LONG}, [LONG]),
            Step({f"a/{name}": LONG, f"a/{other}": LONG}, [LONG], "--replace"),
        ]
        for name, other in NAME_PAIRS[1:]
    },
    **{
        f"unterminated_{name}_without_{byte_count}_bytes_grows_to_{row_count}_rows": [
            Step({f"a/{name}": LOG[:-byte_count]}, [LOG[:-byte_count]]),
            Step({f"a/{name}": format_log(row_count)}, [format_log(row_count)]),
        ]
        for name, byte_count in (("log", 1), ("log", 3), ("log.gz", 3))
        for row_count in (600, 1000)
    },
    **{
        f"cut_to_{value[:length].decode()}_of_{value.decode()}": [
            Step({"a/log": SHORT + b"1 3:1 7:" + ending}, [SHORT + b"1 3:1 7:" + value])
            for ending in (value + b"\n", value[:length])
        ]
        for value, length in CUT_VALUES
    },
    **{
        f"last_row_with_{name}": [
            Step({"a/log": SHORT + ending}, [SHORT + ending], "--replace --overwrite")
            for ending in endings * 2
        ]
        for name, endings in CORRECTED_ENDINGS.items()
    },
    "cut_copy_with_an_equal_row_count": [
        Step({"a/log-20260101": CUT, "a/log": LOG}, [LOG]),
        Step({"a/backup": CUT}, [LOG]),
    ],
    "small_rotated_copy": [
        Step({"a/log": format_log(2), "a/log.1": format_log(2)}, [format_log(2)])
    ],
    "one_of_two_equal_files_grows": [
        Step({"a/first": SHORT, "a/second": SHORT}, [SHORT]),
        Step({"a/first": SHORT, "a/second": LOG}, [LOG]),
    ],
    "growth_before_a_rotation": [
        Step({"a/log": CUT, "a/log.1": A}, [CUT, A]),
        Step({"a/log": B, "a/log.1.gz": LONG, "a/log.2": A}, [LONG, A, B]),
    ],
    "rotation_by_copy": [
        Step({"a/log": SHORT}, [SHORT]),
        Step({"a/log": LOG, "a/log.1": format_log(450)}, [LOG]),
        Step({"a/log": LOG, "a/log.1": LOG}, [LOG]),
        Step({"a/log": b"", "a/log.1": LOG}, [LOG]),
        Step({"a/log": A, "a/log.1": LOG, "a/log.1.gz": LOG}, [LOG, A]),
        Step({"a/log": A, "a/log.1.gz": LOG}, [LOG, A]),
    ],
    "rotation_that_drops_the_oldest_file": [
        Step({"a/log": A}, [A]),
        Step({"a/log": B, "a/log.1": A}, [A, B]),
        Step({"a/log": C, "a/log.1": B}, [A, B, C]),
        Step({"a/log": D, "a/log.1": C}, [A, B, C, D]),
    ],
    "exchanged_names": [
        Step({"a/first": A, "a/second": B}, [A, B]),
        Step({"a/first": B, "a/second": A}, [A, B]),
        Step({"a/first": A, "a/second": B}, [A, B], "--overwrite"),
    ],
    "truncation": [
        Step({"a/log": LONG}, [LONG]),
        *(Step({"a/log": content}, [LONG]) for content in (LOG, CUT, format_log(2), b"")),
        Step({"a/log": LOG}, [LOG], "--overwrite"),
    ],
    **{
        f"correction_of_row_{row_index}_in_{name}": [
            Step({f"a/{name}": LOG}, [LOG]),
            Step({f"a/{name}": content}, Refusal(name, *REMEDIES)),
            Step({f"a/{name}": content}, [content], "--overwrite"),
        ]
        for name, row_index in (("log", 0), ("log", 300), ("log", 599), ("log.gz", 599))
        for content in [flip_label(LOG, row_index)]
    },
    **{
        f"{name}_under_another_name": [
            Step({"a/original": LOG}, [LOG]),
            Step({"a/derived": content}, Refusal("original", "derived", *REMEDIES)),
            Step({"a/derived": content}, Refusal("original", "derived"), "--overwrite"),
            Step({"a/derived": content}, [LOG, content], "--append"),
            Step({"a/derived": content, "a/original": LOG, "a/x": A}, [LOG, content, A]),
        ]
        for name, content in {
            "correction": CORRECTED,
            "shorter_correction": flip_label(SHORT, 150),
            "concatenation": B + LOG,
            "last_rows": LINES[0] + b"".join(LINES[300:600]),
            "overlapping_window": LINES[0] + b"".join(LINES[300:900]),
        }.items()
    },
    "overlap_within_the_first_import": [
        Step({"a/original": LOG, "a/derived": CORRECTED}, Refusal("original", "derived")),
        Step({"a/original": LOG, "a/derived": CORRECTED}, [CORRECTED, LOG], "--append"),
    ],
    "rewrite_under_new_names": [
        Step({"a/1-first": LOG, "a/2": A}, [LOG, A]),
        Step({"a/1-second": CORRECTED, "a/2": A}, Refusal("1-first", "1-second", "--replace")),
    ],
    "concatenation_of_two_stored_files": [
        Step({"a/first": LOG, "a/second": format_rows(500)}, [LOG, format_rows(500)]),
        Step({"a/merged": LOG + format_rows(500)}, Refusal("second", "merged", *REMEDIES)),
    ],
    "shuffled_rewrite": [
        Step({"a/log": LOG}, [LOG]),
        Step({"a/log": REVERSED}, Refusal("log", *REMEDIES)),
        Step({"a/log": REVERSED}, [REVERSED], "--overwrite"),
    ],
    "reused_name": [
        Step({"a/log": A}, [A]),
        Step({"a/log": B}, Refusal("log", *REMEDIES)),
        Step({"a/log": B}, [A, B], "--append"),
        Step({"a/log": C}, [A, B, C], "--append"),
        Step({"a/log": A, "a/copy": C}, [A, B, C], "--append"),
    ],
    "appended_file_grows": [
        Step({"a/log": A}, [A]),
        Step({"a/log": LOG}, [A, LOG], "--append"),
        Step({"a/log": LOG, "a/copy": SHORT}, [A, LOG]),
        Step({"a/log": LONG}, [A, LONG]),
    ],
    "appended_prefix": [
        Step({"a/first": LOG}, [LOG]),
        Step({"a/second": SHORT}, [LOG], "--append"),
        Step({"a/first": LONG}, [LONG], "--append"),
    ],
    "prefix_of_a_stored_and_a_corrected_file": [
        Step({"a/log": LONG}, [LONG]),
        Step({"a/log": CORRECTED, "a/copy": SHORT}, [CORRECTED], "--overwrite"),
        Step({"a/log": LONG, "a/copy": SHORT}, [LONG], "--overwrite"),
    ],
    "overwritten_name": [
        Step({"a/log": content}, [content], "--overwrite") for content in (A, B, A, B)
    ],
    "repeated_rows": [
        Step({"a/hour-1": REPEATED + A + REPEATED}, [REPEATED + A + REPEATED]),
        Step({"a/hour-2": REPEATED + B}, [REPEATED + A + REPEATED, REPEATED + B]),
    ],
    "single_row_that_another_file_starts_with": [
        Step({"a/hour-1": LOG, "a/hour-2": LINES[0]}, [LOG, LINES[0]]),
    ],
}

# Each history has the row counts of all files by WORKER/NAME at each import.
MIRROR_HISTORIES = {
    "unrotated_copy": [{"a/log": 600, "b/log": 600}, {"a/log.1": 600, "b/log": 600}],
    "both_names": [{"a/log": 600, "b/log": 600}, {"a/log.1": 600, "b/log.1": 600, "b/log": 600}],
    "both_names_after_growth": [
        {"a/log": 600, "b/log": 600},
        {"a/log.1": 900, "b/log.1": 900, "b/log": 600},
    ],
    "both_names_on_the_first_worker": [
        {"a/log": 600, "b/log": 600},
        {"a/log.1": 900, "b/log.1": 900, "a/log": 600},
    ],
    "partly_extended_copy": [
        {"a/log": 600, "b/log": 600},
        {"a/log.1": 900, "b/log.1": 900, "b/log": 700},
    ],
    "outgrown_rotated_copy": [{"a/log.1": 600}, {"a/log": 900}],
    "late_rotated_copy": [{"a/log": 900}, {"b/log.1.gz": 600}],
    "late_unrotated_copy": [{"a/log.1": 900}, {"b/log": 600}, {"b/log": 700}],
    "removed_original": [{"a/log": 900}, {"a/log": 900, "b/log": 600}, {"b/log": 600}],
    "failover": [{"a/log": 900}, {"a/log": 900, "b/log": 600}, {"b/log": 1000}],
    "short_copy": [{"a/log": 900, "b/log": 2}, {"a/log": 900, "b/log": 900}],
    "copy_rotated_first": [{"a/log": 900, "b/log.1": 600}],
    "alternating_lag": [
        {"a/log": first, "b/log": second}
        for first, second in ((500, 490), (700, 690), (700, 695), (700, 800), (900, 900))
    ],
}


@pytest.mark.parametrize("on_workers", [False, True], ids=["local", "on_workers"])
@pytest.mark.parametrize("name", SCENARIOS)
def test_rows_count_once(disks, name, on_workers):
    run_scenario(disks, SCENARIOS[name], on_workers)


@pytest.mark.parametrize("options", ["", "--replace --missing=keep"])
@pytest.mark.parametrize("name", MIRROR_HISTORIES)
def test_mirrored_log_counts_once(disks, name, options):
    steps, max_row_count = [], 0
    for row_counts in MIRROR_HISTORIES[name]:
        max_row_count = max(max_row_count, *row_counts.values())
        files = {path: format_log(count) for path, count in row_counts.items()}
        steps.append(Step(files, [format_log(max_row_count)], options))
    run_scenario(disks, steps)


@pytest.mark.parametrize("name", ["log", "log.gz"])
@pytest.mark.parametrize("row_count", [600, 900])
def test_mirror_that_ends_within_a_line_counts_once(disks, name, row_count):
    files = {f"a/{name}": format_log(900), f"b/{name}": cut_last_value(format_log(row_count))}
    run_scenario(disks, [Step(files, [format_log(900)], item) for item in ("", "--replace")])


@pytest.mark.parametrize(
    "contents",
    [
        (LONG, LOG, CUT, LOG, CORRECTED, REVERSED, A),
        *([SHORT + ending for ending in endings] for endings in CORRECTED_ENDINGS.values()),
    ],
    ids=["versions", *CORRECTED_ENDINGS],
)
def test_local_replacement_stores_the_listed_version(disks, contents):
    steps = [Step({"a/log": content}, [content], "--replace") for content in contents]
    run_scenario(disks, steps, on_workers=False)


def format_table(row_count):
    rows = (f"{index % 2},site{index},us\n" for index in range(row_count))
    return ("label,site,country\n" + "".join(rows)).encode()


@pytest.mark.parametrize(
    "content",
    [
        format_table(500)[:-2],
        format_table(499) + b"1,site499,de",
        format_table(0) + b"0,site0,de",
        format_table(0) + b"1,site0,us",
        format_table(0) + b"0,other,us",
    ],
    ids=["cut_cell", "corrected_cell", "last_cell_of_row_0", "label_of_row_0", "site_of_row_0"],
)
def test_unterminated_table_replaces_its_partition_only_with_overwrite(disks, content):
    path = write_content(disks / "a/logs/log.csv", format_table(500))
    disks.import_files()
    stored = disks.client.get_dataset(disks.dataset)
    path.write_bytes(content)
    with pytest.raises(ConflictError, match="--missing"):
        disks.import_files()
    assert disks.client.get_dataset(disks.dataset) == stored
    assert disks.import_files(overwrite=True) == [content.count(b"\n")]
    assert disks.client.get_dataset(disks.dataset).partitions[0] != stored.partitions[0]


def test_copies_of_a_table_count_once(disks):
    path = write_content(disks / "a/logs/log.csv", format_table(500)[:-2])
    assert disks.import_files() == [500]
    path.with_name("snapshot.csv.gz").write_bytes(gzip.compress(format_table(900)))
    assert disks.import_files() == [900]


def test_extended_file_keeps_its_sampling_rate(shared_client, tmp_path, unique_name):
    path = write_lines(tmp_path / "log", 600)
    shared_client.import_files(unique_name, path, negative_sampling_rate=0.5)
    with pytest.raises(ConflictError, match="negative_sampling_rate"):
        shared_client.import_files(unique_name, write_lines(path, 1000))


def test_relative_path_names_the_same_file(shared_client, tmp_path, unique_name, monkeypatch):
    shared_client.import_files(unique_name, write_content(tmp_path / "log", A))
    monkeypatch.chdir(write_content(tmp_path / "log", B).parent)
    with pytest.raises(ConflictError, match="--overwrite"):
        shared_client.import_files(unique_name, "log")


def test_first_rows_of_a_matrix_are_a_distinct_partition(shared_client, unique_name):
    matrix, labels = create_problem()
    shared_client.import_matrix(unique_name, matrix, labels)
    assert shared_client.import_matrix(unique_name, matrix[:-1], labels[:-1]).added


def test_overlapping_files_of_a_job_are_refused_without_options_of_an_import(disks, tmp_path):
    write_content(tmp_path / "original", LOG)
    write_content(tmp_path / "derived", CORRECTED)
    with pytest.raises(ConflictError, match=r"omit one of the files.*`dualgap import --append`"):
        disks.client.submit_job(create_job_options(disks.dataset, (), l2=1.0), tmp_path)
