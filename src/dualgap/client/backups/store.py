"""The files of a backup location, as specified in docs/backup.md. The functions block.

Concurrent backups and prunings need no lock or clock, because a blob's file that no manifest
references is never referenced again: a new file has its backup's id in its name, and a manifest
reuses files only from manifests that still exist after it was written.
"""

import contextlib
import logging
import os
import re
import secrets
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

import msgspec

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
FORMAT_VERSION = 1
CONCURRENT_TRANSFER_COUNT = 16
MAX_LISTING_COUNT = 10
_BACKUP_ID = r"(?P<id>[0-9]{8}-[0-9a-f]{16})"
_NAME_PATTERNS = {
    "manifests": re.compile(rf"{_BACKUP_ID}\.(json|complete)(\.tmp)?"),
    "blobs": re.compile(rf"(?P<digest>[0-9a-f]{{32}})\.{_BACKUP_ID}\.(?P<size>[0-9]+)(\.tmp)?"),
}
# A blob's digest, and the id of the backup that wrote its file.
BlobKey = tuple[Digest, str]


class _CorruptFileError(InvalidInputError):
    pass


class Manifest(msgspec.Struct, frozen=True):
    """root is an encoded Root. blobs has the id of the backup that wrote each blob's file."""

    cluster_id: str
    created_at: float
    root: bytes
    blobs: dict[Digest, str]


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


