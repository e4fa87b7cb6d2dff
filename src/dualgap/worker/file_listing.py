"""Lists the files of an import directory, and checks those of earlier imports."""

import functools
import os
from collections import defaultdict
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from typing import Any

import psutil
from msgspec.structs import replace

from dualgap.data.listing import find_files, select_distinct_files, translate_errors
from dualgap.data.locations import Location, RemotePath, parse_location
from dualgap.errors import InvalidInputError, PermissionDeniedError
from dualgap.ingest.source_files import inspect_file
from dualgap.protocol.file_origins import FileOrigin, VolumeState
from dualgap.protocol.import_planning import SourceFile
from dualgap.protocol.worker_operations import FileListing, ListWorkerFiles
from dualgap.storage.digests import Digest, compute_digest
from dualgap.worker.volume_markers import (
    MARKER_NAME,
    identify_inode,
    record_files,
    select_recorded_files,
)

INODE_ID_LENGTH = 12
MAX_RELISTING_COUNT = 4  # New files may arrive during every listing.


def locate_path(root: Any, name: str) -> Location:
    """Refuse a name that leads out of root, through ".." or a symbolic link."""
    path = parse_location(name)
    if isinstance(path, RemotePath):
        if not (isinstance(root, RemotePath) and path.origin == root.origin):
            raise PermissionDeniedError(f"'{path}' is outside the import directory {root}")
        path = root / str(path.path)  # With the worker's options, never the caller's.
    else:
        path = root / str(path)
    try:
        is_inside = path.resolve().is_relative_to(root.resolve())
    except (OSError, RuntimeError, ValueError) as error:
        raise InvalidInputError(f"cannot resolve path {name!r}: {error}") from error
    if not is_inside:
        raise PermissionDeniedError(f"{name!r} is outside the import directory")
    return path


def create_listing(directory: Location, request: ListWorkerFiles, incarnation: str) -> FileListing:
    """A file that is renamed after its directory was read appears to be removed.

    A listing with a removal is therefore repeated until two consecutive walks agree. The import
    fails if a listed file changes after its inspection, so each is inspected once.
    """
    root = directory.resolve()
    inspector = _FileInspector(root)
    previous = listing = _list_files(root, inspector, request, incarnation)
    for _ in range(MAX_RELISTING_COUNT):
        if not listing.removed_files:
            break
        previous, listing = listing, _list_files(root, inspector, request, incarnation)
        if {*listing.files, *listing.removed_files} == {*previous.files, *previous.removed_files}:
            break
    confirmed_removals = set(listing.removed_files).intersection(previous.removed_files)
    unproven_removals = {*listing.removed_files, *listing.unproven_removals} - confirmed_removals
    return replace(
        listing,
        removed_files=tuple(sorted(confirmed_removals)),
        unproven_removals=tuple(sorted(unproven_removals)),
    )


def _list_files(
    root: Any, inspector: "_FileInspector", request: ListWorkerFiles, incarnation: str
) -> FileListing:
    found: list[Location] = []
    missing_paths, requested_directories = [], set[Location]()

    def require_inside(path: Any) -> None:
        if isinstance(path, Path) and path.is_symlink():
            locate_path(root, str(path.relative_to(root)))

    for name in request.paths:
        path: Any = locate_path(root, name).resolve()
        with translate_errors(path):
            children = find_files(path, require_inside) if path.exists() else []
        found += children
        if not children:
            missing_paths.append(name)
        requested_directories.update((path, *path.parents))
    paths: list[Any] = select_distinct_files(found)
    files = tuple(
        replace(inspector.inspect_path(path.resolve()), name=str(path.relative_to(root)))
        for path in paths
    )
    origins = [inspector.create_origin(path.resolve()) for path in paths]
    absent, unproven, listed = [], [], {file.fingerprint for file in files}
    for origin in (item for item in request.stored_origins if item.fingerprint not in listed):
        try:
            path = locate_path(root, origin.name).resolve()
            file = inspector.find_file(path)
            if file and file.fingerprint == origin.fingerprint:
                origins.append(inspector.create_origin(path))
            elif not file or file.byte_count:
                if inspector.has_intact_directories(path, origin, requested_directories):
                    absent.append(origin)
                elif inspector.has_intact_directories(path, origin, set()):
                    unproven.append(origin)  # An import of other paths proves its removal.
        except (InvalidInputError, PermissionDeniedError):  # An error proves nothing.
            unproven.append(origin)
    current = {origin.fingerprint: replace(origin, incarnation=incarnation) for origin in origins}
    volumes, intact_volumes, removed = [], [], absent
    if isinstance(root, Path):
        intact_volumes = [item for item in request.stored_volumes if _is_volume_intact(root, item)]
        removed = _update_markers(root, current.values(), absent)
        mount_points = {".", *(item.mount_point for item in intact_volumes)}
        mount_points.update(origin.mount_point for origin in origins)
        volumes = [_inspect_volume(root, mount_point) for mount_point in sorted(mount_points)]
    devices = {file.name: _read_device(path) for file, path in zip(files, paths, strict=True)}
    stored_files = []
    for name in request.stored_names:
        with suppress(InvalidInputError, PermissionDeniedError):
            path = locate_path(root, name).resolve()
            file = replace(inspector.inspect_path(path), name=name)
            devices[name] = _read_device(path)
            stored_files.append(file)
    return FileListing(
        files,
        tuple(missing_paths),
        tuple(current.values()),
        tuple(origin.fingerprint for origin in removed),
        devices,
        tuple(volumes),
        tuple(item.mount_point for item in request.stored_volumes if item not in intact_volumes),
        tuple(stored_files),
        tuple(origin.fingerprint for origin in {*unproven, *absent}.difference(removed)),
    )


