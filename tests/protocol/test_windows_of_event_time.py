"""Where a window is after an import. A file is written as its row counts by hour."""

from collections import Counter
from types import SimpleNamespace

import pytest

from dualgap.errors import ConflictError
from dualgap.protocol.import_decision import ImportRules, decide_import
from dualgap.protocol.intervals import count_regular_rows, find_newest_interval
from dualgap.protocol.records import Dataset
from dualgap.protocol.windows import NO_WINDOW, Window, find_last_retaining_interval
from dualgap.training.weighting import compute_weightings
from tests.known_issues import KnownIssueError, mark_known_issue
from tests.protocol.window_support import HOUR, create_file, create_hours


def import_files(before, files, hours=24, current_hour=None, **rules):
    stored, window = (before.partitions, before.window) if before else ((), Window(HOUR))
    rules = ImportRules(window=hours * HOUR, **rules)
    current_time = current_hour and current_hour * HOUR + 60
    return decide_import(stored, files, (), (), rules, (), window, current_time=current_time)


def get_first_hour(result):
    return result.min_interval // HOUR


@pytest.mark.parametrize("replace", [False, True])
@pytest.mark.parametrize(
    ("hours", "row_count"),
    [([96], 20), ([40], 300), (range(720, 745), 100), (range(24, 49), 100), (range(50, 99, 2), 99)],
)
def test_thin_file_that_would_expire_most_rows_is_refused(hours, row_count, replace):
    stored = import_files(None, files := create_hours(range(24)))
    wrong = create_file(dict.fromkeys(hours, row_count))
    with pytest.raises(ConflictError, match=f"{wrong.name}: .* of the 24000 rows .*--replace"):
        import_files(stored, [*files, wrong], replace=replace)
    assert import_files(stored, [wrong], replace=True).added == (wrong,)


@pytest.mark.parametrize(
    "counts", [{96: 1000}, {10**5: 9}, {30: 20}, {34: 1000}, dict.fromkeys(range(720, 728), 1000)]
)
def test_late_file_that_is_accepted_moves_nothing(counts):
    stored = import_files(None, create_hours(range(24)))
    result = import_files(stored, [create_file(counts)])
    assert get_first_hour(result) == 0 and len(result.partitions) == 25
    assert get_first_hour(import_files(result, create_hours([24]))) == 1


@pytest.mark.parametrize(("pause", "hour_count"), [(1, 12), (12, 12), (48, 12), (1000, 24)])
def test_window_follows_logs_that_resume_without_a_refusal(pause, hour_count):
    result = import_files(None, create_hours(range(24)))
    for hour in range(24 + pause, 24 + pause + hour_count):
        result = import_files(result, create_hours([hour]))
        assert result.added
    assert get_first_hour(result) == hour - 23


@pytest.mark.parametrize("hours", [1, 2, 6, 24, 168])
@pytest.mark.parametrize("night_row_count", [100, 20])
def test_window_follows_each_quiet_hour(hours, night_row_count):
    result = None
    for hour in range(72):
        row_count = 1000 if hour % 24 < 16 else night_row_count
        result = import_files(result, create_hours([hour], row_count), hours)
        assert get_first_hour(result) == hour - hours + 1


def test_window_follows_logs_that_pause_every_night():
    result = None
    for hour in (hour for hour in range(240) if 9 <= hour % 24 < 18):
        result = import_files(result, create_hours([hour]), 48)
        assert get_first_hour(result) == hour - 47


@pytest.mark.parametrize("hours", [range(24, 300), range(276, 300), range(180, 200)])
def test_catch_up_moves_the_window(hours):
    stored = import_files(None, create_hours(range(24)))
    assert get_first_hour(import_files(stored, create_hours(hours))) == hours[-1] - 23


def test_sparse_files_with_a_wrong_month_delete_nothing():
    stored = import_files(None, create_hours(range(24)))
    assert not import_files(stored, create_hours(range(744, 768), 600)).deleted


