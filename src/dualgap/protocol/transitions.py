"""Changes of the root. Each function returns a new root or raises, and performs no I/O."""

import math
import re
from collections.abc import Iterable, Iterator
from typing import TYPE_CHECKING, Any

from msgspec.structs import asdict, replace
from xxhash import xxh32_intdigest

from dualgap.errors import (
    CollectedError,
    ConflictError,
    ExpiredWriteSequenceError,
    ForgottenRequestError,
    InvalidInputError,
    NotFoundError,
    StaleRequestError,
)
from dualgap.protocol.api import Change, ObjectName
from dualgap.protocol.default_gap import NOMINAL_GAP
from dualgap.protocol.records import (
    Job,
    JobOptions,
    JobState,
    ModelRecord,
    Root,
    RoundRecord,
    Version,
)
from dualgap.protocol.validation import validate_name
from dualgap.storage.digests import Digest

if TYPE_CHECKING:  # It imports Numba, which would delay every command.
    from dualgap.solver.certificate.bounds import Bounds

RETAINED_RECENT_VERSIONS = 3
RETAINED_CERTIFIED_VERSIONS = 5
# A week of hourly versions fits. Every round rewrites their records with the root.
MAX_RETAINED_COUNT = 200
SAMPLED_ROUND_COUNT = 500
# About 400 responses without a result. Every round rewrites them with the root.
RETAINED_RESPONSE_BYTES = 7000
# Of recently changed and of deleted names. Each takes at most 10 bytes.
RETAINED_NAME_COUNT = 256


def validate_write_sequence(root: Root, write_sequence: int) -> None:
    """Refuse to reference blobs that garbage collection may already have deleted."""
    if write_sequence not in root.protected_write_sequences:
        raise ExpiredWriteSequenceError(
            f"blobs with write_sequence={write_sequence} expired before their "
            f"commit (gc_watermark={root.gc_watermark}); retry"
        )


def record_response(
    root: Root, request_id: str, kind: int, body: bytes, changed_names: Iterable[ObjectName] = ()
) -> Root:
    """Remember the response to a request that has an id, and forget the oldest responses."""
    if not request_id:
        return root
    root = _record_changed_names(root, changed_names)
    responses = dict(root.responses)
    byte_count = sum(len(key) + len(response[1]) for key, response in responses.items())
    while byte_count > RETAINED_RESPONSE_BYTES:
        oldest_id = next(iter(responses))
        byte_count -= len(oldest_id) + len(responses.pop(oldest_id)[1])
    forgotten_count = root.forgotten_response_count + len(root.responses) - len(responses)
    responses[request_id] = kind, body
    return replace(root, responses=responses, forgotten_response_count=forgotten_count)


def count_responses(root: Root) -> int:
    return root.forgotten_response_count + len(root.responses)


def count_responses_at_change(root: Root, name: ObjectName) -> int:
    """Return an upper bound on the response count after the last change of name."""
    return root.name_response_counts.get(_hash_name(name), _get_forgotten_name_bound(root))


def require_recent_request(root: Root, request: Change[Any]) -> None:
    """Refuse a request without a response in root, if one of its names may have changed since.

    The counts never decrease, so every later copy is refused too.
    """
    if not request.request_id:
        return

    def has_changed(name: ObjectName) -> bool:
        return count_responses_at_change(root, name) > request.min_response_index

    may_be_forgotten = request.min_response_index < root.forgotten_response_count
    if may_be_forgotten and any(map(has_changed, request.list_accessed_names())):
        raise ForgottenRequestError(
            f"{count_responses(root) - request.min_response_index} changes were committed "
            "since this request was first sent, and it may have been applied"
        )
    if name := next(filter(has_changed, request.list_accessed_names()), None):
        raise StaleRequestError(
            f"{name[0]} {name[1]!r} was changed after this request began; repeat the request"
        )


def record_deletion(root: Root, name: ObjectName) -> Root:
    key = _hash_name(name)
    keys = (*(other for other in root.deleted_names if other != key), key)
    return replace(root, deleted_names=keys[-RETAINED_NAME_COUNT:])


def was_deleted(root: Root, name: ObjectName) -> bool:
    return _hash_name(name) in root.deleted_names


