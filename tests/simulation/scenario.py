"""Derives a cluster, a workload and a schedule of faults from a seed."""

import random
from dataclasses import dataclass, field, replace

from tests.simulation.backups import BACKUP_CONSTANTS

FAULT_KINDS = (
    *("loss", "delay", "duplication", "late_message", "late_swap", "partition", "link_failure"),
    *("pause", "slowdown", "kill", "power_loss", "torn_write", "cluster_power_loss"),
    *("full_disk", "cache_damage", "drain", "cluster_copy", "foreign_store"),
)
# With one replica, most of these lose data.
REPLICATED_FAULT_KINDS = (
    "old_disk",
    "empty_disk",
    "replacement",
    "server_loss",
    "corruption",
    "rollback",
    "duplicate_node",
    "double_fault",
)
SINGLE_REPLICA_FAULT_KINDS = ("rollback", "rollback", "read_only_disk", "unmounted_disk")
ROUND_REQUESTS = (
    *("LoadBlocks", "RunAttempt", "PullModel", "PushUpdate", "PutBlob", "SumUpdates"),
    *("ApplyStep", "SwapRoot", "StoreWitnessRecord"),
)
COMMIT_REQUESTS = ("PutBlob", "SwapRoot", "StoreWitnessRecord")
OTHER_REQUESTS = (
    *("ReadRoot", "ReadExtents", "ListBlobs", "DeleteBlobs", "ReplicateBlobs", "AddPartitions"),
    *("ForwardedRequest", "Heartbeat", "RelayPutBlob", "PullBase"),
)
SELECTION_REQUESTS = ("SelectPartitions", "SelectPartitions", "FilterBlocks", "EvaluateVersion")
SHORT_FAULT_SECONDS = (0.002, 0.02, 0.1)
# Below the absence limit, below the lease, beyond the lease, and beyond the retry limits.
FAULT_SECONDS = (0.05, 0.3, 1.0, 3.0) * 4 + (0.3, 12.0)
# Safety must hold for any value of these constants. Small values make a few seconds and a hundred
# rows reach garbage collection, compaction, several shards, snapshots and archiving.
CONSTANT_CHOICES = {
    "coordinator.maintenance.garbage_collector.GRACE_SECONDS": (0.0, 0.0, 1.0),
    "coordinator.maintenance.garbage_collector.SCAN_SECONDS": (0.1,),
    "coordinator.maintenance.garbage_collector.MAX_SCAN_SECONDS": (0.3, 0.6, 1.5),
    "coordinator.operations.MAX_RECENT_ROUNDS": (2, 64),
    "coordinator.state.root_writer.IMPORT_LEASE_SECONDS": (0.5, 60.0),
    "checkpoints.duals.MIN_CHUNK_ROWS": (1, 65_536),
    "training.planning.MIN_SHARD_FEATURES": (4, 6, 4096, 4096),
    "protocol.transitions.RETAINED_RECENT_VERSIONS": (1, 3),
    "protocol.transitions.RETAINED_CERTIFIED_VERSIONS": (1, 5),
    "protocol.transitions.RETAINED_RESPONSE_BYTES": (0, 7000),
    "server.staged_updates.EARLY_SUM_BYTES": (1, 2**18),
    "solver.controller.rules._MAX_PASS_COUNT": (1, 4),
    "solver.local.pass_runner.MIN_CALL_ROWS": (4, 512),
    "storage.blob_service.SCRUB_PASS_INTERVAL": (3.0,),
    "storage.pack_store.LARGE_WRITE_SIZE": (1500, 1 << 20),
    "storage.pack_store.SHARED_PACK_SIZE": (4000, 20_000),
    "worker.job.MAX_CHAIN_LENGTH": (2, 12),
}
EAGER_COLLECTION = {
    "coordinator.maintenance.garbage_collector.GRACE_SECONDS": 0.0,
    "coordinator.maintenance.garbage_collector.MAX_SCAN_SECONDS": 0.3,
    "coordinator.state.root_writer.IMPORT_LEASE_SECONDS": 0.5,
}


@dataclass(frozen=True)
class Fault:
    """Starts when the message called trigger has been sent trigger_count times.

    target is "sender" or "receiver" of that message, "leader", or a role.
    """

    kind: str
    trigger: str
    trigger_count: int
    target: str
    seconds: float


