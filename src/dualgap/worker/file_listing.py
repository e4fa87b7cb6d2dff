"""Lists the files of an import directory."""

import os
from collections import defaultdict
from pathlib import Path, PurePosixPath
from typing import Any

import msgspec
from msgspec.structs import replace

from dualgap.errors import InvalidInputError, PermissionDeniedError
from dualgap.files.listing import list_files, require_unmoved, resolve_files, select_distinct_files
from dualgap.files.locations import Location, RemotePath, parse_location
from dualgap.ingest.import_planning import compute_file_key
from dualgap.ingest.source_files import inspect_file
from dualgap.operations.import_requests import ChunkedListing, FileListing, ListedFile
from dualgap.storage.digests import compute_digest

MEAN_CHUNK_FILE_COUNT = 256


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


def create_listing(directory: Location, names: tuple[str, ...]) -> FileListing:
    root: Any = directory.resolve()

    def require_inside(path: Location) -> None:
        if isinstance(path, Path) and path.is_symlink():
            locate_path(root, str(path.relative_to(root)))

    def format_path(path: Any) -> str:
        return str(path.relative_to(root))

    paths: list[Any] = [locate_path(root, name).resolve() for name in names]
    listing = list_files(paths, allow_missing=True, check_child=require_inside)
    states = {file: state for found in listing for file, state in found.items()}
    targets = resolve_files(states)
    named_paths, aliases = {}, defaultdict[Location, set[str]](set)
    for name, path, found in zip(names, paths, listing, strict=True):
        forms = {format_path(path), _normalize_name(directory, name) or format_path(path)}
        named_paths[name] = tuple(sorted(forms))
        for file in found:
            if len(forms) > 1 or targets[file] != file:
                suffix = file.relative_to(path)
                aliases[targets[file]].update(str(PurePosixPath(form, suffix)) for form in forms)
    files = []
    for file in select_distinct_files(targets):
        target = targets[file]
        resolved = format_path(target)
        inspected = inspect_file(target, resolved)
        inspected = inspected if target == file else replace(inspected, name=format_path(file))
        if isinstance(file, Path):  # An object's fingerprint is that of its listed state.
            require_unmoved(file, states[file])
        files.append(ListedFile(inspected, resolved, tuple(sorted(aliases[target] - {resolved}))))
    empty_paths = tuple(name for name, found in zip(names, listing, strict=True) if not found)
    is_remote, key = isinstance(root, RemotePath), _compute_directory_key(root)
    return FileListing(tuple(files), named_paths, empty_paths, is_remote, directory_key=key)


def split_listing(listing: FileListing) -> ChunkedListing:
    """A file's name decides whether it ends a chunk, so one differing file changes one chunk."""
    groups: list[list[ListedFile]] = [[]]
    for listed in listing.files:
        groups[-1].append(listed)
        if compute_file_key(listed.resolved) % MEAN_CHUNK_FILE_COUNT == 0:
            groups.append([])
    header = replace(listing, files=(), directory_key=0)
    encoded = map(msgspec.msgpack.encode, [header, *filter(None, groups)])
    chunks = {compute_digest(chunk): chunk for chunk in encoded}
    return ChunkedListing(tuple(chunks), chunks, listing.directory_key)


def _compute_directory_key(root: Location) -> int:
    """Omit the query of a URI, whose token may rotate, and the device number of a mount."""
    inode = root.stat().st_ino if isinstance(root, Path) and root.exists() else 0
    return compute_file_key(f"{str(root)!a} {inode}")


def _normalize_name(directory: Location, name: str) -> str | None:
    """Return name relative to a local directory, without resolving symbolic links."""
    if not isinstance(directory, Path):
        return None
    path = Path(os.path.normpath(directory / name))
    return str(path.relative_to(directory)) if path.is_relative_to(directory) else None