def _read_device(path: Location) -> int:
    with translate_errors(path):
        return path.stat().st_dev if isinstance(path, Path) else 0


def _inspect_volume(root: Path, mount_point: str) -> VolumeState:
    state = VolumeState(mount_point, "", "", 0)
    with suppress(OSError, InvalidInputError, PermissionDeniedError):
        locate_path(root, mount_point)
        marker = root / mount_point / MARKER_NAME
        state = replace(state, directory_id=_hash_inode(marker.parent))
        state = replace(
            state, marker_id=_hash_inode(marker), marker_byte_count=marker.stat().st_size
        )
    return state


def _is_volume_intact(root: Path, stored: VolumeState) -> bool:
    return _inspect_volume(root, stored.mount_point).is_successor_of(stored)


def _update_markers(
    root: Path, current: Iterable[FileOrigin], absent: list[FileOrigin]
) -> list[FileOrigin]:
    """Record the current files, and return the absent ones that were recorded."""

    def group_paths(origins: Iterable[FileOrigin]) -> dict[Path, dict[Digest, Path]]:
        groups = defaultdict[Path, dict[Digest, Path]](dict)
        for origin in origins:
            groups[root / origin.mount_point][origin.fingerprint] = root / origin.name
        return groups

    recorded = set[Digest]()
    for directory, paths in group_paths(absent).items():
        recorded |= select_recorded_files(directory, set(paths))
    for directory, paths in group_paths(current).items():
        record_files(directory, paths)
    return [origin for origin in absent if origin.fingerprint in recorded]


def _hash_inode(path: Path) -> str:
    return compute_digest(identify_inode(path).encode())[:INODE_ID_LENGTH]


class _FileInspector:
    """Its methods take paths without links under root, and read each file once."""

    def __init__(self, root: Any) -> None:
        self._root = root
        self._mount_points = {Path(item.mountpoint) for item in psutil.disk_partitions(all=True)}
        self.inspect_path = functools.cache(self._inspect_path)
        self.find_mount_point = functools.cache(self._find_mount_point)
        self._identify_inode = functools.cache(_hash_inode)

    def find_file(self, path: Location) -> SourceFile | None:
        with translate_errors(path):
            try:
                path.stat()
            except (FileNotFoundError, NotADirectoryError):
                return None
            return self.inspect_path(path) if path.is_file() else None

    def create_origin(self, path: Location) -> FileOrigin:
        file = self.inspect_path(path)
        with translate_errors(path):
            return FileOrigin(
                file.name,
                file.fingerprint,
                modification_time=path.stat().st_mtime_ns if isinstance(path, Path) else 0,
                mount_point=self.find_mount_point(path.parents[0]),
                directory_id="/".join(map(self._identify_inode, self._list_directories(path))),
                inode_id=_hash_inode(path) if isinstance(path, Path) else "",
                is_remote=isinstance(path, RemotePath),
            )

    def has_intact_directories(
        self, path: Location, origin: FileOrigin, requested_directories: set[Location]
    ) -> bool:
        """Whether no directory above path was replaced, as by a restore, since origin was listed.

        A directory that the import does not name may have left the window with its files.
        """
        if self.find_mount_point(path.parents[0]) != origin.mount_point:
            return False
        directory_ids = origin.directory_id.split("/")
        for directory, expected in zip(self._list_directories(path), directory_ids, strict=False):
            with translate_errors(directory):
                if not directory.exists():
                    return directory not in requested_directories
                if self._identify_inode(directory) != expected:
                    return False
        return True

    def _list_directories(self, path: Location) -> list[Path]:
        """Return those from the mount point down to path. An object store has no directories."""
        if not isinstance(path, Path):
            return []
        mount_point = self._root / self.find_mount_point(path.parent)
        return [parent for parent in reversed(path.parents) if parent.is_relative_to(mount_point)]

    def _inspect_path(self, path: Any) -> SourceFile:
        return inspect_file(path, str(path.relative_to(self._root)))

    def _find_mount_point(self, directory: Location) -> str:
        """The mount table has bind mounts, and os.path.ismount finds Btrfs subvolumes."""
        if isinstance(directory, RemotePath):
            return str(self._root)
        if self._root not in directory.parents:
            return "."
        if directory in self._mount_points or os.path.ismount(directory):
            return str(directory.relative_to(self._root))
        return self.find_mount_point(directory.parent)