def find_job(root: Root, job_id: str) -> Job | None:
    return next((job for job in root.jobs if job.options.job_id == job_id), None)


def get_model(root: Root, model: str) -> ModelRecord:
    return root.models.get(model, ModelRecord())


def find_certified_version(root: Root, model: str) -> Version | None:
    versions = reversed(get_model(root, model).versions)
    return next((version for version in versions if version.certified), None)


def get_version(root: Root, model: str, selector: str) -> Version:
    """Return the retained version that selector ("latest", "certified" or a number) names."""
    record = get_model(root, model)
    if not record.versions:
        raise NotFoundError(f"model {model!r} has no version")
    if selector == "latest":
        return record.versions[-1]
    if selector == "certified":
        if certified := find_certified_version(root, model):
            return certified
        raise NotFoundError(f"model {model!r} has no certified version")
    if not re.fullmatch(r"[0-9]{1,18}", selector) or not 0 < int(selector) < record.next_version:
        raise NotFoundError(f"model {model!r} has no version {selector!r}")
    for version in record.versions:
        if version.version == int(selector):
            return version
    raise CollectedError(f"version {selector} of model {model!r} is no longer retained")


def require_idle_model(root: Root, model: str) -> None:
    for job in root.jobs:
        if job.is_active and job.options.model == model:
            raise ConflictError(f"model {model!r} has the active job {job.options.job_id!r}")


def require_unprotected_model(root: Root, model: str) -> None:
    if get_model(root, model).is_protected:
        raise ConflictError(
            f"model {model!r} is protected, so it accepts only `promote` and `model load`; "
            f"to train or delete it, run `dualgap model unprotect {model}`"
        )


def require_same_options(job: Job, options: JobOptions) -> None:
    # Release 0.1.0 stored its default gap like a given one, and no partition_digests.
    has_former_default = job.target_gap == NOMINAL_GAP and not job.partition_digests
    if options.gap is None and (job.has_default_gap or has_former_default):
        options = replace(options, gap=job.target_gap)
    for name, value in asdict(job.options).items():
        if getattr(options, name) != value:
            raise ConflictError(
                f"job {options.job_id!r} exists with {name}={value!r}, "
                f"not {getattr(options, name)!r}"
            )


def add_job(root: Root, job: Job) -> Root:
    require_unprotected_model(root, job.options.model)
    require_idle_model(root, job.options.model)
    return replace(root, jobs=(*root.jobs, job))


def replace_job(root: Root, job: Job) -> Root:
    job_id = job.options.job_id
    jobs = tuple(job if other.options.job_id == job_id else other for other in root.jobs)
    return replace(root, jobs=jobs)


def finish_job(
    root: Root, job_id: str, state: JobState, reason: str, elapsed_seconds: float
) -> Root:
    """End a job, or the training of its candidate. A job that has ended keeps its result."""
    root = set_wait_reason(root, job_id, None, elapsed_seconds)
    job = find_job(root, job_id)
    if job is None or not job.is_active:
        return root
    if state == "certified" and job.candidate_index < len(job.candidates):
        return replace_job(root, replace(job, is_validating=True))
    # The model of a job without versions gets a record too, so that it can be deleted.
    model = job.options.model
    root = _set_model(root, model, replace(get_model(root, model), has_deleted_job=False))
    job = replace(job, state=state, reason=reason, elapsed_seconds=elapsed_seconds)
    return replace_job(root, replace(job, datasets={}, best_version=None, is_validating=False))


def set_wait_reason(root: Root, job_id: str, reason: str | None, elapsed_seconds: float) -> Root:
    """Begin, continue or, with None, end a wait."""
    job = find_job(root, job_id)
    if job is None or not job.is_active or job.wait_reason == reason:
        return root
    seconds = max(0.0, elapsed_seconds - job.elapsed_seconds)
    job = replace(
        job,
        state="running" if reason is None else "queued",
        elapsed_seconds=job.elapsed_seconds + seconds,
        queued_seconds=job.queued_seconds + (seconds if job.wait_reason else 0.0),
        wait_reason=reason,
    )
    return replace_job(root, job)