@mark_known_issue("catch-up-with-fewer-rows-waits")
def test_catch_up_after_a_long_outage_may_have_fewer_rows():
    stored = import_files(None, create_hours(range(24)))
    if (hour := get_first_hour(import_files(stored, create_hours(range(400, 424), 800)))) != 400:
        raise KnownIssueError(f"the window has not moved: first_hour={hour}")


def test_simulation_continues_once_its_gap_is_closed():
    result = None
    for day in 0, 2, 1, 3, 4:
        result = import_files(result, create_hours(range(24 * day, 24 * day + 24)), current_hour=20)
    assert get_first_hour(result) == 96 and result.window.future_interval is None


@pytest.mark.parametrize("error_hours", [15, 16, 48, 119])
def test_second_wrong_clock_inside_the_gap_moves_no_window(error_hours):
    result = import_files(None, create_hours(range(49)), 48, 48)
    result = import_files(result, create_hours(range(168, 216)), 48, 48)
    result = import_files(result, create_hours([48 + error_hours], 400), 48, 48)
    assert result.window.future_interval and not result.deleted
    for hour in range(48, 200):
        result = import_files(result, create_hours([hour]), 48, hour + 1)
        assert result.added and (hour < 64 or 0 <= get_first_hour(result) - (hour - 47) <= 1)


@mark_known_issue("current-time-stops-a-simulation")
def test_small_current_file_does_not_move_a_simulation_back():
    stored = import_files(None, create_hours(range(720, 744)), current_hour=48)
    result = import_files(stored, create_hours([48], 20), current_hour=49)
    if get_first_hour(result) != 720:
        raise KnownIssueError(f"the window has moved: first_hour={get_first_hour(result)}")


def test_small_file_does_not_bridge_a_short_future_gap():
    result = import_files(None, create_hours(range(58)), 168, 48)
    result = import_files(result, create_hours(range(82, 106)), 168, 48)
    result = import_files(result, create_hours([67], 20), 168, 48)
    assert result.window.future_interval == 82 * HOUR and get_first_hour(result) <= 67 - 167


def test_sparse_file_does_not_fill_a_future_gap():
    result = import_files(None, create_hours(range(48)), 48, 48)
    result = import_files(result, [create_period(72, 24)], 48, 48)
    result = import_files(result, [create_period(48, 24, 20)], 48, 48)
    assert result.window.future_interval == 72 * HOUR


def test_shorter_window_and_large_backfill_are_accepted():
    stored = import_files(None, create_hours(range(1000, 1168)), 168)
    assert len(import_files(stored, create_hours([1168], 20), 1).deleted) == 168
    result = import_files(stored, create_hours(range(24), 10**6), 168)
    assert result.partitions == stored.partitions and result.expired_file_count == 24


@pytest.mark.parametrize(
    "create_strays",
    [
        lambda hour: {10**5: 1},
        lambda hour: {5000: 100},
        lambda hour: {hour + 30: 50},
        lambda hour: dict.fromkeys(range(hour + 25, hour + 125), 1),
    ],
    ids=["sentinel", "frequent_sentinel", "offset", "scattered"],
)
def test_strays_in_every_file_neither_move_nor_grow_the_window(create_strays):
    result, files = None, []
    for hour in range(150):
        files.append(create_file({hour: 1000} | create_strays(hour)))
        result = import_files(result, files[-1:], 3)
        assert get_first_hour(result) == hour - 2
        assert result.partitions == tuple(files[-3:])


def test_minority_of_a_file_stays_while_it_is_inside_the_window():
    stored = import_files(None, create_hours(range(100, 124)))
    result = import_files(
        stored, [create_file({0: 1000, 110: 20}), create_file({99: 1000, 101: 1})]
    )
    assert len(result.added) == 2


@pytest.mark.parametrize("late_hours", [range(6, 72), range(60, 80), [6, 50]])
@pytest.mark.parametrize("sentinel", [{}, {10**5: 15}])
def test_few_current_rows_stay_after_the_expired_peak_of_their_file(late_hours, sentinel):
    counts = dict.fromkeys(range(6), 3000) | dict.fromkeys(late_hours, 20) | sentinel
    result = import_files(None, [create_period(0, 72, 2000), campaign := create_file(counts)])
    assert get_first_hour(result) == 48 and campaign in result.partitions
    result = import_files(result, create_hours(range(72, 104), 2000))
    assert campaign not in result.partitions


