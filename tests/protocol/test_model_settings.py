"""The transitions of `model protect` and `model retain`, and the blobs that they retain."""

import pytest

from dualgap.coordinator.state.references import ManifestReferences, PlanReference, list_references
from dualgap.errors import CollectedError, ConflictError, InvalidInputError, NotFoundError
from dualgap.protocol import transitions
from dualgap.protocol.records import Job, JobOptions, Root, Version
from dualgap.storage.weights import WeightIndex

JOB = Job(JobOptions("job", "m", ("data",)), "head", 0.0, 1, None)


def add_versions(root, numbers, has_weights=True):
    for number in numbers:
        version = Version(
            *("m", 0, "job", 1, f"manifest-{number}", 0.1, 1.0, 1, 0.0),
            dual_manifest=f"duals-{number}",
            certified=True,
            weights=f"weights-{number}" if has_weights else None,
        )
        root = transitions.add_version(root, "m", version, 0.0)
    return root


def map_weights_only(root):
    return {item.version: item.is_weights_only for item in root.models["m"].versions}


ROOT = add_versions(Root(), [1])
# Versions 3 to 5 have only their weights.
RETAINING_ROOT = add_versions(transitions.configure_model(ROOT, "m", None, 8), range(2, 11))


@pytest.mark.parametrize(
    "transition",
    [
        lambda root: transitions.delete_model(root, "m"),
        lambda root: transitions.delete_model(root, "m", is_temporary=True),
        lambda root: transitions.add_job(root, JOB),
    ],
)
def test_protection_outlasts_other_changes_until_it_is_removed(transition):
    root = transitions.configure_model(ROOT, "m", is_protected=True)
    assert transitions.configure_model(root, "m", is_protected=True) == root
    root = add_versions(transitions.configure_model(root, "m", retained_count=7), [2])
    with pytest.raises(ConflictError, match="model unprotect m"):
        transition(root)
    root = transitions.configure_model(root, "m", is_protected=False)
    assert root.models["m"].retained_count == 7
    assert transition(root) != root


def test_model_with_an_active_job_cannot_be_protected():
    root = transitions.add_job(ROOT, JOB)
    with pytest.raises(ConflictError, match="active job 'job'"):
        transitions.configure_model(root, "m", is_protected=True)
    assert transitions.configure_model(root, "m", retained_count=9).models["m"].retained_count == 9


def test_unknown_model_and_invalid_count_are_refused():
    with pytest.raises(NotFoundError):
        transitions.configure_model(ROOT, "other", is_protected=True)
    for count in -1, transitions.MAX_RETAINED_COUNT + 1:
        with pytest.raises(InvalidInputError, match=f"count={count}"):
            transitions.configure_model(ROOT, "m", retained_count=count)


def test_older_versions_keep_weights_and_plans_without_rows():
    assert map_weights_only(RETAINING_ROOT) == {number: number < 6 for number in range(3, 11)}
    with pytest.raises(CollectedError):
        transitions.get_version(RETAINING_ROOT, "m", "2")
    references = list_references(RETAINING_ROOT)
    assert (references["weights-3"], references["manifest-3"]) == (WeightIndex, PlanReference)
    assert references["manifest-6"] is references["duals-6"] is ManifestReferences
    assert references.keys().isdisjoint({"duals-3", "weights-2"})
    assert list_references(PlanReference("plan")) == {"plan": None}


@pytest.mark.parametrize("step", [1, -1])
def test_other_model_keeps_the_rows_of_a_shared_manifest(step):
    root = transitions.promote_version(RETAINING_ROOT, "other", "m", "6", 0.0)
    root = add_versions(root, [11])
    assert map_weights_only(root)[6]
    root = Root(models=dict(list(root.models.items())[::step]))
    assert list_references(root)["manifest-6"] is ManifestReferences


def test_rollback_and_pin_do_not_reference_released_rows_again():
    root = transitions.pin_version(RETAINING_ROOT, "m", "3", True)
    root = transitions.promote_version(root, "m", "m", "3", 0.0)
    assert transitions.get_version(root, "m", "certified").weights == "weights-3"
    assert map_weights_only(root)[3] and map_weights_only(root)[11]
    assert list_references(root)["manifest-3"] is PlanReference


def test_pinned_version_keeps_its_rows():
    root = add_versions(transitions.pin_version(RETAINING_ROOT, "m", "6", True), [11, 12])
    assert (map_weights_only(root)[6], map_weights_only(root)[7]) == (False, True)


def test_lower_count_applies_from_the_next_version():
    root = transitions.configure_model(RETAINING_ROOT, "m", retained_count=0)
    assert root.models["m"].versions == RETAINING_ROOT.models["m"].versions
    assert map_weights_only(add_versions(root, [11])) == dict.fromkeys(range(7, 12), False)


def test_version_without_migrated_weights_keeps_its_shards():
    root = transitions.configure_model(add_versions(Root(), [1], has_weights=False), "m", None, 8)
    assert list_references(add_versions(root, range(2, 9)))["manifest-1"] is ManifestReferences