@dataclass(frozen=True)
class Scenario:
    """The sequences in fault_sequences run concurrently. The defaults are those of production."""

    seed: int
    replica_count: int = 3
    coordinator_count: int = 3
    server_count: int = 3
    worker_count: int = 3
    zone_count: int = 1
    latency_seconds: float = 0.005
    blocking_seconds: float = 0.002
    max_clock_rate: float = 1.0
    initial_partitions: tuple[str, ...] = ("p0", "p1")
    activities: tuple[str, ...] = ("train",)
    job_count: int = 1
    loss: str = "logistic"
    methods: tuple[str, ...] = ("anchored",)
    target_gap: float = 1e-4
    max_rounds: int = 200
    job_timeout: float | None = None
    read_seconds: float = 0.3
    deletes_everything: bool = False
    constants: dict[str, float] = field(default_factory=dict)
    fault_sequences: tuple[tuple[Fault, ...], ...] = ()

    def has_fault(self, kind):
        return any(fault.kind == kind for faults in self.fault_sequences for fault in faults)


def generate_scenario(seed, fault_kinds=None):
    """Each seed enables only a few kinds of faults, so that rare combinations of them recur."""
    generator = random.Random(f"scenario/{seed}")
    choose = generator.choice
    is_replicated = fault_kinds is not None or generator.random() < 0.85
    possible_kinds = FAULT_KINDS + REPLICATED_FAULT_KINDS * is_replicated
    kinds = fault_kinds or generator.sample(possible_kinds, generator.randint(1, 4))
    optional_activities = ("edit_datasets", "race_jobs", "edit_models")
    # Some seeds have many short faults, which overlap each other's recovery.
    max_fault_count, durations = choose([(3, FAULT_SECONDS)] * 4 + [(12, SHORT_FAULT_SECONDS)])
    return Scenario(
        seed=seed,
        replica_count=3 if is_replicated else 1,
        coordinator_count=choose([1, 2, 2, 3] if is_replicated else [1, 1, 2]),
        server_count=choose([3, 3, 4, 5, 5, 6] if is_replicated else [1, 2]),
        worker_count=choose([1, 2, 2, 3, 3, 4]),
        zone_count=choose([1, 3]),
        latency_seconds=choose([0.002, 0.005, 0.01, 0.02]),
        blocking_seconds=choose([0.0005, 0.003, 0.01]),
        max_clock_rate=choose([1.0, 1.0, 1.3]),
        activities=("train", *(name for name in optional_activities if generator.random() < 0.35)),
        job_count=choose([1, 2]),
        loss=choose(["logistic", "logistic", "hinge", "squared"]),
        methods=("anchored",) * 4 + ("cocoa+",),
        target_gap=choose([0.2, 0.1, 0.03, 0.003]),
        max_rounds=choose([3, 5, 8]),
        job_timeout=choose([None] * 9 + [1.0]),
        read_seconds=choose([0.3, 1.0, 2.0]),
        constants={name: choose(values) for name, values in CONSTANT_CHOICES.items()},
        fault_sequences=tuple(
            tuple(
                _generate_fault(generator, kinds, durations)
                for _ in range(generator.randint(1, max_fault_count))
            )
            for _ in range(generator.randint(1, 3))
        ),
    )


def add_concurrent_changes(scenario):
    activities = (*scenario.activities, "edit_datasets", "edit_datasets", "race_jobs")
    return replace(scenario, activities=activities)


def add_delayed_submissions(scenario):
    scenario = add_concurrent_changes(scenario)
    return replace(scenario, activities=(*scenario.activities, "delay_submission"))


def add_model_settings(scenario):
    """Retain few versions with rows, so that garbage collection meets those without."""
    names = "RETAINED_RECENT_VERSIONS", "RETAINED_CERTIFIED_VERSIONS"
    constants = scenario.constants | {f"protocol.transitions.{name}": 1 for name in names}
    activities = (*scenario.activities, "configure_models")
    return replace(scenario, activities=activities, constants=constants, target_gap=0.2)


def add_coordinator_disk_faults(scenario):
    generator = random.Random(f"coordinator_disks/{scenario.seed}")
    faults = tuple(
        _generate_fault(generator, ["coordinator_disk"], FAULT_SECONDS)
        for _ in range(generator.randint(1, 3))
    )
    return replace(scenario, fault_sequences=(*scenario.fault_sequences, faults))


