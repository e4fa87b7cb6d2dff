import pytest

from dualgap.membership.heartbeats import Heartbeat, NodeIdentity, NodeLoad
from dualgap.membership.liveness import IDLE_ABSENCE_SECONDS, MAX_BACKOFF_EXPONENT, Membership


def send_heartbeats(membership, node_ids, role="worker", incarnation="1", **fields):
    for node_id in node_ids:
        identity = NodeIdentity(node_id, role, f"{node_id}:1", "", incarnation)
        membership.record_heartbeat(Heartbeat(identity, **{"load": NodeLoad()} | fields))


@pytest.fixture
def membership():
    membership = Membership()
    send_heartbeats(membership, "abcd")
    return membership


@pytest.mark.parametrize(
    ("live_ids", "suspended_ids", "drained_ids", "expected_ids"),
    [
        ("abcd", "", "", "abcd"),
        ("ab", "", "", "ab"),
        ("abcd", "ab", "", "cd"),
        ("abcd", "", "a", "bcd"),
        ("abcd", "abc", "", "abcd"),
        ("abc", "abcd", "a", "bc"),
    ],
)
def test_available_nodes(membership, live_ids, suspended_ids, drained_ids, expected_ids):
    membership.time += 1.1 * membership.absence_seconds
    send_heartbeats(membership, live_ids)
    for node_id in suspended_ids:
        membership.suspend_node(node_id, 1.0)
    membership.drained_nodes = tuple(drained_ids)
    assert list(membership.list_available_nodes("worker")) == list(expected_ids)
    assert not membership.list_available_nodes("server")


@pytest.mark.parametrize(("unanswered_count", "expected"), [(0, True), (1, True), (2, False)])
def test_node_that_receives_no_replies_is_absent(membership, unanswered_count, expected):
    membership.time += 1.1 * membership.absence_seconds
    send_heartbeats(membership, "a", unanswered_count=unanswered_count)
    assert membership.is_live(membership.members["a"]) == expected


@pytest.mark.parametrize(("interval_seconds", "expected"), [(0.15, False), (0.4, True)])
def test_absence_timeout_grows_when_all_heartbeats_are_late(membership, interval_seconds, expected):
    membership.absence_seconds = 0.5
    for _ in range(10):
        membership.time += interval_seconds
        send_heartbeats(membership, "abcd")
    membership.time += 1.5
    assert membership.is_live(membership.members["a"]) == expected


def test_backoff_doubles_up_to_a_limit_and_resets(membership):
    member = membership.members["a"]
    for failure_index in range(MAX_BACKOFF_EXPONENT + 3):
        membership.suspend_node("a", 1.0)
        membership.suspend_node("a", 1.0)  # One failure that is reported twice counts once.
        expected_seconds = 2 ** min(failure_index, MAX_BACKOFF_EXPONENT)
        assert member.suspended_until - membership.time == expected_seconds
        membership.time = member.suspended_until
        assert not membership.is_suspended(member)
    membership.time += 1000
    membership.suspend_node("a", 1.0)
    assert member.suspended_until - membership.time == 1


@pytest.mark.parametrize(("live_ids", "expected"), [("abc", False), ("ab", False), ("a", True)])
def test_majority_unreachable(membership, live_ids, expected):
    membership.time += 1.1 * IDLE_ABSENCE_SECONDS
    send_heartbeats(membership, live_ids)
    assert membership.is_majority_unreachable("worker") == expected


@pytest.mark.parametrize(
    ("reports", "expected_total"),
    [
        ([("1", 500)], 0),
        ([("1", 500), ("1", 700), ("1", 600), ("1", 750)], 250),
        ([("1", 500), ("1", 700), ("2", 30)], 230),
    ],
)
def test_sent_bytes_count_once_after_reordering_and_restarts(membership, reports, expected_total):
    for incarnation, byte_count in reports:
        send_heartbeats(membership, "e", incarnation=incarnation, sent_byte_count=byte_count)
    assert membership.sent_byte_count == expected_total


def test_server_set_lists_unusable_servers(membership):
    send_heartbeats(membership, ["absent"], "server")
    membership.time += 1.1 * IDLE_ABSENCE_SECONDS
    send_heartbeats(membership, ["usable", "drained"], "server")
    send_heartbeats(membership, ["full"], "server", load=NodeLoad(is_writable=False))
    membership.drained_nodes = ("drained",)
    servers = membership.get_server_set(3).servers
    assert [
        (item.node_id, item.is_live, item.is_writable, item.is_draining) for item in servers
    ] == [
        ("absent", False, True, False),
        ("drained", True, True, True),
        ("full", True, False, False),
        ("usable", True, True, False),
    ]


def test_longer_timeout_does_not_revive_an_absent_node(membership):
    membership.time += 1.1 * membership.absence_seconds
    assert not membership.list_available_nodes("worker")
    membership.absence_seconds *= 2
    send_heartbeats(membership, "a")
    assert list(membership.list_available_nodes("worker")) == ["a"]


def test_node_that_fails_after_a_general_outage_is_suspended_alone(membership):
    for node_id in "abcd":
        membership.suspend_node(node_id, 30.0)
    assert list(membership.list_available_nodes("worker")) == list("abcd")
    membership.suspend_node("a", 30.0)
    assert list(membership.list_available_nodes("worker")) == list("bcd")
