"""The rules of an import, on rows in memory. A file is written as "[WORKER:]PATH=ROWS"."""

import cProfile
import itertools
import pstats

import pytest
from msgspec.structs import replace

from dualgap.errors import ConflictError, InvalidInputError
from dualgap.protocol.import_decision import ImportRules, decide_import
from dualgap.protocol.records import FilePath
from dualgap.rows.row_identity import RowIdentity
from tests.protocol.letter_files import create_file, format_rows


def import_files(stored, listing, named_paths=(), **rules):
    files = list(map(create_file, listing.split()))
    prefixes = [
        (shorter, longer)
        for shorter, longer in itertools.permutations([*stored, *files], 2)
        if longer.block_list.startswith(shorter.block_list)
        and 0 < len(shorter.block_list) < len(longer.block_list)
    ]
    return decide_import(stored, files, prefixes, named_paths, ImportRules(**rules))


def store_files(listing):
    return import_files((), listing).partitions


OVERWRITE, APPEND, REPLACE = {"overwrite": True}, {"append": True}, {"replace": True}
REPLACE_LOGS = {"replace": True, "named_paths": {"logs"}}
KEEP, DELETE = (REPLACE_LOGS | {"missing": action} for action in ("keep", "delete"))
HOURS = "a:logs/1=abc a:logs/2=def"


@pytest.mark.parametrize(
    ("stored", "listing", "options", "expected"),
    [
        pytest.param("", "x=ab y=ab z=a empty=", {}, "ab", id="copies"),
        pytest.param("", "x=a y=cd z=ab", {}, "cd ab", id="position_of_the_longest_copy"),
        pytest.param("x=ab y=cd", "z=abe", {}, "abe cd", id="growth"),
        pytest.param("x=ab", "x=a", {}, "ab", id="truncation"),
        pytest.param("x=ab", "x=", {}, "ab", id="emptied_file"),
        pytest.param("x=ab", "y=abc", APPEND, "abc", id="appended_growth"),
        pytest.param("x=ab", "x=cd x.1=abe", {}, "abe cd", id="rotation"),
        pytest.param("x=ab x.1=cd", "x=ef x.1=ab", {}, "ab cd ef", id="rotation_with_expiry"),
        pytest.param("x=ab y=cd", "x=eb", OVERWRITE, "eb cd", id="correction"),
        pytest.param("x=ab y=cd", "x=a", OVERWRITE, "a cd", id="shorter_correction"),
        pytest.param("x=ab", "x= x.1=ab", REPLACE | OVERWRITE, "ab", id="copy_and_truncation"),
        pytest.param(HOURS, "a:logs/1= a:logs/2=def", DELETE | OVERWRITE, "def", id="empty_delete"),
        pytest.param("x=ab", "y=a", OVERWRITE, "ab", id="overwrite_needs_the_path"),
        pytest.param("x=ab", "x=cd x.1=ab", OVERWRITE, "ab cd", id="overwrite_after_rotation"),
        pytest.param("x=ab", "x=cb", APPEND, "ab cb", id="append"),
        pytest.param("a:x=ab", "b:x=cd", OVERWRITE, "ab cd", id="path_on_another_worker"),
        pytest.param("y=cd x=ab z=ef", "x=a y=cd", REPLACE, "a cd", id="local_replacement"),
        pytest.param("a:old/0=xy x=z a:logs/1=abc", HOURS, REPLACE_LOGS, "abc def", id="window"),
        pytest.param(HOURS, "b:logs/3=abc a:logs/2=def", REPLACE_LOGS, "abc def", id="move"),
        pytest.param(HOURS, "a:logs/2=def", DELETE, "def", id="missing_delete"),
        pytest.param(HOURS, "a:logs/1=ab", DELETE, "ab", id="truncation_delete"),
        pytest.param(HOURS, "a:logs/0=xy a:logs/1=ab", KEEP, "abc def xy", id="missing_keep"),
        pytest.param(
            HOURS, "a:logs/1=xbc a:logs/2=def", REPLACE_LOGS | OVERWRITE, "xbc def", id="rewrite"
        ),
    ],
)
def test_resulting_partitions(stored, listing, options, expected):
    before = store_files(stored)
    result = import_files(before, listing, **options)
    assert format_rows(result.partitions) == expected
    old, new = set(format_rows(before).split()), set(expected.split())
    assert set(format_rows(result.added).split()) == new - old
    assert set(format_rows(result.deleted).split()) == old - new
    assert import_files(result.partitions, listing, **options).partitions == result.partitions


