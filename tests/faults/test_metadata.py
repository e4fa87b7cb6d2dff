"""etcd members and witnesses that return with an old or empty disk."""

from tests.faults.messages import WITNESS_RECORD_UPDATE


def test_old_disks_cannot_roll_back_reads(open_proxied_scenario, tmp_path):
    """A member with an old disk and one that missed the last commits form etcd's only quorum."""
    with open_proxied_scenario() as scenario, scenario.run_endless_job():
        cluster = scenario.cluster
        restored, lagging, current = cluster.list_nodes("metadata")
        witness = cluster.wait_for_message(WITNESS_RECORD_UPDATE)
        old_disks = {key: cluster.copy_disk(key, tmp_path / key) for key in (restored, witness)}
        cluster.kill_nodes([lagging])
        scenario.wait_for_rounds(10)
        cluster.kill_nodes([restored, current, witness])
        for coordinator in cluster.urls:
            scenario.wait_for_refusal(coordinator)
        for node_id, old_disk in old_disks.items():
            cluster.replace_disk(node_id, old_disk)
        cluster.start_nodes([restored, lagging, witness])
        scenario.wait_for_rounds()

        # The third member returns with an empty disk, and must then be able to replace another.
        cluster.replace_disk(current)
        cluster.start_nodes([current])
        cluster.wait_for_voting_member(current)
        cluster.pause_nodes([restored])
        scenario.wait_for_rounds()
        cluster.resume_nodes([restored])
        cluster.wait_for_voting_member(restored)


def test_commits_survive_the_loss_of_all_members_data(open_proxied_scenario):
    with open_proxied_scenario() as scenario, scenario.run_endless_job():
        cluster = scenario.cluster
        members = cluster.list_nodes("metadata")
        cluster.kill_nodes(members)
        for member in members:
            cluster.replace_disk(member)
        cluster.start_nodes(members)
        for member in members:
            cluster.wait_for_voting_member(member)
