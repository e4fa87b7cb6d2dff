"""The files of a backup location, as specified in docs/backup.md. The functions block.

Concurrent backups and prunings need no lock or clock, because a blob's file that no manifest
references is never referenced again: a new file has its backup's id in its name, and a manifest
reuses files only from manifests that still exist after it was written.

A listing may be empty or short. So a file is deleted only if the id in its name precedes those of
keep_last backups that were read, or belongs to a backup that has been cancelled.
"""

import contextlib
import logging
import os
import re
import secrets
from collections.abc import Callable, Collection, Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple, TypeVar

import msgspec

from dualgap.client.backups.manifests import (
    PREDECESSOR_RETENTION_SECONDS,
    Manifest,
    group_histories,
)
from dualgap.errors import (
    ConflictError,
    FormatVersionError,
    InvalidInputError,
    NotFoundError,
    UnavailableError,
)
from dualgap.files.listing import translate_errors
from dualgap.files.locations import AnyLocation, Location, list_locations, parse_location
from dualgap.protocol.records import Root
from dualgap.protocol.snapshots import Snapshot
from dualgap.runtime.output_files import sync_directory
from dualgap.storage.digests import Buffer, Digest, compute_digest
from dualgap.storage.records import decode_record

logger = logging.getLogger(__name__)
Item = TypeVar("Item")
FORMAT_VERSION = 2
CONCURRENT_TRANSFER_COUNT = 16
MAX_LISTING_COUNT = 10
_BACKUP_ID = r"(?P<id>[0-9]{8}-[0-9a-f]{16})"
_NAME_PATTERNS = {
    "manifests": re.compile(rf"{_BACKUP_ID}\.(json|complete)(\.tmp)?"),
    "blobs": re.compile(rf"(?P<digest>[0-9a-f]{{32}})\.{_BACKUP_ID}\.(?P<size>[0-9]+)(\.tmp)?"),
}
# A blob's digest, and the id of the backup that wrote its file.
BlobKey = tuple[Digest, str]
Listing = list[tuple[re.Match[str], Location]]


class _CorruptFileError(InvalidInputError):
    pass


class _ManifestFile(msgspec.Struct, frozen=True):
    format_version: int
    digest: Digest = ""
    manifest: msgspec.Raw = msgspec.Raw(b"null")


class Backup(msgspec.Struct, frozen=True):
    """byte_count includes the blobs that it shares with other backups."""

    backup_id: str
    created_at: float
    blob_count: int
    byte_count: int
    copied_byte_count: int


class ReusableFile(NamedTuple):
    """The manifest of source_id references it."""

    key: BlobKey
    size: int
    source_id: str