def add_stragglers(scenario):
    """Use more workers and blocks, and make workers late while they have an attempt or a task."""
    generator = random.Random(f"stragglers/{scenario.seed}")
    choose = generator.choice
    sequences = tuple(
        tuple(
            Fault(
                choose(["slowdown", "slowdown", "pause", "pause", "kill"]),
                trigger,
                generator.randint(1, 12 if trigger == "RunAttempt" else 4),
                "receiver",
                round(choose([0.1, 0.3, 1.0]) * generator.uniform(0.5, 1), 3),
            )
            for _ in range(generator.randint(1, 6))
        )
        for trigger in ("RunAttempt", "RunAttempt", "RunTask")
    )
    return replace(
        scenario,
        worker_count=generator.randint(3, 7),
        initial_partitions=choose([("p0", "p1"), ("large",)]),
        constants=scenario.constants
        | {"solver.local.block_scanner._MIN_GROUP_ROWS": 1}
        | BACKUP_CONSTANTS,
        fault_sequences=(*scenario.fault_sequences, *sequences),
    )


def add_worker_changes(scenario):
    """Workers stop, return and change their speed, while they fetch spare copies."""
    generator = random.Random(f"worker_changes/{scenario.seed}")
    kinds = "termination", "termination", "kill", "slowdown", "pause"
    faults = tuple(
        replace(_generate_fault(generator, kinds, FAULT_SECONDS), target="worker")
        for _ in range(generator.randint(2, 6))
    )
    constants = {
        "coordinator.jobs.spare_copies.MAX_BUSY_SECONDS": 0.0,
        "coordinator.jobs.spare_copies.BATCH_BYTES": 1,
        "scheduling.assignment.MIN_BATCH_BYTES": 1,
        "scheduling.timing.MIN_DEADLINE_SECONDS": generator.choice([0.05, 1.0]),
    }
    return replace(
        scenario,
        worker_count=scenario.worker_count + 2,
        job_count=2,
        constants=scenario.constants | constants,
        fault_sequences=(*scenario.fault_sequences, faults),
    )


def add_event_time(scenario):
    """Slide a window with a half-life. Further faults hit the first rounds of its warm starts."""
    generator = random.Random(f"event_time/{scenario.seed}")
    kinds = "kill", "pause", "power_loss", "cache_damage"
    faults = tuple(
        replace(
            _generate_fault(generator, kinds, FAULT_SECONDS[:3]),
            trigger=generator.choice(["LoadBlocks", "LoadBlocks", "LoadBlocksReply", "RunAttempt"]),
        )
        for _ in range(generator.randint(2, 6))
    )
    return replace(
        scenario,
        activities=("slide_window", *scenario.activities[1:]),
        target_gap=max(scenario.target_gap, 0.03),
        max_rounds=12,
        fault_sequences=(*scenario.fault_sequences, faults),
    )


def add_feature_sets(scenario):
    """Blocks with different features move, while servers lose feature sets and restart."""
    generator = random.Random(f"feature_sets/{scenario.seed}")
    triggers = "PullModel", "PullModelReply", "PullBase", "PushUpdate", "RunAttempt", "ApplyStep"
    faults = tuple(
        replace(
            _generate_fault(generator, ["set_eviction"] * 3 + ["kill"], SHORT_FAULT_SECONDS),
            trigger=generator.choice(triggers),
            target="server",
        )
        for _ in range(generator.randint(2, 8))
    )
    inline_count = generator.choice([0, 2**15])
    constants = {
        "server.model_service.MAX_INLINE_FEATURE_COUNT": inline_count,
        "worker.shard_exchange.MAX_INLINE_FEATURE_COUNT": inline_count,
        "worker.shard_exchange.MIN_BATCH_FEATURE_COUNT": generator.choice([1, 2**22]),
    }
    scenario = add_worker_changes(scenario)
    return replace(
        scenario,
        initial_partitions=("sparse",),
        constants=scenario.constants | constants,
        fault_sequences=(*scenario.fault_sequences, faults),
    )


def add_concurrent_jobs(scenario):
    """Several models train at once, with priorities, on few workers each, which faults then hit."""
    generator = random.Random(f"concurrent_jobs/{scenario.seed}")
    faults = tuple(
        replace(
            _generate_fault(generator, ("kill", "pause", "slowdown", "termination"), FAULT_SECONDS),
            trigger=generator.choice(["LoadBlocks", "RunAttempt", "RunAttempt"]),
            target="receiver",
        )
        for _ in range(generator.randint(1, 4))
    )
    constants = {
        "scheduling.admission.MAX_JOBS_PER_WORKER": generator.choice([1, 2, 8, 8]),
        "scheduling.admission.MIN_WORKER_COUNT": generator.choice([1, 2]),
        "training.memory.MAX_RETAINED_JOB_COUNT": generator.choice([1, 32]),
        "coordinator.jobs.job_admission.EVICTION_TIMEOUT": generator.choice([0.0, 30.0]),
    }
    return replace(
        scenario,
        worker_count=generator.randint(2, 6),
        activities=(*scenario.activities, *["train_small_model"] * generator.randint(2, 5)),
        constants=scenario.constants | constants,
        fault_sequences=(*scenario.fault_sequences, faults),
    )