def test_one_stray_interval_in_every_file_does_not_grow_the_window():
    result = None
    for hour in range(120):
        result = import_files(result, [create_file({hour: 500, hour + 47: 1})], 48)
    assert len(result.partitions) == 48


@mark_known_issue("window-drops-rows-after-a-peak")
def test_two_stray_intervals_in_every_file_do_not_grow_the_window():
    result = None
    for hour in range(120):
        result = import_files(result, [create_file({hour: 500, hour + 46: 1, hour + 47: 1})], 48)
    if len(result.partitions) > 48:
        raise KnownIssueError(f"partition_count={len(result.partitions)}, expected 48")


def test_longer_window_reads_a_file_again_for_its_few_late_rows():
    campaign = create_file(dict.fromkeys(range(6), 3000) | {40: 20, 10**5: 1})
    result = import_files(None, [create_period(0, 72, 2000), campaign])
    assert find_last_retaining_interval(campaign, result.window) == 40 * HOUR


def test_replacement_ignores_the_stored_window():
    stored = import_files(None, create_hours(range(96, 102)))
    files = [*create_hours(range(5)), create_file({5: 999, 100: 1})]
    assert import_files(stored, files, replace=True).partitions == tuple(files)


@pytest.mark.parametrize(
    ("late_counts", "expected"),
    [
        ({720: 20}, 23),
        ({720: 1000}, 23),
        ({40: 20}, 23),
        ({24: 20}, 24),
        ({26: 1000}, 26),
        (dict.fromkeys(range(720, 732), 1000), 731),
    ],
)
def test_ages_count_from_late_rows_only_if_they_carry_the_weight(late_counts, expected):
    files = [*create_hours(range(24)), create_file(late_counts)]
    counts = count_regular_rows(files, None, HOUR)
    assert counts == sum((Counter(dict(file.interval_row_counts)) for file in files), Counter())
    assert find_newest_interval(counts, HOUR, half_life=12 * HOUR) == expected * HOUR


def create_period(first, hours, row_count=1000):
    return create_file(dict.fromkeys(range(first, first + hours), row_count))


@pytest.mark.parametrize(
    ("file_hours", "window_hours", "error_hours"),
    [(24, 48, 8760), (24, 48, 240), (24, 24, 8760), (1, 2, 8760), (1, 2, 72), (1, 1, 8760)],
)
def test_full_file_with_a_wrong_date_moves_no_short_window(file_hours, window_hours, error_hours):
    result = None
    for index in range(6):
        file = create_period(index * file_hours + error_hours * (index == 2), file_hours)
        result = import_files(result, [file], window_hours)
        assert result.added == (file,)
    assert get_first_hour(result) == 6 * file_hours - window_hours


def test_stored_file_with_a_wrong_date_does_not_move_the_window_in_a_quiet_hour():
    result = import_files(None, create_hours(range(2)), 2)
    result = import_files(result, create_hours([100]), 2)
    for hour in range(2, 6):
        result = import_files(result, create_hours([hour], 100), 2)
        assert get_first_hour(result) == get_first_hour(import_files(result, [], 2)) == hour - 1


def test_half_a_window_of_files_with_a_wrong_year_moves_nothing():
    stored = import_files(None, create_hours(range(48)), 48)
    result = import_files(stored, create_hours(range(8808, 8832)), 48)
    assert not result.deleted
    assert get_first_hour(import_files(result, create_hours(range(8832, 8856)), 48)) == 8808


@pytest.mark.parametrize("current", [{24: 1000}, {24: 150}, {60: 1000}])
@pytest.mark.parametrize("backlog_count", [10_000, 10**6])
def test_current_rows_stay_beside_an_expired_backlog(current, backlog_count):
    stored = import_files(None, create_hours(range(24)))
    file = create_file({-24: backlog_count} | current)
    result = import_files(stored, [file])
    assert result.added == (file,)
    assert file in import_files(result, create_hours([25])).partitions