class BackupStore:
    def __init__(self, uri: AnyLocation) -> None:
        (location,) = list_locations([uri])
        self.location = parse_location(location)
        # By each id that this store has created, the ids that preceded that backup's snapshot.
        self._preceding_ids: dict[str, set[str]] = {}

    def list_backup_ids(self, suffix: str = "complete") -> list[str]:
        """Return those of the complete backups, or with suffix="json" of all, oldest first."""
        return _select_ids(self._list_files("manifests"), suffix)

    def create_backup_id(self) -> str:
        """Return an id that sorts after all listed ones. Call it before taking the snapshot."""
        listed_ids = {name["id"] for name, _ in self._list_files("manifests")}
        # A cancelled backup may have left blobs, which only a cutoff above their id deletes.
        last_id = max(listed_ids | {name["id"] for name, _ in self._list_files("blobs")} | {"0"})
        backup_id = f"{int(last_id[:8]) + 1:08d}-{secrets.token_hex(8)}"
        self._preceding_ids[backup_id] = listed_ids
        return backup_id

    def list_blob_sizes(self) -> dict[BlobKey, int]:
        """Omit a file that is unfinished or truncated."""
        sizes = {}
        for name, path in self._list_files("blobs"):
            with translate_errors(path), contextlib.suppress(FileNotFoundError):
                if path.name.endswith(f".{path.stat().st_size}"):
                    sizes[name["digest"], name["id"]] = int(name["size"])
        return sizes

    def read_manifest(self, backup_id: str) -> Manifest:
        path = self._get_manifest_path(backup_id)
        content = _read_file(path)
        with contextlib.suppress(msgspec.DecodeError, UnicodeDecodeError):
            file = msgspec.json.decode(content, type=_ManifestFile)
            if not 1 <= file.format_version <= FORMAT_VERSION:
                raise FormatVersionError(
                    f"{path} has format_version={file.format_version}, "
                    f"this release reads format_version=1 to {FORMAT_VERSION}"
                )
            if compute_digest(memoryview(file.manifest)) == file.digest:
                return msgspec.json.decode(file.manifest, type=Manifest)
        raise _CorruptFileError(f"{path} is corrupt")

    def read_blob(self, key: BlobKey, size: int) -> Buffer:
        path = self._get_blob_path(key, size)
        if compute_digest(content := _read_file(path)) != key[0]:
            raise _CorruptFileError(f"{path} is corrupt")
        return content

    def write_blob(self, key: BlobKey, content: Buffer) -> None:
        _write_file(self._get_blob_path(key, len(content)), content)

    def list_reusable_files(
        self, backup_id: str, snapshot: Snapshot, is_full: bool
    ) -> list[ReusableFile]:
        """Return at most one unverified file per blob. Refuse the location of another cluster."""
        listing = self._list_files("manifests")
        complete_ids = _select_ids(listing, "complete")
        self._require_same_cluster(snapshot, complete_ids)
        sizes = {} if is_full else self.list_blob_sizes()
        remaining, files = set(snapshot.blobs), []
        for source_id in reversed(
            [item for item in _select_ids(listing, "json") if item < backup_id]
        ):
            is_complete = source_id in complete_ids
            with contextlib.suppress(NotFoundError, _CorruptFileError):
                for key in self.read_manifest(source_id).blobs.items():
                    # An incomplete backup may not have confirmed the files that it reuses.
                    is_usable = is_complete or key[1] == source_id
                    if is_usable and key[0] in remaining and key in sizes:
                        remaining.remove(key[0])
                        files.append(ReusableFile(key, sizes[key], source_id))
            if is_complete:  # Older ones may have the files that it has replaced.
                break
        return files

    def is_file_intact(self, file: ReusableFile) -> bool:
        """Return False if it is missing, corrupt or unreadable, as in an archive storage class."""
        try:
            self.read_blob(file.key, file.size)
        except InvalidInputError as error:
            logger.warning("backup_file_not_reused error=%r", str(error))
            return False
        return True

    def begin_backup(
        self, backup_id: str, snapshot: Snapshot, reused_files: Collection[ReusableFile]
    ) -> Manifest | None:
        """Write the manifest. Return None if the backup needs a new id and a new snapshot.

        That is the case if a pruning may delete reused_files, or if backup_id is out of order.
        """
        blobs = dict.fromkeys(snapshot.blobs, backup_id) | dict(file.key for file in reused_files)
        manifest = Manifest(
            snapshot.cluster_id,
            snapshot.created_at,
            snapshot.root,
            blobs,
            snapshot.store_id,
            snapshot.sequence,
            snapshot.restored_cluster_id,
            snapshot.restored_backup_id,
        )
        content = msgspec.json.encode(manifest)
        file = _ManifestFile(FORMAT_VERSION, compute_digest(content), msgspec.Raw(content))
        self._create_directories()
        if isinstance(marker := self._get_manifest_path(backup_id, "complete"), Path):
            _write_temporary_file(marker, b"")  # Its deletion cancels the backup.
        _write_file(self._get_manifest_path(backup_id), msgspec.json.encode(file))
        listed_ids = set(self.list_backup_ids("json"))
        concurrent_ids = listed_ids - self._preceding_ids.pop(backup_id, set()) - {backup_id}
        if listed_ids >= {backup_id, *(file.source_id for file in reused_files)} and all(
            self._has_consistent_order(backup_id, manifest, item) for item in sorted(concurrent_ids)
        ):
            return manifest
        for suffix in "json", "complete.tmp":
            _delete_file(self._get_manifest_path(backup_id, suffix))
        return None

    def complete_backup(self, backup_id: str, snapshot: Snapshot) -> Backup | None:
        """Return None if this backup has been cancelled, or pruned in favor of later ones."""
        listing = self._list_files("manifests")
        if backup_id not in _select_ids(listing, "json"):
            return None
        self._require_same_cluster(snapshot, _select_ids(listing, "complete"))
        try:
            backup = self._describe_backup(backup_id, self.list_blob_sizes())
        except NotFoundError as error:
            if backup_id not in self.list_backup_ids("json"):
                return None
            message = f"files of {self.location} were deleted during the backup"
            raise InvalidInputError(message) from error
        if isinstance(marker := self._get_manifest_path(backup_id, "complete"), Path):
            with translate_errors(directory := marker.parents[1] / "blobs", "write"):
                sync_directory(directory)
            _rename_temporary_file(marker)
        else:
            _write_file(marker, b"")
        names = {name[0] for name, _ in self._list_files("manifests")}
        return backup if names >= {marker.name, f"{backup_id}.json"} else None

    def cancel_incomplete_backups(self) -> None:
        """Free the space of all backups in a directory that have failed or are still running.

        Of the deletion and the renaming of a temporary marker, only one succeeds.
        """
        listing = self._list_files("manifests")
        if not (listing and isinstance(self.location, Path)):
            return
        complete_ids = _select_ids(listing, "complete")
        newest_id = max(complete_ids, default="")
        backup_ids = {name["id"] for name, _ in listing}
        # A cancelled backup writes files until it notices that.
        backup_ids |= {
            name["id"] for name, _ in self._list_files("blobs") if name["id"] > newest_id
        }
        cancelled_ids = set()
        for backup_id in sorted(backup_ids):
            _delete_file(self._get_manifest_path(backup_id, "complete.tmp"))
            with translate_errors(marker := self._get_manifest_path(backup_id, "complete")):
                if not marker.exists():
                    cancelled_ids.add(backup_id)
        self._delete_backups(cancelled_ids.__contains__, self._read_manifests(complete_ids))

    def require_single_history(self) -> None:
        """The newest backup of several histories may be that of a test system."""
        manifests = self._read_manifests(self.list_backup_ids())
        if len(histories := group_histories(manifests)) > 1:
            raise ConflictError(
                f"{self.location} has the backups of {len(histories)} histories, as after a copy "
                "or a rollback of the cluster; pass --backup with one of their newest backups: "
                + ", ".join(item[max(item)].describe_origin(max(item)) for item in histories)
            )

    def open_backup(self, backup_id: str | None) -> tuple[Backup, Manifest, dict[BlobKey, int]]:
        """Select the newest complete backup by default, and require that it has all its files."""
        while (backup_ids := self.list_backup_ids()) and backup_id in (None, *backup_ids):
            selected, sizes = backup_id or backup_ids[-1], self.list_blob_sizes()
            try:
                return self._describe_backup(selected, sizes), self.read_manifest(selected), sizes
            except NotFoundError:
                if selected in self.list_backup_ids():  # Otherwise it has just been pruned.
                    raise
        name = "" if backup_id is None else f" {backup_id!r}"
        raise NotFoundError(f"{self.location} has no complete backup{name}")

    def verify_backup(self, backup_id: str | None) -> Backup:
        backup, manifest, sizes = self.open_backup(backup_id)
        decode_record(manifest.root, Root)
        _call_in_threads(lambda key: len(self.read_blob(key, sizes[key])), manifest.blobs.items())
        return backup

    def list_backups(self) -> list[Backup]:
        """Omit a damaged one, with a warning."""
        backup_ids, sizes, backups = self.list_backup_ids(), self.list_blob_sizes(), []
        for backup_id in backup_ids:
            try:
                backups.append(self._describe_backup(backup_id, sizes))
            except (NotFoundError, _CorruptFileError) as error:
                _log_damaged_backup(backup_id, error)
        return backups

    def prune_backups(self, keep_last: int) -> list[str]:
        """Delete the newest history's backups before its last keep_last intact ones.

        Return the ids of the deleted complete backups.
        """
        validate_keep_last(keep_last)
        for _ in range(MAX_LISTING_COUNT):
            if not (complete_ids := self.list_backup_ids()):
                raise NotFoundError(f"{self.location} has no complete backup")
            manifests = self._read_manifests(complete_ids)
            histories = group_histories(manifests, PREDECESSOR_RETENTION_SECONDS)
            others = {key: item for history in histories[1:] for key, item in history.items()}
            own_ids = [backup_id for backup_id in complete_ids if backup_id not in others]
            try:
                retained = self._read_retained_manifests(own_ids, keep_last)
                break
            except NotFoundError:
                if self.list_backup_ids()[-1:] == complete_ids[-1:]:
                    raise  # Otherwise another pruning may have deleted it.
        else:
            raise UnavailableError(f"{self.location} changed during {MAX_LISTING_COUNT} listings")
        origins = {item.origin for history in histories[:1] for item in history.values()}
        incomplete = self._read_manifests(sorted({*self.list_backup_ids("json")} - {*complete_ids}))
        other_ids = [key for key, item in incomplete.items() if item and item.origin not in origins]
        if other_ids := [*others, *other_ids]:
            logger.warning("backups_of_other_histories_retained backups=%s", ",".join(other_ids))
        if len(retained) < keep_last:
            return []
        oldest_id = min(retained)
        self._delete_backups(lambda backup_id: backup_id < oldest_id, retained | others, origins)
        return [backup_id for backup_id in own_ids if backup_id < oldest_id]

    def _read_retained_manifests(
        self, complete_ids: list[str], keep_last: int
    ) -> dict[str, Manifest | None]:
        """Return those of the last keep_last intact backups. Raise if the newest is not intact.

        A file that every deleted backup has is not read: without it none of them can be restored.
        """
        sizes, retained = self.list_blob_sizes(), dict[str, Manifest | None]()
        unverified_keys = set(sizes) - self._list_common_keys(complete_ids[:-keep_last], sizes)

        def verify_file(key: BlobKey) -> None:
            try:
                self.read_blob(key, sizes[key])
            except InvalidInputError as error:
                # An older backup may be archived on purpose.
                if not retained or isinstance(error, NotFoundError | _CorruptFileError):
                    raise
            unverified_keys.remove(key)

        for backup_id in reversed(complete_ids):
            try:
                manifest = self.read_manifest(backup_id)
                self._require_all_files(backup_id, manifest, sizes)
                _call_in_threads(verify_file, sorted(manifest.blobs.items() & unverified_keys))
                retained[backup_id] = manifest
            except (NotFoundError, _CorruptFileError) as error:
                if not retained:
                    raise
                _log_damaged_backup(backup_id, error)
            if len(retained) == keep_last:
                break
        return retained

    def _list_common_keys(self, backup_ids: list[str], keys: Iterable[BlobKey]) -> set[BlobKey]:
        """Return those of keys that all of backup_ids are known to reference."""
        common_keys = set(keys)
        try:
            for backup_id in backup_ids:
                common_keys.intersection_update(self.read_manifest(backup_id).blobs.items())
        except InvalidInputError:
            return set()
        return common_keys

    def _delete_backups(
        self,
        is_deleted: Callable[[str], bool],
        retained: dict[str, Manifest | None],
        origins: Collection[tuple[str, str]] | None = None,
    ) -> None:
        """Delete the files whose ids satisfy is_deleted, except blobs that others may reference.

        With origins, retain the backups of other origins, which an earlier listing may have missed.
        """
        listing = [file for file in self._list_files("manifests") if is_deleted(file[0]["id"])]
        if origins is not None:
            retained = retained | {
                backup_id: item
                for backup_id, item in self._read_manifests(_select_ids(listing, "json")).items()
                if item and item.origin not in origins
            }
        # In this order, an interruption leaves no marker without its manifest.
        for name, path in sorted(listing, key=lambda file: file[0][0]):
            if name["id"] not in retained:
                _delete_file(path)
        files = self._list_files("blobs")  # A file's manifest was written before it.
        manifests = self._list_manifests(max(retained, default="")) | retained
        referenced = {key for item in manifests.values() if item for key in item.blobs.items()}
        # A corrupt manifest may reference every file whose id is not above its own.
        corrupt_id = max((key for key, item in manifests.items() if item is None), default="")
        paths = [
            path
            for name, path in files
            if is_deleted(name["id"])
            and name["id"] > corrupt_id
            and (name["digest"], name["id"]) not in referenced
        ]
        _call_in_threads(_delete_file, paths)

    def _list_manifests(self, newest_id: str) -> dict[str, Manifest | None]:
        """Read all. The backup newest_id is complete, so it or a later one must be listed.

        One listing can miss both a new manifest and the deleted one whose files it reuses.
        """
        for _ in range(MAX_LISTING_COUNT):
            backup_ids = self.list_backup_ids("json")
            manifests = self._read_manifests(backup_ids)
            is_plausible = max(manifests, default="") >= newest_id
            if is_plausible and list(manifests) == backup_ids == self.list_backup_ids("json"):
                return manifests
        raise UnavailableError(
            f"{self.location} changed or omitted a backup in each of {MAX_LISTING_COUNT} listings"
        )

    def _read_manifests(self, backup_ids: Iterable[str]) -> dict[str, Manifest | None]:
        """Omit a missing manifest, and return None for a corrupt one."""
        manifests: dict[str, Manifest | None] = {}
        for backup_id in backup_ids:
            try:
                with contextlib.suppress(NotFoundError):
                    manifests[backup_id] = self.read_manifest(backup_id)
            except _CorruptFileError:
                manifests[backup_id] = None
        return manifests

    def _has_consistent_order(self, backup_id: str, manifest: Manifest, other_id: str) -> bool:
        """Return whether the ids of two concurrent backups have the order of their states.

        The second one to write its manifest lists the first, so one of them calls this.
        """
        other = self._read_manifests([other_id]).get(other_id)
        if not other or other.origin != manifest.origin:
            return False
        earlier, later = (other, manifest) if other_id < backup_id else (manifest, other)
        return earlier.sequence <= later.sequence

    def _require_same_cluster(self, snapshot: Snapshot, complete_ids: list[str]) -> None:
        """Accept a location with a backup of this cluster, its predecessor or its successor."""
        other_cluster_id = ""
        for backup_id in reversed(complete_ids):
            if manifest := self._read_manifests([backup_id]).get(backup_id):
                if (
                    manifest.cluster_id in (snapshot.cluster_id, snapshot.restored_cluster_id)
                    or manifest.restored_cluster_id == snapshot.cluster_id
                ):
                    return
                other_cluster_id = other_cluster_id or manifest.cluster_id
        if other_cluster_id:
            raise ConflictError(
                f"{self.location} has the backups of another cluster "
                f"(cluster_id={other_cluster_id}); restore them into this cluster first, "
                "or use another URI"
            )

    def _describe_backup(self, backup_id: str, sizes: dict[BlobKey, int]) -> Backup:
        manifest = self.read_manifest(backup_id)
        self._require_all_files(backup_id, manifest, sizes)
        keys = manifest.blobs.items()
        byte_count = sum(sizes[key] for key in keys)
        copied_byte_count = sum(sizes[key] for key in keys if key[1] == backup_id)
        return Backup(backup_id, manifest.created_at, len(keys), byte_count, copied_byte_count)

    def _require_all_files(
        self, backup_id: str, manifest: Manifest, sizes: dict[BlobKey, int]
    ) -> None:
        keys = manifest.blobs.items()
        if missing := [key for key in keys if key not in sizes]:
            raise NotFoundError(
                f"backup {backup_id} is incomplete: {len(missing)} of its {len(keys)} blobs are "
                f"missing or truncated, such as {self.location}/blobs/{'.'.join(missing[0])}.*"
            )

    def _get_manifest_path(self, backup_id: str, suffix: str = "json") -> Location:
        return self.location / "manifests" / f"{backup_id}.{suffix}"

    def _get_blob_path(self, key: BlobKey, size: int) -> Location:
        return self.location / "blobs" / f"{key[0]}.{key[1]}.{size}"

    def _list_files(self, directory_name: str) -> Listing:
        directory, pattern = self.location / directory_name, _NAME_PATTERNS[directory_name]
        with translate_errors(directory):
            paths: list[Location] = list(directory.iterdir()) if directory.exists() else []
        return [(name, path) for path in paths if (name := pattern.fullmatch(path.name))]

    def _create_directories(self) -> None:
        if isinstance(self.location, Path):
            with translate_errors(self.location, "write"):
                for directory in self.location, *map(self.location.joinpath, _NAME_PATTERNS):
                    directory.mkdir(0o700, parents=True, exist_ok=True)
                    sync_directory(directory.parent)


