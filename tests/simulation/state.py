"""A root with the records that it references, read from the disks and not through any node."""

from functools import cached_property

from msgspec.structs import replace

from dualgap.protocol.records import BlockList, Dataset, JobArchive, Root, RoundHistory
from dualgap.storage.weights import WeightIndex
from dualgap.training.manifest import Manifest, Plan


def get_submitted_options(job):
    return replace(job.options, gap=None) if job.has_default_gap else job.options


class State:
    def __init__(self, replicas, digest):
        self.digest = digest
        self.root = Root() if digest is None else replicas.get_record(digest, Root)
        self._replicas = replicas

    @cached_property
    def datasets(self):
        digests = self.root.datasets.items()
        return {name: self._replicas.get_record(digest, Dataset) for name, digest in digests}

    @cached_property
    def partitions(self):
        """The set of (dataset name, partition identity)."""
        datasets = self.datasets.items()
        return {(name, item.identity) for name, dataset in datasets for item in dataset.partitions}

    @cached_property
    def jobs(self):
        digest = self.root.job_archive
        archived = self._replicas.get_record(digest, JobArchive).jobs if digest else ()
        return archived + self.root.jobs

    def find_job(self, job_id):
        return next((job for job in self.jobs if job.options.job_id == job_id), None)

    def list_rounds(self, job):
        history = job.history and self._replicas.get_record(job.history, RoundHistory)
        return (history.rounds if history else ()) + job.recent_rounds

    def list_versions(self, model):
        return self.root.models[model].versions if model in self.root.models else ()

    def is_protected(self, model):
        return model in self.root.models and self.root.models[model].is_protected

    def find_version(self, model, selector):
        """Return the retained version that selector names, or None."""
        for version in reversed(self.list_versions(model)):
            if selector in ("latest", str(version.version), version.certified and "certified"):
                return version
        return None

    @cached_property
    def references(self):
        """Maps each blob that a read, an audit or a resumed job needs to its description.

        This is deliberately independent of the garbage collector's traversal.
        """
        root, get_record = self.root, self._replicas.get_record
        references = {self.digest: "root", root.job_archive: "job archive"}
        references.update(dict.fromkeys(root.datasets.values(), "dataset"))
        references.update((job.history, "round history") for job in self.jobs)
        active_jobs = [job for job in root.jobs if job.is_active]
        versions = [version for model in root.models.values() for version in model.versions]
        for job in active_jobs:
            candidates = [job.best_version, *(item.version for item in job.recent_rounds[-1:])]
            versions += filter(None, candidates)
        for digest in filter(None, (version.weights for version in versions)):
            references[digest] = "weight index"
            references.update(dict.fromkeys(get_record(digest, WeightIndex).parts, "weight part"))
        evaluated = [job.evaluated_version for job in active_jobs if job.evaluated_version]
        for version in versions:
            if version.is_weights_only:
                plan = get_record(version.manifest, Manifest).plan
                references.update({version.manifest: "manifest", plan: "plan"})
        versions = [version for version in versions if not version.is_weights_only]
        manifests = [job.head for job in active_jobs] + [version.manifest for version in versions]
        manifests += [version.dual_manifest for version in versions + evaluated]
        manifests += [version.next_manifest for version in versions]
        partitions = [item for dataset in self.datasets.values() for item in dataset.partitions]
        for digest in (digest for job in active_jobs for digest in job.datasets.values()):
            references[digest] = "dataset"
            partitions += get_record(digest, Dataset).partitions
        for digest in dict.fromkeys(filter(None, manifests)):
            manifest = get_record(digest, Manifest)
            references.update({digest: "manifest", manifest.plan: "plan"})
            for group in manifest.groups:
                references.update((link.blob, "duals") for link in group.chain)
            for parts in manifest.shards + manifest.base_shards:
                references.update(dict.fromkeys(parts, "shard part"))
            partitions += get_record(manifest.plan, Plan).partitions
        for digest in dict.fromkeys(partition.block_list for partition in partitions):
            references[digest] = "block list"
            blocks = get_record(digest, BlockList).blocks
            references.update((block.location.blob, "segment") for block in blocks)
            references.update((block.conditions_blob or None, "conditions") for block in blocks)
        references.pop(None, None)
        return references