@pytest.mark.parametrize(("first", "hours", "row_count"), [(24, 24, 100), (38, 1, 400)])
def test_quiet_period_is_accepted(first, hours, row_count):
    stored = import_files(None, [create_period(0, 24)])
    assert import_files(stored, [create_period(first, hours, row_count)]).added


@pytest.mark.parametrize("current_count", [12, 1000])
def test_days_of_sparse_rows_without_a_gap_move_nothing(current_count):
    stored = import_files(None, create_hours(range(168)), 168)
    file = create_file(dict.fromkeys(range(168, 248), 12) | {168: current_count})
    result = import_files(stored, [file], 168)
    assert get_first_hour(result) <= 1
    assert get_first_hour(import_files(result, create_hours([168, 169]), 168)) == 2


def test_burst_expires_on_time():
    result = None
    for hour in range(100):
        result = import_files(result, create_hours([hour], 90_000 if hour == 10 else 1000), 26)
        assert get_first_hour(result) == hour - 25


def weigh_files(files, window):
    dataset = Dataset(
        SimpleNamespace(event_time=SimpleNamespace(resolution=HOUR)),
        tuple(files),
        min_interval=window.min_interval,
        window_seconds=window.length,
        future_interval=window.future_interval,
    )
    return compute_weightings(SimpleNamespace(half_life="6h"), {"clicks": dataset}, files)


def find_job_origin(files, window=NO_WINDOW):
    weightings = weigh_files(files, window)
    return max(item.decay.newest_interval for item in weightings if item.decay) // HOUR


@pytest.mark.parametrize(
    ("first_hours", "first_count", "expected"),
    [(24, 400, 9023), (12, 200, 9011), (24, 100, 23), (1, 1000, 23)],
)
def test_backfill_does_not_change_the_ages(first_hours, first_count, expected):
    files = [create_period(9000, first_hours, first_count), create_period(0, 24)]
    assert find_job_origin(files) == expected


@pytest.mark.parametrize(
    ("late_files", "expected"),
    [
        ([{88: 1000}, {89: 1000}], 89),
        ([{hour: 300} for hour in range(88, 96)], 95),
        ([{88: 1000}], 23),
        ([{88: 150}, {89: 150}], 23),
        ([{23: 800, 140 + index: 200} for index in range(14)], 23),
        ([dict.fromkeys(range(88, 92), 1000)], 23),
        ([{88: 20}, {89: 20}, {720: 1000}, {721: 1000}], 23),
    ],
)
def test_ages_follow_files_with_two_usual_hours_after_a_pause(late_files, expected):
    assert find_job_origin([create_period(0, 24), *map(create_file, late_files)]) == expected


@mark_known_issue("half-life-ignores-a-weekend")
def test_ages_do_not_follow_one_of_four_hosts_with_a_wrong_date():
    files = [create_period(0, 24), *create_hours(range(140, 149), 250)]
    if (hour := find_job_origin(files)) != 23:
        raise KnownIssueError(f"ages count from hour={hour}, expected 23")


def test_ages_do_not_count_from_a_wrong_year_that_the_window_ignores():
    result = import_files(None, [create_period(first, 24) for first in (0, 24, 8808)], 48)
    assert find_job_origin(result.partitions, result.window) == 47


@pytest.mark.parametrize("replace", [False, True])
@pytest.mark.parametrize("hours", [2, 48])
@pytest.mark.parametrize(("error_hours", "file_count"), [(24, 24), (120, 24), (8760, 200)])
def test_files_in_the_future_never_move_the_window(error_hours, file_count, hours, replace):
    """The logs also reach and pass the times of the first two sets."""
    files = create_hours(range(48))
    result = import_files(None, files, hours, 48)
    files += create_hours(range(48 + error_hours, 48 + error_hours + file_count))
    result = import_files(result, files, hours, 48, replace=replace)
    assert not result.deleted
    for hour in range(48, 200):
        files += create_hours([hour])
        result = import_files(result, files, hours, hour + 1, replace=replace)
        assert files[-1] in result.partitions
        assert 0 <= get_first_hour(result) - (hour - hours + 1) <= 1
        weightings = weigh_files(result.partitions, result.window)
        assert weightings[result.partitions.index(files[-1])].scale >= 2 ** (-1 / 6)
    assert (result.window.future_interval is None) == (error_hours < 200)