def add_full_disks(scenario):
    """Servers delete roots and jobs release old versions, while other jobs wait for workers."""
    generator = random.Random(f"full_disks/{scenario.seed}")
    sequences = tuple(
        tuple(
            replace(_generate_fault(generator, kinds, FAULT_SECONDS), target=target)
            for _ in range(generator.randint(2, 5))
        )
        for kinds, target in [(["full_disk"], "server"), (["kill", "pause"], "worker")]
    )
    constants = EAGER_COLLECTION | {
        "storage.blob_service.ROOT_COLLECTION_INTERVAL": generator.choice([0.02, 0.2]),
        "coordinator.jobs.old_versions.FULL_DISK_TIMEOUT": 0.0,
        # What a `full_disk` fault leaves free, so that a release could end the shortage.
        "storage.blob_service.RECORD_RESERVE_SIZE": 32 << 20,
    }
    return replace(
        add_concurrent_changes(scenario),
        job_count=2,
        constants=scenario.constants | constants,
        fault_sequences=(*scenario.fault_sequences, *sequences),
    )


def add_selections(scenario):
    """Jobs select rows and penalties. Further faults hit their scans and holdout evaluations."""
    generator = random.Random(f"selections/{scenario.seed}")
    kinds = "kill", "pause", "power_loss", "link_failure", "full_disk", "cache_damage"
    faults = tuple(
        replace(
            _generate_fault(generator, kinds, FAULT_SECONDS),
            trigger=generator.choice(SELECTION_REQUESTS) + generator.choice(["", "Reply"]),
            trigger_count=generator.randint(1, 3),
        )
        for _ in range(generator.randint(2, 6))
    )
    constants = {
        "coordinator.jobs.row_selection.RETENTION_SECONDS": generator.choice([0.5, 20.0]),
        "coordinator.jobs.spare_copies.MAX_BUSY_SECONDS": generator.choice([0.0, 60.0]),
    }
    return replace(
        scenario,
        activities=(*scenario.activities, "train_selections"),
        target_gap=max(scenario.target_gap, 0.03),
        max_rounds=30,
        deletes_everything=True,
        constants=scenario.constants | constants,
        fault_sequences=(*scenario.fault_sequences, faults),
    )


def add_limits(scenario):
    """Selections and other jobs wait for each other and for workers, on servers that fill up."""
    return add_selections(add_concurrent_jobs(add_full_disks(scenario)))


def remove_replicas(scenario):
    """Use one replica, as with SQLite, and add the faults that its witnesses must handle."""
    generator = random.Random(f"single_replica/{scenario.seed}")
    kinds = generator.sample(SINGLE_REPLICA_FAULT_KINDS, generator.randint(1, 2))
    added = tuple(
        _generate_fault(generator, kinds, FAULT_SECONDS) for _ in range(generator.randint(1, 4))
    )
    sequences = tuple(
        tuple(fault for fault in faults if fault.kind in FAULT_KINDS)
        for faults in scenario.fault_sequences
    )
    return replace(
        scenario,
        replica_count=1,
        server_count=generator.choice([1, 2, 2, 3, 4]),
        fault_sequences=(*sequences, added),
    )


# These are separate from generate_scenario, so that a seed alone keeps its workload and faults.
EXTENSIONS = {
    "concurrent_changes": add_concurrent_changes,
    "delayed_submissions": add_delayed_submissions,
    "coordinator_disks": add_coordinator_disk_faults,
    "single_replica": remove_replicas,
    "model_settings": add_model_settings,
    "worker_changes": add_worker_changes,
    "stragglers": add_stragglers,
    "event_time": add_event_time,
    "feature_sets": add_feature_sets,
    "concurrent_jobs": add_concurrent_jobs,
    "full_disks": add_full_disks,
    "selections": add_selections,
    "limits": add_limits,
}


def _generate_fault(generator, kinds, durations):
    choose = generator.choice
    return Fault(
        kind=choose(kinds),
        trigger=choose(ROUND_REQUESTS * 3 + COMMIT_REQUESTS * 4 + OTHER_REQUESTS)
        + choose(["", "Reply"]),
        trigger_count=choose([1, 1, 2, 3, 5, 8]),
        target=choose(["sender", "receiver", "leader", "server", "worker"]),
        seconds=round(choose(durations) * generator.uniform(0.5, 1), 3),
    )