def validate_keep_last(keep_last: int | None) -> None:
    if keep_last is not None and keep_last < 1:
        raise InvalidInputError(f"keep_last={keep_last} must be at least 1")


def _select_ids(listing: Listing, suffix: str) -> list[str]:
    return sorted(name["id"] for name, _ in listing if name[0] == f"{name['id']}.{suffix}")


def _log_damaged_backup(backup_id: str, error: Exception) -> None:
    logger.warning("backup_damaged backup=%s error=%r", backup_id, str(error))


def _call_in_threads(function: Callable[[Item], object], items: Iterable[Item]) -> None:
    with ThreadPoolExecutor(CONCURRENT_TRANSFER_COUNT) as executor:
        list(executor.map(function, items))


def _read_file(path: Location) -> Buffer:
    with translate_errors(path), contextlib.suppress(FileNotFoundError):
        return path.read_bytes()
    raise NotFoundError(f"{path} is missing")


def _write_file(path: Location, content: Buffer) -> None:
    if isinstance(path, Path):
        _write_temporary_file(path, content)
        return _rename_temporary_file(path)
    with translate_errors(path, "write"):
        path.write_bytes(content)


def _write_temporary_file(path: Path, content: Buffer) -> None:
    with translate_errors(path, "write"), Path(f"{path}.tmp").open("wb") as stream:
        stream.write(content)
        stream.flush()
        os.fsync(stream.fileno())


def _rename_temporary_file(path: Path) -> None:
    with translate_errors(path, "write"):
        with contextlib.suppress(FileNotFoundError):  # The backup has been pruned or cancelled.
            Path(f"{path}.tmp").replace(path)
        _sync_manifest_directory(path)


def _delete_file(path: Location) -> None:
    with translate_errors(path, "delete"), contextlib.suppress(FileNotFoundError):
        path.unlink()
        _sync_manifest_directory(path)


def _sync_manifest_directory(path: Location) -> None:
    """The directory of the blobs is synced only once, in complete_backup."""
    if isinstance(path, Path) and path.parent.name == "manifests":
        sync_directory(path.parent)
