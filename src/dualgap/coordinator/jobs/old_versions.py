"""Frees the rows and duals of old versions for a job that full servers keep from committing.

Retention frees them only at a new version, which such a job cannot write.
"""

import logging

from msgspec.structs import replace

from dualgap.coordinator.state.term import Term
from dualgap.protocol.records import ModelRecord, Root
from dualgap.protocol.transitions import find_certified_version

logger = logging.getLogger(__name__)

# The garbage collector's grace period and longest interval. By then it has freed all that it can.
FULL_DISK_TIMEOUT = 45.0


async def release_old_versions(term: Term) -> None:
    """Keep only the weights of each version that is not pinned, latest or the newest certified."""
    names: list[str] = []

    def release_model(root: Root, model: str) -> ModelRecord:
        record, certified = root.models[model], find_certified_version(root, model)
        versions = list(record.versions)
        for index, version in enumerate(versions[:-1]):
            is_needed = version.pinned or version is certified
            # Until its weights are migrated, a version of release 0.1.0 needs its shards.
            if version.state_manifest and version.weights and not is_needed:
                versions[index] = replace(version, is_weights_only=True)
                names.append(f"{model}:{version.version}")
        return replace(record, versions=tuple(versions))

    def release_models(root: Root) -> Root:
        names.clear()
        models = {model: release_model(root, model) for model in root.models}
        return replace(root, models=models) if names else root

    await term.writer.commit_change(release_models)
    if names:
        logger.warning("old_versions_released versions=%s", ",".join(names))
