"""What the member lists of etcd's members imply. These functions perform no I/O."""

import hashlib
from collections.abc import Collection

from dualgap.consensus.etcd_gateway import Message

# The list that one member reports: None if it is unreachable or foreign, empty if its disk is.
MemberView = list[Message] | None
# The views of the other members, by peer URL.
Views = dict[str, MemberView]
# etcd's default --initial-cluster-token.
CLUSTER_TOKEN = "etcd-cluster"


def is_new_cluster(view: MemberView) -> bool:
    """A member publishes its client URLs through the log, so a new cluster has none."""
    return view is not None and not any(member.get("clientURLs") for member in view)


def can_initialize_with(view: MemberView) -> bool:
    """A learner without the log looks new too, but its unknown id would crash the new members."""
    return is_new_cluster(view) and all(
        member["id"] == _compute_initial_id(member["peerURLs"][0]) for member in view or ()
    )


def _compute_initial_id(peer_url: str) -> int:
    """Return the id that etcd gives to a member of a new cluster."""
    digest = hashlib.sha1(f"{peer_url}{CLUSTER_TOKEN}".encode(), usedforsecurity=False).digest()
    return int.from_bytes(digest[:8])


def is_member_listed(peer_url: str, views: Collection[MemberView]) -> bool:
    return any(peer_url in member["peerURLs"] for view in views for member in view or ())


def _has_majority(view: MemberView, peer_urls: Collection[str]) -> bool:
    voters = [member for member in view or () if not member.get("isLearner")]
    return 2 * sum(voter["peerURLs"][0] in peer_urls for voter in voters) > len(voters)


def is_quorum_possible(views: Views) -> bool:
    """Return whether the other members that have data are a majority of the voters."""
    peer_urls = [url for url, view in views.items() if view]
    # A learner that has not received the log yet lists itself as a voter.
    return any(
        _has_majority(view, peer_urls) for view in views.values() if not is_new_cluster(view)
    )


def are_views_equal(views: Collection[MemberView]) -> bool:
    """Return whether the members that have data list the same member ids."""
    return len({frozenset(member["id"] for member in view) for view in views if view}) <= 1


def is_quorum_lost(peer_url: str, own_view: MemberView, views: Views) -> bool:
    """Return whether all members are running, and too many voters of own_view have no data."""
    peer_urls = [peer_url, *(url for url, view in views.items() if view)]
    return None not in (own_view, *views.values()) and not _has_majority(own_view, peer_urls)
