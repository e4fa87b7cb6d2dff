"""The rules that the logs of both formats share."""

from collections.abc import Collection

from dualgap.errors import InvalidInputError
from dualgap.files.listing import TABLE_LOGS, has_table_log
from dualgap.files.locations import Location

READ_THREAD_COUNT = 8
# The logs that a migration or a converter leaves in one directory, with UniForm's names for them.
LOG_FORMATS = {"_delta_log": "delta", "metadata": "iceberg", ".hoodie": "hudi"}


def require_single_log(
    directory: Location, log_name: str, derived_formats: Collection[str] = ()
) -> None:
    """Refuse another log than log_name and those derived from it, because either may be stale."""
    for name, table_format in LOG_FORMATS.items():
        is_independent = name != log_name and table_format not in derived_formats
        if is_independent and has_table_log(directory, name):
            raise InvalidInputError(
                f"the directory has logs of {TABLE_LOGS[log_name]} and of {TABLE_LOGS[name]}, and "
                "either may be outdated, as after a migration; name the current one instead: the "
                "subdirectory _delta_log for Delta Lake, or the metadata file for Iceberg"
            )


def create_truncation_error(name: str, evidence: str) -> InvalidInputError:
    return InvalidInputError(
        f"{name} is truncated or corrupt: {evidence}. Restore the file, or import an earlier "
        "--snapshot"
    )