@pytest.mark.parametrize(
    ("stored", "listing", "options", "message"),
    [
        ("x=ab", "x=cd", {}, "x: partition 'x' .* other rows.*--overwrite.*--append"),
        ("x=ab y=cd", "x=", OVERWRITE, "x has no rows.*delete --partition ab-0-"),
        ("x=ab y=cd", "x= y=cd", REPLACE, "x has no rows"),
        (HOURS, "a:logs/1= a:logs/2=def", REPLACE_LOGS | OVERWRITE, r"logs/1 on a \(truncated"),
        ("x=abc", "x=de x.1=ab", {}, "x: partition 'x' .* other rows"),
        ("x=ab", "y=cb", OVERWRITE, "y: .*run of rows with 'x'.*--overwrite.*--append"),
        ("", "x=ab y=cb", REPLACE, "y: .*run of rows with 'x'"),
        ("x=ab y=cd", "x=abcd", {}, "x: .*run of rows with 'y'"),
        (HOURS, "a:logs/2=def", REPLACE_LOGS, r"logs/1 on a \(gone\).*--missing"),
        (HOURS, "a:logs/2=def", REPLACE_LOGS | OVERWRITE, r"logs/1 on a \(gone\)"),
        (HOURS, "b:logs/1=xy a:logs/2=def", REPLACE_LOGS | OVERWRITE, r"logs/1 on a \(gone\)"),
        (HOURS, "a:logs/1=ab a:logs/2=def", REPLACE_LOGS, r"logs/1 on a \(truncated"),
        (HOURS, "a:logs/1= a:logs/2=def", REPLACE_LOGS, r"logs/1 on a \(truncated"),
        (HOURS, "a:logs/2=def", REPLACE | {"named_paths": {"."}}, "logs/1"),
        (HOURS, "a:logs/1=xbc", KEEP, "run of rows"),
    ],
)
def test_refusal(stored, listing, options, message):
    with pytest.raises(ConflictError, match=message):
        import_files(store_files(stored), listing, **options)


def test_overwrite_replaces_only_the_last_partition_of_a_reused_path():
    stored = import_files(store_files("x=ab"), "x=cd", append=True).partitions
    assert import_files(stored, "x=cd").partitions == stored
    assert format_rows(import_files(stored, "x=ed", overwrite=True).partitions) == "ab ed"


def test_append_is_remembered_while_both_files_grow():
    stored = import_files(store_files("x=ab"), "y=cb", append=True).partitions
    for listing in ("x=ab y=cb", "x=abd y=cb", "x=abd y=cbe"):
        stored = import_files(stored, listing).partitions
    assert format_rows(stored) == "abd cbe"
    with pytest.raises(ConflictError, match="run of rows"):
        import_files(stored, "z=fe")


def test_partition_is_inside_the_paths_of_its_last_listing():
    stored = import_files(store_files("a:new/1=ab"), "a:logs/1=ab").partitions
    assert import_files(stored, "a:new/2=cd", {"new"}, replace=True).deleted == stored
    with pytest.raises(ConflictError, match="logs/1"):
        import_files(stored, "a:logs/2=cd", **REPLACE_LOGS)


def test_partition_is_inside_a_symbolic_link_that_has_vanished():
    stored = [replace(create_file("1=ab"), paths=(FilePath("disk/1", ("logs/1",), ("a",)),))]
    with pytest.raises(ConflictError, match="disk/1"):
        import_files(stored, "b:logs/2=cd", **REPLACE_LOGS)


@pytest.mark.parametrize("listing", ["y=ab", "x=abc", "x=a"])
def test_stored_rows_keep_their_sampling_rate(listing):
    stored = [replace(create_file("x=ab"), negative_sampling_rate=0.5)]
    with pytest.raises(ConflictError, match="negative_sampling_rate"):
        import_files(stored, listing)


@pytest.mark.parametrize("pattern", ["a:logs/{0}", "worker-{0}:logs/log"])
def test_decision_is_linear_in_the_file_count(pattern):
    def count_calls(file_count):
        files = [create_file(f"{pattern.format(index)}=a") for index in range(file_count)]
        identities = (RowIdentity(index, 0, index, 0, 0, (), b"") for index in range(file_count))
        files = [
            replace(file, identity=f"{identity.digest}-0-", row_identity=identity)
            for file, identity in zip(files, identities, strict=True)
        ]
        named_paths, profile = {file.name for file in files}, cProfile.Profile()
        stored, listed = files[: file_count // 2], files[file_count // 4 :]
        rules = ImportRules(replace=True, missing="keep")
        result = profile.runcall(decide_import, stored, listed, (), named_paths, rules)
        assert result.partitions == tuple(files)
        return pstats.Stats(profile).total_calls

    assert count_calls(800) < 6 * count_calls(200)


@pytest.mark.parametrize("rules", [{"missing": "ignore"}, OVERWRITE | APPEND])
def test_invalid_rules_are_refused(rules):
    with pytest.raises(InvalidInputError):
        ImportRules(**rules)