class BackupStore:
    def __init__(self, uri: AnyLocation) -> None:
        (location,) = list_locations([uri])
        self.location = parse_location(location)

    def list_backup_ids(self, suffix: str = "complete") -> list[str]:
        """Return those of the complete backups, or with suffix="json" of all, oldest first."""
        files = self._list_files("manifests")
        return sorted(name["id"] for name, _ in files if name[0] == f"{name['id']}.{suffix}")

    def create_backup_id(self) -> str:
        """Return an id that sorts after those of all backups that have begun to copy."""
        numbers = (int(name["id"][:8]) for name, _ in self._list_files("manifests"))
        return f"{max(numbers, default=0) + 1:08d}-{secrets.token_hex(8)}"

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
            if file.format_version != FORMAT_VERSION:
                raise FormatVersionError(
                    f"{path} has format_version={file.format_version}, "
                    f"this release reads format_version={FORMAT_VERSION}"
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

    def begin_backup(self, backup_id: str, snapshot: Snapshot, is_full: bool) -> Manifest | None:
        """Write the manifest. Return None if a pruning may delete the files that it reuses."""
        self._require_same_cluster(snapshot)
        sizes = {} if is_full else self.list_blob_sizes()
        blobs = dict.fromkeys(snapshot.blobs, backup_id)
        remaining, source_ids = set(blobs), set[str]()
        complete_ids = self.list_backup_ids()
        for source_id in reversed(self.list_backup_ids("json")):
            is_complete = source_id in complete_ids
            with contextlib.suppress(NotFoundError, _CorruptFileError):
                for digest, writer_id in self.read_manifest(source_id).blobs.items():
                    # An incomplete backup may not have confirmed the files that it reuses.
                    is_usable = is_complete or writer_id == source_id
                    if is_usable and digest in remaining and (digest, writer_id) in sizes:
                        remaining.remove(digest)
                        blobs[digest] = writer_id
                        source_ids.add(source_id)
            if is_complete:  # Older ones may have the files that --full replaced.
                break
        manifest = Manifest(snapshot.cluster_id, snapshot.created_at, snapshot.root, blobs)
        content = msgspec.json.encode(manifest)
        file = _ManifestFile(FORMAT_VERSION, compute_digest(content), msgspec.Raw(content))
        self._create_directories()
        _write_file(self._get_manifest_path(backup_id), msgspec.json.encode(file))
        if source_ids.issubset(self.list_backup_ids("json")):
            return manifest
        _delete_file(self._get_manifest_path(backup_id))
        return None

    def complete_backup(self, backup_id: str) -> Backup | None:
        """Return None if a later backup was completed first, and a pruning has deleted this one."""
        with contextlib.suppress(NotFoundError):
            backup = self._describe_backup(backup_id, self.list_blob_sizes())
            if isinstance(directory := self.location / "blobs", Path):
                with translate_errors(directory, "write"):
                    sync_directory(directory)
            _write_file(self._get_manifest_path(backup_id, "complete"), b"")
            if backup_id in self.list_backup_ids("json"):
                return backup
        if backup_id in self.list_backup_ids("json"):
            raise InvalidInputError(f"files of {self.location} were deleted during the backup")
        _delete_file(self._get_manifest_path(backup_id, "complete"))
        return None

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
                logger.warning("backup_damaged backup=%s error=%r", backup_id, str(error))
        return backups

    def prune_backups(self, keep_last: int) -> list[str]:
        """Return the deleted complete backups. Those that may still be running are retained."""
        validate_keep_last(keep_last)
        newest_id = self.open_backup(None)[0].backup_id  # A damaged one must not replace others.
        backup_ids = set(self.list_backup_ids()).intersection(self.list_backup_ids("json"))
        complete_ids = sorted(item for item in backup_ids if item <= newest_id)
        # In this order, an interruption leaves no marker without its manifest.
        for name, path in sorted(self._list_files("manifests"), key=lambda file: file[0][0]):
            if name["id"] < newest_id and name["id"] not in complete_ids[-keep_last:]:
                _delete_file(path)
        files = self._list_files("blobs")  # A file's manifest was written before it.
        referenced = self._list_referenced_blobs()
        paths = [path for name, path in files if (name["digest"], name["id"]) not in referenced]
        _call_in_threads(_delete_file, paths)
        return complete_ids[:-keep_last]

    def _list_referenced_blobs(self) -> set[BlobKey]:
        """One listing can miss both a new manifest and the deleted one whose files it reuses."""
        for _ in range(MAX_LISTING_COUNT):
            backup_ids = self.list_backup_ids("json")
            with contextlib.suppress(NotFoundError):
                manifests = map(self.read_manifest, backup_ids)
                referenced = {key for manifest in manifests for key in manifest.blobs.items()}
                if backup_ids == self.list_backup_ids("json"):
                    return referenced
        raise UnavailableError(f"{self.location} changed during {MAX_LISTING_COUNT} listings")

    def _require_same_cluster(self, snapshot: Snapshot) -> None:
        """Otherwise the scheduled backup of a new, empty cluster would prune its predecessor's."""
        for backup_id in reversed(self.list_backup_ids()):
            try:
                cluster_id = self.read_manifest(backup_id).cluster_id
            except (NotFoundError, _CorruptFileError):
                continue
            if cluster_id in (snapshot.cluster_id, snapshot.restored_cluster_id):
                return
            raise ConflictError(
                f"{self.location} has the backups of another cluster (cluster_id={cluster_id}); "
                "restore them into this cluster first, or use another URI"
            )

    def _describe_backup(self, backup_id: str, sizes: dict[BlobKey, int]) -> Backup:
        manifest = self.read_manifest(backup_id)
        keys = manifest.blobs.items()
        if missing := [key for key in keys if key not in sizes]:
            raise NotFoundError(
                f"backup {backup_id} is incomplete: {len(missing)} of its {len(keys)} blobs are "
                f"missing or truncated, such as {self.location}/blobs/{'.'.join(missing[0])}.*"
            )
        byte_count = sum(sizes[key] for key in keys)
        copied_byte_count = sum(sizes[key] for key in keys if key[1] == backup_id)
        return Backup(backup_id, manifest.created_at, len(keys), byte_count, copied_byte_count)

    def _get_manifest_path(self, backup_id: str, suffix: str = "json") -> Location:
        return self.location / "manifests" / f"{backup_id}.{suffix}"

    def _get_blob_path(self, key: BlobKey, size: int) -> Location:
        return self.location / "blobs" / f"{key[0]}.{key[1]}.{size}"

    def _list_files(self, directory_name: str) -> list[tuple[re.Match[str], Location]]:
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


def _call_in_threads(function: Callable[[Item], object], items: Iterable[Item]) -> None:
    with ThreadPoolExecutor(CONCURRENT_TRANSFER_COUNT) as executor:
        list(executor.map(function, items))


def _read_file(path: Location) -> Buffer:
    with translate_errors(path), contextlib.suppress(FileNotFoundError):
        return path.read_bytes()
    raise NotFoundError(f"{path} is missing")


def _write_file(path: Location, content: Buffer) -> None:
    with translate_errors(path, "write"):
        if not isinstance(path, Path):
            return path.write_bytes(content)
        temporary_path = path.with_name(f"{path.name}.tmp")
        with temporary_path.open("wb") as stream:
            stream.write(content)
            stream.flush()
            os.fsync(stream.fileno())
        with contextlib.suppress(FileNotFoundError):  # A pruning has deleted the backup.
            temporary_path.replace(path)
        _sync_manifest_directory(path)


def _delete_file(path: Location) -> None:
    with translate_errors(path, "delete"), contextlib.suppress(FileNotFoundError):
        path.unlink()
        _sync_manifest_directory(path)


def _sync_manifest_directory(path: Location) -> None:
    """The directory of the blobs is synced only once, in complete_backup."""
    if isinstance(path, Path) and path.parent.name == "manifests":
        sync_directory(path.parent)
