"""Follows the root pointer in the metadata store, and checks each commit as it happens."""

from msgspec.structs import astuple, replace

from dualgap.consensus.root_record import RootRecord
from dualgap.coordinator.jobs import old_versions
from dualgap.protocol import api
from dualgap.storage.records import decode_record
from tests.simulation.replicas import ReplicaIndex
from tests.simulation.round_checks import RoundChecker
from tests.simulation.state import State, get_submitted_options
from tests.simulation.violations import Violation, require_property

LIMIT_REASONS = ("reached max_rounds", "reached timeout")
STALL_REASON = "the gap has made no progress"
# The longest time between the refusals of one shortage, and from the last one to its release.
MAX_REFUSAL_INTERVAL = 30.0


class History:
    """states holds the committed state of each sequence number.

    A swap is the commit, unless the scenario rolls the store back. Then a stored state stays in
    candidates until a client or a later swap depends on it, and may be lost only before that.
    open_requests holds the clients' changes that have not been acknowledged.
    Only the jobs in stalling_job_ids may stall, which none of a seed's workload does.
    Only after recorded refusals may an old version lose its rows without `model retain`.
    """

    def __init__(self, cluster):
        self.replicas = ReplicaIndex(cluster)
        self.rounds = RoundChecker(self.replicas)
        self.states = [State(self.replicas, None)]
        self.candidates = {}
        self.open_requests = []
        self.stalling_job_ids = set()
        self._scheduler = cluster.scheduler
        self._has_rollbacks = cluster.scenario.has_fault("rollback")
        self._versions = {}
        self._cluster = cluster
        # The servers that any leader knew when it began a commit, or has reported a scan of.
        self._known_addresses = set()
        self._has_commit_started = False
        cluster.metadata.root_observers.append(self._record_swap)
        cluster.bus.reply_observers.append(self.rounds.record_reply)
        cluster.bus.send_observers.append(self._record_message)

    def check_durability(self):
        """A candidate may already be committed, so one of the possible heads must be durable."""
        *candidates, state = *self.candidates.values(), self.states[-1]
        for candidate in candidates:
            try:
                return self.replicas.check_durability(candidate.references)
            except Violation:
                continue
        self.replicas.check_durability(state.references)

    def get_newest_state(self):
        return next(reversed(self.candidates.values()), self.states[-1])

    def observe_state(self, first_sequence, is_match):
        """Tell whether a state from first_sequence on matches. A sole candidate becomes final."""
        if any(map(is_match, self.states[first_sequence:])):
            return True
        matches = list(filter(is_match, self.candidates.values()))
        if len(matches) == 1:
            self._commit_state(matches[0])
        return bool(matches)

    def _record_message(self, source, target, name):
        machine = self._cluster.machines.get(source)
        is_record_write = name == "PutBlob" and machine and machine.role == "coordinator"
        if is_record_write and machine.node and not self._has_commit_started:
            self._has_commit_started = True
            self._add_known_servers(machine)
        if name == "DeleteBlobsReply":
            self._scheduler.schedule_event(self._scheduler.control_loop, 0.0, self.check_durability)

    def _add_known_servers(self, coordinator):
        servers = coordinator.node._link.blobs.server_set.servers
        self._known_addresses.update(server.address for server in servers)

    def _record_swap(self, value):
        self._has_commit_started = False
        for machine in self._cluster.list_leaders():
            if machine.node._leader._collector.report is not None:
                self._add_known_servers(machine)
        record = decode_record(value, RootRecord)
        pointer, parent = record.pointer, record.previous_pointer
        if parent.digest in self.candidates:
            self._commit_state(self.candidates[parent.digest])
        require_property(
            parent.sequence < len(self.states)
            and self.states[parent.sequence].digest == parent.digest,
            "history",
            f"{pointer} derives from {parent}, which is not committed",
        )
        if pointer.sequence < len(self.states):
            return  # A change of the witnesses, or a swap on a store that is still rolled back.
        state = self.candidates.pop(pointer.digest, None)
        if state is None:
            state = State(self.replicas, pointer.digest)
            if not self.candidates:
                self.replicas.check_durability(state.references)
                known = self.states[-1].references
                added = {key: name for key, name in state.references.items() if key not in known}
                self.replicas.check_new_references(
                    added, state.root.drained_nodes, self._known_addresses
                )
                self._check_requested_changes(self.states[-1], state)
        self.candidates[pointer.digest] = state
        if not self._has_rollbacks:
            self._commit_state(state)

    def _commit_state(self, state):
        previous, root = self.states[-1], state.root
        require_property(
            root.sequence == len(self.states)
            and root.gc_watermark >= previous.root.gc_watermark
            and root.epoch >= previous.root.epoch + (root.leader != previous.root.leader),
            "history",
            f"sequence {root.sequence} has epoch={root.epoch} and gc_watermark={root.gc_watermark}",
        )
        self.states.append(state)
        self.candidates = {}
        self._check_jobs(previous, state)
        for model in previous.root.models | root.models:
            self._check_model(model, previous, state)

    def _check_requested_changes(self, previous, state):
        """Require an open request for each change, so that no acknowledged one is undone."""
        for name, identity in sorted(previous.partitions ^ state.partitions):
            is_added = (name, identity) in state.partitions
            self._require_request(api.AddPartitions if is_added else api.DeleteDataset, name)
        for job in state.root.jobs:
            old_job = previous.find_job(job.options.job_id)
            if old_job is None:
                self._require_request(api.SubmitJob, get_submitted_options(job))
            elif job.state == "cancelled" and old_job.is_active:
                self._require_request(api.CancelJob, job.options.job_id)
        trained_models = [job.options.model for job in previous.root.jobs if job.is_active]
        for model in state.root.models:
            versions = state.list_versions(model)
            if state.is_protected(model) != previous.is_protected(model):
                self._require_request(api.ConfigureModel, model)
            old, new = previous.list_versions(model), versions
            if old != new and self._has_space_shortage(previous):  # See _check_released_rows.
                old, new = (
                    [replace(item, is_weights_only=False) for item in items] for items in (old, new)
                )
            if old != new and model not in trained_models:
                self._require_request(api.PromoteVersion if versions else api.DeleteModel, model)

    def _has_space_shortage(self, state):
        """Tell whether a job is active, and writes were refused for FULL_DISK_TIMEOUT until now."""
        times, start_time = self._cluster.bus.refusal_times, self._scheduler.time
        if not any(job.is_active for job in state.root.jobs):
            return False
        for time in reversed(times):
            if start_time - time > MAX_REFUSAL_INTERVAL:
                break
            if self._scheduler.time - (start_time := time) >= old_versions.FULL_DISK_TIMEOUT:
                return True
        return False

    def _require_request(self, request_type, target):
        """target is the value of the request's first field."""
        requests = [request for request in self.open_requests if type(request) is request_type]
        require_property(
            any(astuple(request)[0] == target for request in requests),
            "history",
            f"{request_type.__name__} took effect on {target!r} although no such request is open",
        )

    def _check_jobs(self, previous, state):
        job_ids = [job.options.job_id for job in state.jobs]
        models = [job.options.model for job in state.jobs if job.is_active]
        for names in job_ids, models:
            require_property(len(set(names)) == len(names), "history", f"duplicate jobs: {names}")
        is_trained = any(map(state.is_protected, models))
        require_property(not is_trained, "history", f"one of {models} is protected and has a job")
        for job in state.root.jobs:
            if previous.find_job(job.options.job_id) is None:
                self.rounds.record_submission(job, previous.datasets)
        for old_job in previous.jobs:
            job_id = old_job.options.job_id
            job = state.find_job(job_id)
            if job == old_job:
                continue
            require_property(job is not None, "history", f"job {job_id} was lost")
            rounds = state.list_rounds(job)
            numbers = [record.round for record in rounds]
            require_property(
                numbers == list(range(1, job.round_count + 1)),
                "history",
                f"job {job_id} has rounds {numbers} and round_count={job.round_count}",
            )
            if not old_job.is_active:
                expected = old_job.state, old_job.head, previous.list_rounds(old_job)
                is_unchanged = (job.state, job.head, rounds) == expected
                require_property(is_unchanged, "history", f"job {job_id} changed after its end")
                continue
            if job.candidate_index > old_job.candidate_index:
                self.rounds.check_candidate(old_job, job)
            elif job.head != old_job.head:
                if job_id in self.stalling_job_ids and job.round_count == old_job.round_count:
                    self.rounds.check_cold_restart(old_job, job)
                else:
                    self.rounds.check_round(old_job.head, job.head)
            if job.candidates and job.is_active and job.evaluated_version:
                self.rounds.check_version(job.evaluated_version)
            self._check_job_result(job, state.find_version(job.options.model, "latest"))

    def _check_job_result(self, job, latest):
        if job.state == "certified" and job.candidates:
            is_published = job.candidate_index == len(job.candidates) and latest.certified
            is_published &= latest == job.evaluated_version
            require_property(is_published, "selection", f"a penalty selection ended at {latest}")
        elif job.state == "certified":
            self.rounds.check_certified_job(job, latest)
        elif job.state == "failed" and not job.reason.startswith(LIMIT_REASONS):
            require_property(
                job.options.job_id in self.stalling_job_ids and job.reason.startswith(STALL_REASON),
                "progress",
                f"a job failed with reason={job.reason!r}",
            )
            self.rounds.check_stalled_job(job)

    def _check_released_rows(self, version, previous, state):
        """The durability check omits the rows of a version with is_weights_only."""
        model = version.model
        old = previous.find_version(model, str(version.version))
        if old is None:  # A promotion copies the flag.
            sources = (
                item for name in previous.root.models for item in previous.list_versions(name)
            )
            released = {item.manifest for item in sources if item.is_weights_only}
            is_valid = not version.is_weights_only or version.manifest in released
        elif old.is_weights_only:
            is_valid = version.is_weights_only
        else:
            is_needed = version.pinned or version == state.find_version(model, "certified")
            is_latest = version == state.find_version(model, "latest")
            is_releasable = (version.certified and state.root.models[model].retained_count) or (
                not is_latest and self._has_space_shortage(previous)
            )
            is_valid = not version.is_weights_only or (is_releasable and not is_needed)
        require_property(is_valid, "history", f"is_weights_only is wrong in {version}")

    def _check_model(self, model, previous, state):
        versions = state.list_versions(model)
        if versions == previous.list_versions(model) or not versions:
            return
        for selector in "latest", "certified":
            old, new = previous.find_version(model, selector), state.find_version(model, selector)
            require_property(
                old is None or (new is not None and new.version >= old.version),
                "history",
                f"the {selector} version of {model!r} went backward",
            )
        known_versions = self._versions.setdefault(model, {})
        for version in versions:
            self._check_released_rows(version, previous, state)
            version = replace(version, is_weights_only=False)
            known = known_versions.get(version.version)
            if version == known:
                continue
            uncertified = replace(
                version, gap=None, primal=None, dual=None, dual_manifest=None, certified=False
            )
            require_property(
                known == uncertified if known else version.version == len(known_versions) + 1,
                "history",
                f"version {version.version} of {model!r} was changed or is out of order",
            )
            known_versions[version.version] = version
            self.rounds.check_version(version)
