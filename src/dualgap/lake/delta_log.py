"""Copies and verifies the files of a Delta Lake log that define one version.

deltalake reads only the copy, so the log has the file system, options and errors of the data files.
"""

import contextlib
import json
import re
import shutil
from collections import Counter, defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple
from urllib.parse import unquote

import pyarrow.parquet as pq

from dualgap.errors import InvalidInputError
from dualgap.files.locations import Location
from dualgap.lake.logs import READ_THREAD_COUNT, create_truncation_error
from dualgap.lake.snapshots import TableDirectory

COMMIT_NAME = re.compile(r"(\d{20})\.json")
# The groups are the version, the part count of a multi-part checkpoint, and the UUID of a V2 one.
CHECKPOINT_NAME = re.compile(
    r"(\d{20})\.checkpoint(?:\.\d{10}\.(\d{10})|\.([\w-]{36}))?\.(?:parquet|json)"
)
# The operationMetrics of delta-rs that count a commit's actions. Spark's can count omitted files.
ACTION_METRICS = {
    "add": ("num_added_files", "num_target_files_added", "numFilesAdded", "numRestoredFile"),
    "remove": (
        *("num_removed_files", "num_target_files_removed"),
        *("numFilesRemoved", "numRemovedFile", "files_removed"),
    ),
}


class LogCopy(NamedTuple):
    """checksum is the content of the version checksum file, and empty without one."""

    version: int
    checksum: dict[str, Any]


def copy_log(directory: TableDirectory, version: int | None, output_directory: Path) -> LogCopy:
    """Create a table in output_directory whose newest version has the state of version."""
    log, output_log = directory.path / "_delta_log", output_directory / "_delta_log"
    files = {file.name: file for file in directory.require_inside(log).iterdir()}
    # A failed write of a checkpoint leaves an empty file, and the commits have the same state.
    names = [
        name
        for name, file in files.items()
        if not CHECKPOINT_NAME.fullmatch(name) or file.stat().st_size
    ]
    version, checkpoint_names, commit_names = _select_segment(names, version)
    (output_log / "_sidecars").mkdir(parents=True)

    def copy_file(file: Location, destination: Path = output_log) -> Path:
        output_path = destination / file.name
        with directory.require_inside(file).open("rb") as source, output_path.open("wb") as output:
            shutil.copyfileobj(source, output)
        return output_path

    with ThreadPoolExecutor(READ_THREAD_COUNT) as pool:
        paths = list(pool.map(copy_file, [files[name] for name in checkpoint_names + commit_names]))
        actions: dict[str, list[Any]] = defaultdict(list)
        for path in paths:
            for kind, action in _read_state_actions(path):
                actions[kind].append(action)
        names = [unquote(sidecar["path"]).rpartition("/")[2] for sidecar in actions["sidecar"]]
        sidecars = [log / "_sidecars" / name for name in names]
        list(pool.map(copy_file, sidecars, [output_log / "_sidecars"] * len(sidecars)))
    if actions["metaData"]:
        _commit_storage_schema(actions["metaData"][-1], output_log / f"{version + 1:020}.json")
    checksum = {}
    if checksum_file := files.get(f"{version:020}.crc"):
        with contextlib.suppress(ValueError):  # It is optional, and a writer may have failed in it.
            checksum = json.loads(directory.require_inside(checksum_file).read_bytes())
    return LogCopy(version, checksum)


def _select_segment(names: list[str], version: int | None) -> tuple[int, list[str], list[str]]:
    """Return the version, the names of its last complete checkpoint, and of the later commits."""
    commits = {int(match[1]): match[0] for match in map(COMMIT_NAME.fullmatch, names) if match}
    parts = defaultdict(list)
    for match in filter(None, map(CHECKPOINT_NAME.fullmatch, sorted(names))):
        parts[int(match[1]), int(match[2] or 1), match[3]].append(match[0])
    checkpoints = {key[0]: group for key, group in parts.items() if len(group) == key[1]}
    newest_version = max([*commits, *checkpoints], default=0)
    version = newest_version if version is None else version
    if not 0 <= version <= newest_version:
        raise InvalidInputError(
            f"cannot read the log: --snapshot {version} is no version of this Delta Lake table, "
            f"whose newest is {newest_version}"
        )
    start = max((number for number in checkpoints if number <= version), default=-1)
    for number in range(start + 1, version + 1):
        if number not in commits:
            raise InvalidInputError(
                f"cannot read the log of the Delta Lake table: version {version} needs the commit "
                f"{number:020}.json, which is absent"
            )
    commit_names = [commits[number] for number in range(start + 1, version + 1)]
    return version, checkpoints.get(start, []), commit_names


def _read_state_actions(path: Path) -> Iterator[tuple[str, Any]]:
    """Yield the metaData and sidecar actions of a commit or a checkpoint, and verify a commit."""
    kinds = ("metaData", "sidecar")
    try:
        if path.suffix == ".parquet":
            with pq.ParquetFile(path) as file:
                table = file.read([kind for kind in kinds if kind in file.schema_arrow.names])
            for kind in table.column_names:
                for action in table[kind].drop_null().to_pylist(maps_as_pydicts="lossy"):
                    yield kind, action
            return
        counts: Counter[str] = Counter()
        information = {}
        with path.open("rb") as lines:
            for line in filter(bytes.strip, lines):
                for kind, action in json.loads(line).items():
                    counts[kind] += action is not None
                    if action and kind in kinds:
                        yield kind, action
                    elif action and kind == "commitInfo":
                        information = action
    except (ValueError, AttributeError) as error:
        raise InvalidInputError(f"cannot read the log file {path.name}: {error}") from None
    _require_complete_commit(path.name, counts, information)


def _require_complete_commit(name: str, counts: Counter[str], information: dict[str, Any]) -> None:
    """A commit that ends after any of its lines is valid JSON, so count its actions."""
    if not counts:
        raise create_truncation_error(name, "it has no actions")
    if not str(information.get("clientVersion")).startswith("delta-rs"):
        return
    metrics = dict(information.get("operationMetrics") or {})
    if paths := metrics.get("files_removed"):  # A repair states the paths, as JSON text.
        metrics["files_removed"] = len(json.loads(paths) if isinstance(paths, str) else paths)
    # Some operations count their change data files as added files.
    for kind, count in ("add", counts["add"] + counts["cdc"]), ("remove", counts["remove"]):
        for metric in ACTION_METRICS[kind]:
            if count < int(metrics.get(metric) or 0):
                raise create_truncation_error(
                    name, f"it has {count} {kind} actions, but states {metric} {metrics[metric]}"
                )


def _commit_storage_schema(metadata: dict[str, Any], path: Path) -> None:
    """deltalake refuses a user-defined type, such as a Spark ML vector, so state its SQL type."""

    def convert_type(node: dict[str, Any]) -> Any:
        return node.get("sqlType", node) if node.get("type") == "udt" else node

    text = metadata.get("schemaString") or "{}"
    if (schema := json.loads(text, object_hook=convert_type)) != json.loads(text):
        path.write_text(json.dumps({"metaData": metadata | {"schemaString": json.dumps(schema)}}))