def start_job(root: Root, job_id: str) -> Root:
    """Show that an admitted job is running, although it has not committed a round."""
    job = find_job(root, job_id)
    if job is None or not job.is_starting:
        return root
    return replace_job(root, replace(job, state="running"))


def sample_rounds(rounds: Iterable[RoundRecord], last_round: int) -> tuple[RoundRecord, ...]:
    """Keep the SAMPLED_ROUND_COUNT rounds up to last_round, and as many evenly spaced ones."""
    stride = 1 << (max(0, last_round - 1) // SAMPLED_ROUND_COUNT).bit_length()
    return tuple(
        record
        for record in rounds
        if record.round <= last_round
        and (record.round > last_round - SAMPLED_ROUND_COUNT or (record.round - 1) % stride == 0)
    )


def set_history(root: Root, job_id: str, history: Digest, last_round: int) -> Root:
    """Replace a job's rounds up to last_round by the blob that holds them."""
    job = find_job(root, job_id)
    assert job is not None
    rounds = tuple(record for record in job.recent_rounds if record.round > last_round)
    return replace_job(root, replace(job, history=history, recent_rounds=rounds))


def get_job_at(root: Root, job_id: str, head: Digest, is_validating: bool = False) -> Job:
    """Return the job, provided that it is active and has not advanced beyond head."""
    job = find_job(root, job_id)
    if job is None or not job.is_active or (job.head, job.is_validating) != (head, is_validating):
        raise ConflictError(f"job {job_id!r} is not active at manifest {head}")
    return job


def is_head_unpublished(job: Job) -> bool:
    """Tell whether the head is a version that gets its number only after its evaluation."""
    return not job.candidates and any(
        record.version is not None
        and (record.version.manifest, record.version.version) == (job.head, 0)
        for record in job.recent_rounds[-1:]
    )


def publish_head(root: Root, job_id: str, head: Digest) -> Root:
    """Give an unpublished head the next number of the job's model."""
    job = get_job_at(root, job_id, head)
    *records, record = job.recent_rounds
    assert record.version is not None
    root = publish_version(root, job.options.model, record.version, record.version.committed_at)
    record = replace(record, version=get_version(root, job.options.model, "latest"))
    return replace_job(root, replace(job, recent_rounds=(*records, record)))


def record_evaluation(
    root: Root, job_id: str, head: Digest, bounds: "Bounds | None", commit_seconds: float
) -> Root:
    """Add what is known only after the commit of head: its duration, and the version's gap."""
    job = get_job_at(root, job_id, head)
    if not job.recent_rounds:
        return root
    record = job.recent_rounds[-1]
    record = replace(record, phase_seconds={**record.phase_seconds, "commit": commit_seconds})
    if bounds is not None and record.version is not None and record.version.manifest == head:
        version = _add_bounds(record.version, bounds, job.get_dual_bound_version())
        record = replace(record, version=version)
        if is_head_unpublished(job):
            job = replace(job, unpublished_gap=version.gap)
        else:
            job = replace(
                job, unpublished_gap=None, evaluated_version=version, is_dual_bound_stale=False
            )
        root = _store_version(root, version)
    return replace_job(root, replace(job, recent_rounds=(*job.recent_rounds[:-1], record)))


def certify_version(
    root: Root, job_id: str, head: Digest, version: Version, bounds: "Bounds"
) -> Root:
    """Make version that of the job's last round, and publish it unless it is a candidate."""
    job = get_job_at(root, job_id, head)
    version = _add_bounds(version, bounds, job.get_dual_bound_version())
    assert version.certified
    if not (version.version or job.candidates):
        version = replace(version, version=get_model(root, version.model).next_version)
    job = replace(
        job,
        recent_rounds=(*job.recent_rounds[:-1], replace(job.recent_rounds[-1], version=version)),
        evaluated_version=version,
        unpublished_gap=None,
        is_dual_bound_stale=False,
    )
    return replace_job(_store_version(root, version), job)


def record_sent_bytes(root: Root, job_id: str, head: Digest, sent_byte_count: int) -> Root:
    return replace_job(
        root, replace(get_job_at(root, job_id, head), sent_byte_count=sent_byte_count)
    )


def commit_round(root: Root, job_id: str, base: Digest, head: Digest, record: RoundRecord) -> Root:
    """Advance a job from manifest base to head, and publish the round's version."""
    job = get_job_at(root, job_id, base)
    if job.candidates:
        version = record.version and replace(record.version, version=0)
        record = replace(record, round=job.round_count + 1, version=version)
    if record.version is not None:
        root = _store_version(root, record.version)
    is_base_unevaluated = is_head_unpublished(job) and record.unevaluated_block_count
    job = replace(
        job,
        state="running",
        wait_reason=None,
        head=head,
        round_count=record.round,
        round_sequence=root.sequence,
        elapsed_seconds=record.elapsed_seconds,
        sent_byte_count=record.sent_byte_count,
        recent_rounds=(*job.recent_rounds, record),
        unevaluated_model_count=job.unevaluated_model_count + 1 if is_base_unevaluated else 0,
    )
    return replace_job(root, job)


def promote_version(
    root: Root, model: str, source_model: str, selector: str, committed_at: float
) -> Root:
    try:
        source = get_certified_version(root, source_model, selector)
    except (CollectedError, NotFoundError):
        # A rollback can remove its own source from retention, and must be repeatable. Only a
        # number names the same version each time.
        if (
            selector.isdigit()
            and get_model(root, model).head_origin == f"{source_model}:{selector}"
        ):
            return root
        raise
    return add_version(root, model, source, committed_at, f"{source_model}:{selector}")


def release_version(
    root: Root, model: str, source: Version, committed_at: float, rows_time: float | None
) -> Root:
    """Promote source as model's last_release."""
    selector = str(source.version)
    root = promote_version(root, model, source.model, selector, committed_at)
    record = root.models[model]
    return _set_model(
        root,
        model,
        replace(record, last_release=record.next_version - 1, last_release_time=rows_time),
    )


def add_version(
    root: Root, model: str, source: Version, committed_at: float, origin: str = "file"
) -> Root:
    """Publish source as model's next version, unless that is already its head."""
    validate_name("model", model)
    record = get_model(root, model)
    is_head = any(
        (head.manifest or head.weights) == (source.manifest or source.weights)
        for head in record.versions[-1:]
    )
    if is_head and record.head_origin == origin:
        return root
    require_idle_model(root, model)
    if not is_head:
        root = publish_version(root, model, source, committed_at)
    return _set_model(root, model, replace(root.models[model], head_origin=origin))


def publish_version(root: Root, model: str, source: Version, committed_at: float) -> Root:
    number = get_model(root, model).next_version
    return _store_version(
        root, replace(source, model=model, version=number, committed_at=committed_at, pinned=False)
    )


def get_pin_target(root: Root, model: str, selector: str, is_pinned: bool) -> Version:
    """Unpinning can be repeated after retention has removed the version."""
    try:
        return get_certified_version(root, model, selector)
    except CollectedError:
        unpinned = root.models[model].last_unpinned
        if is_pinned or unpinned is None or unpinned.version != int(selector):
            raise
        return unpinned


def pin_version(root: Root, model: str, selector: str, is_pinned: bool) -> Root:
    """Unpinning applies retention at once, because a model may get no further version."""
    version = replace(get_pin_target(root, model, selector, is_pinned), pinned=is_pinned)
    record = root.models[model]
    versions = [version if other.version == version.version else other for other in record.versions]
    if not is_pinned:
        versions = list(_apply_retention(versions, record))
    unpinned = record.last_unpinned if is_pinned else version
    return _set_model(
        root, model, replace(record, versions=tuple(versions), last_unpinned=unpinned)
    )


def configure_model(
    root: Root, model: str, is_protected: bool | None = None, retained_count: int | None = None
) -> Root:
    """A protected model never has an active job. retained_count applies from the next version."""
    record = get_model(root, model)
    if is_protected:
        require_idle_model(root, model)
    get_version(root, model, "latest")  # Refuses an unknown model.
    if is_protected is not None:
        record = replace(record, is_protected=is_protected)
    if retained_count is not None:
        if not 0 <= retained_count <= MAX_RETAINED_COUNT:
            raise InvalidInputError(f"count={retained_count} must be in [0, {MAX_RETAINED_COUNT}]")
        record = replace(record, retained_count=retained_count)
    return _set_model(root, model, record)


def delete_model(root: Root, model: str, is_temporary: bool = False) -> Root:
    if model not in root.models and not was_deleted(root, ("model", model)):
        raise NotFoundError(f"model {model!r} has no version")
    require_unprotected_model(root, model)
    require_idle_model(root, model)
    record = get_model(root, model)
    if pinned := [version.version for version in record.versions if version.pinned]:
        raise ConflictError(f"model {model!r} has the pinned versions {pinned}; unpin them first")
    if not is_temporary:
        deleted = ModelRecord(
            record.next_version, has_deleted_job=True, last_release_time=record.last_release_time
        )
        return _set_model(root, model, deleted)
    models = {name: other for name, other in root.models.items() if name != model}
    return record_deletion(replace(root, models=models), ("model", model))


def compute_gap(bounds: "Bounds", previous: Version | None) -> float:
    """Return primal minus the job's best dual bound, rounded up."""
    dual = max(bounds.dual, get_best_dual(previous))
    return max(0.0, math.nextafter(bounds.primal - dual, math.inf))


def get_best_dual(version: Version | None) -> float:
    return -math.inf if version is None or version.dual is None else version.dual


def _hash_name(name: ObjectName) -> int:
    """After a collision, a request is only planned again."""
    return xxh32_intdigest("/".join(name).encode())


def _get_forgotten_name_bound(root: Root) -> int:
    return count_responses(root) if root.forgotten_name_bound is None else root.forgotten_name_bound


def _record_changed_names(root: Root, names: Iterable[ObjectName]) -> Root:
    counts, bound = dict(root.name_response_counts), _get_forgotten_name_bound(root)
    counts.update(dict.fromkeys(map(_hash_name, names), count_responses(root) + 1))
    while len(counts) > RETAINED_NAME_COUNT:
        bound = counts.pop(min(counts, key=counts.__getitem__))
    return replace(root, name_response_counts=counts, forgotten_name_bound=bound)


def _set_model(root: Root, model: str, record: ModelRecord) -> Root:
    return replace(root, models={**root.models, model: record})


def get_certified_version(root: Root, model: str, selector: str) -> Version:
    version = get_version(root, model, selector)
    if not version.certified:
        raise ConflictError(f"version {version.version} of model {model!r} is not certified")
    return version


def _add_bounds(version: Version, bounds: "Bounds", previous: Version | None) -> Version:
    gap = compute_gap(bounds, previous)
    version = replace(version, gap=gap, primal=bounds.primal, certified=gap <= version.target_gap)
    if previous is not None and get_best_dual(previous) > bounds.dual:
        return replace(version, dual=previous.dual, dual_manifest=previous.dual_manifest)
    dual_manifest = version.next_manifest or version.manifest
    return replace(version, dual=bounds.dual, dual_manifest=dual_manifest)


def _store_version(root: Root, version: Version) -> Root:
    """Unless it is a candidate, append a version or replace the latest, and apply retention."""
    if version.version == 0:
        return root
    record = get_model(root, version.model)
    assert version.version in (record.next_version - 1, record.next_version)
    versions = [other for other in record.versions if other.version < version.version] + [version]
    retained = tuple(_apply_retention(versions, record))
    record = replace(record, next_version=version.version + 1, versions=retained, head_origin="")
    return _set_model(root, version.model, record)


def _apply_retention(versions: list[Version], record: ModelRecord) -> Iterator[Version]:
    certified = [version.version for version in reversed(versions) if version.certified]
    recent = [version.version for version in versions[-RETAINED_RECENT_VERSIONS:]]
    for version in versions:
        if version.pinned or version.version in recent + certified[:RETAINED_CERTIFIED_VERSIONS]:
            yield version
        elif version.version in (*certified[: record.retained_count], record.last_release):
            # Until its weights are migrated, a version of release 0.1.0 needs its shards.
            is_releasable = bool(version.manifest and version.weights)
            yield replace(version, is_weights_only=is_releasable)
