"""Show a cluster's nodes, free disk space, replication and active jobs."""

import argparse

from dualgap.cli.client_options import add_client_arguments, create_client
from dualgap.cli.job import JOB_COLUMNS
from dualgap.cli.output import print_json, print_record, print_table
from dualgap.protocol.api import NodeStatus
from dualgap.protocol.views import describe_job, get_node_state

NODE_COLUMNS = ("id", "role", "state", "address", "zone", "free_disk_bytes", "block_count")
ACTIVE_JOB_COLUMNS = (*JOB_COLUMNS[:-1], "workers", JOB_COLUMNS[-1])


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_client_arguments(parser)


def run_command(arguments: argparse.Namespace) -> None:
    with create_client(arguments) as client:
        status = client.get_status()
    fields = {
        "leader": status.leader,
        "replica_count": status.server_set.replica_count,
        "stored_bytes": status.stored_byte_count,
        "under_replicated_blobs": status.under_replicated_blob_count,
        "missing_blobs": status.missing_blob_count,
    }
    nodes = list(map(_describe_node, status.nodes))
    metadata_nodes: list[dict[str, object]] = [
        {"role": "metadata", "state": get_node_state(node), "address": node.address}
        for node in status.metadata_nodes
    ]
    worker_counts = {key: item.worker_count for key, item in status.job_progress.items()}
    jobs = [
        describe_job(job) | {"workers": worker_counts.get(job.options.job_id)}
        for job in status.active_jobs
    ]
    if arguments.json:
        print_json({**fields, "nodes": nodes, "metadata_nodes": metadata_nodes, "jobs": jobs})
        return
    print_record({**fields, "active_jobs": len(jobs)}, is_json=False)
    nodes += [dict.fromkeys(NODE_COLUMNS) | node for node in metadata_nodes]
    for records, columns in ((nodes, NODE_COLUMNS), (jobs, ACTIVE_JOB_COLUMNS)):
        if records:
            print()
            print_table(records, columns)


def _describe_node(node: NodeStatus) -> dict[str, object]:
    has_disk_report = node.is_live and node.role != "coordinator"
    return {
        "id": node.node_id,
        "role": node.role,
        "state": get_node_state(node),
        "live": node.is_live,
        "draining": node.is_draining,
        "address": node.address,
        "zone": node.zone or None,
        "free_disk_bytes": node.free_byte_count if has_disk_report else None,
        "bytes_sent": node.sent_byte_count,
        "bytes_received": node.received_byte_count,
        "block_count": node.block_count if node.role == "worker" else None,
    }
