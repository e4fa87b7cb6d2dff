"""Changes the witnesses of a cluster without replicas, whose records need all of their votes.

Each server has the only copy of its blobs, so each undrained one is a witness, or *lagging* while
it cannot vote. Once a leader has the promises of all witnesses, the vote of any one of them decides
a record, because every later leader needs that one's promise too. So that leader can make the other
witnesses lagging, and an old store always names a witness that has a later record.
"""

from collections.abc import Container, Iterable, Mapping

from msgspec.structs import replace

from dualgap.consensus.root_record import LaggingServer, RootRecord, Witness
from dualgap.errors import UnavailableError
from dualgap.storage.placement import ServerSet


def derive_witness_change(
    base: RootRecord,
    witnesses: Iterable[Witness],
    witness_records: Mapping[str, RootRecord],
    released_ids: Container[str] = (),
) -> RootRecord:
    """Return the successor of base with witnesses.

    witness_records are known to be stored, by node id.

    The other servers of base become lagging, except released_ids.
    """
    witnesses = tuple(witnesses)
    new = {witness.node_id: witness for witness in witnesses}
    revisions = {item.node_id: base.revision - 1 for item in base.witnesses}
    old_ids = set(revisions)
    revisions |= {item.witness.node_id: item.revision for item in base.lagging_servers}
    revisions |= {
        key: min(witness_record.revision, base.revision)
        for key, witness_record in witness_records.items()
    }
    lagging_servers = tuple(
        LaggingServer(witness, revisions.get(key, 0))
        for key, witness in ({item.node_id: item for item in base.members} | new).items()
        if key in new or key not in released_ids
        if not (key in new and key in old_ids and revisions[key] == base.revision)
    )
    return replace(
        base.derive_record(base.pointer, witnesses),
        is_unanimous=True,
        lagging_servers=lagging_servers,
        lost_node_ids=tuple(key for key in base.lost_node_ids if key not in new),
    )


def list_candidates(base: RootRecord, server_set: ServerSet) -> list[Witness]:
    """Return the witnesses of base, and the live servers that receive blobs."""
    remaining = server_set.list_remaining_servers()
    live = [Witness(server.node_id, server.address) for server in remaining if server.is_live]
    return list({item.node_id: item for item in (*base.witnesses, *live)}.values())


def adapt_witnesses(
    base: RootRecord, server_set: ServerSet, witness_records: Mapping[Witness, RootRecord]
) -> RootRecord | None:
    """Return the successor of base, which is acknowledged, or None if its servers need no change.

    witness_records are those of the candidates that have just stored base or an ancestor.
    """
    released_ids = {server.node_id for server in server_set.list_removable_servers()}
    old_ids = {witness.node_id for witness in base.witnesses}
    # A witness record beyond base belongs to a discarded history, and its server will exit.
    voters = [
        witness
        for witness, witness_record in witness_records.items()
        if not witness_record.is_beyond(base)
    ]
    witnesses = [witness for witness in voters if witness.node_id not in released_ids]
    if old_ids.isdisjoint(witness.node_id for witness in witnesses):
        witnesses = voters  # A drained witness remains until its successor has become one.
    has_released_member = any(
        member.node_id in released_ids and member not in witnesses for member in base.members
    )
    is_changed = has_released_member or set(witnesses) != set(base.witnesses)
    if not is_changed or old_ids.isdisjoint(witness.node_id for witness in witnesses):
        return None
    stored = {item.node_id: witness_records[item] for item in witnesses} | dict.fromkeys(
        old_ids, base
    )
    return derive_witness_change(base, witnesses, stored, released_ids)


def remove_lost_servers(
    base: RootRecord, lost_ids: set[str], running_ids: Container[str]
) -> RootRecord:
    """Return a successor of base without lost_ids, whose promises an operator's decision replaces.

    base is the newest witness record of running_ids. Without a remaining member, any server may
    succeed.
    """
    witnesses = [item for item in base.witnesses if item.node_id not in lost_ids]
    if silent_ids := [item.node_id for item in witnesses if item.node_id not in running_ids]:
        raise UnavailableError(
            f"{', '.join(silent_ids)} may have later commits: start each, or declare it lost too"
        )
    witnesses = witnesses or [item for item in base.members if item.node_id not in lost_ids]
    record = derive_witness_change(base, witnesses, {}, lost_ids)
    return replace(record, lost_node_ids=tuple(sorted(lost_ids.union(base.lost_node_ids))))