def test_window_waits_while_all_new_files_are_in_the_future():
    result = import_files(None, create_hours(range(48)), 48, 48)
    for hour in range(48, 148):
        result = import_files(result, create_hours([hour + 720]), 48, hour + 1)
        assert result.added and not result.deleted
    assert import_files(result, create_hours([148]), 48, 149).added


def test_window_in_the_future_returns_to_the_first_current_file():
    stored = import_files(None, create_hours(range(720, 744)), current_hour=48)
    assert get_first_hour(stored) == 720
    result = import_files(stored, create_hours([48]), current_hour=49)
    assert get_first_hour(result) == 25 and len(result.partitions) == 25


def test_single_future_interval_with_most_rows_moves_nothing():
    stored = import_files(None, create_hours(range(24)), current_hour=24)
    result = import_files(stored, create_hours([9000, 9000], 100_000), current_hour=24)
    assert not result.deleted and result.window.future_interval == 9000 * HOUR


@pytest.mark.parametrize("zone_hours", [-12, 0, 14])
@pytest.mark.parametrize("has_wrong_file", [False, True])
def test_local_times_with_nightly_pauses_are_not_in_the_future(zone_hours, has_wrong_file):
    result = import_files(None, create_hours([9, *[9000] * has_wrong_file]), 48, 22)
    for hour in (hour for hour in range(33, 240) if 9 <= hour % 24 < 18):
        result = import_files(result, create_hours([hour]), 48, hour - zone_hours)
        assert get_first_hour(result) == hour - 47


@pytest.mark.parametrize("current_hour", [1, 50, 10**5])
def test_clock_does_not_stop_a_simulation_or_a_backtest(current_hour):
    result = None
    for hour in (*range(20, 100), *range(110, 140)):
        result = import_files(result, create_hours([hour]), current_hour=current_hour)
    assert get_first_hour(result) == 116


@pytest.mark.parametrize("missing_hour", range(101, 120))
@pytest.mark.parametrize("file_count", [1, 18, 42])
def test_missing_hour_does_not_stop_logs_that_run_ahead_of_the_clock(missing_hour, file_count):
    result = None
    for start in range(95, 137, file_count):
        hours = [hour for hour in range(start, start + file_count) if hour != missing_hour]
        result = import_files(result, create_hours(hours), 12, current_hour=100)
        assert result.window.future_interval is None
    assert get_first_hour(result) == hours[-1] - 11


@pytest.mark.parametrize("has_stored_rows", [False, True])
def test_file_with_the_current_time_does_not_expire_a_backtest(has_stored_rows):
    files = create_hours(range(48))
    stored = import_files(None, files, 48, 1000) if has_stored_rows else None
    export = create_file({998: 500, 999: 500})
    result = import_files(stored, [*files, export], 48, 1000, replace=True)
    assert get_first_hour(result) == 0 and len(result.partitions) == 49


@pytest.mark.parametrize(
    "day_count", [30, pytest.param(5, marks=mark_known_issue("wrong-files-hide-correct-ones"))]
)
def test_correct_file_is_stored_after_half_a_window_with_a_wrong_date(day_count):
    """All times are in the past, so the clock does not tell them from logs that resume."""
    result = import_files(None, create_hours(range(48)), 48)
    result = import_files(result, create_hours(range(48 + 24 * day_count, 72 + 24 * day_count)), 48)
    if not import_files(result, create_hours([72]), 48).added:
        raise KnownIssueError(f"hour 72 has expired: first_hour={get_first_hour(result)}")
