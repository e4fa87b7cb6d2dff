"""Logs each change with its caller."""

import contextlib
import json
import logging
from collections.abc import Iterator
from typing import Any

from msgspec.structs import asdict

from dualgap.errors import InvalidInputError
from dualgap.protocol.api import Change
from dualgap.transport.calls import Request, current_caller

logger = logging.getLogger(__name__)
OMITTED_FIELDS = ("min_response_index", "command_id", "write_sequence")


@contextlib.contextmanager
def log_change(request: Request[Any]) -> Iterator[None]:
    """The first line precedes the commit, so that no crash leaves a change without one."""
    fields: dict[str, object] = {"type": type(request).__name__, "caller": current_caller.get()}
    if isinstance(request, Change):
        fields.update(name for name in request.list_changed_names() if name[0] != "import")
    for name, value in asdict(request).items():
        if isinstance(value, tuple):
            fields[f"{name}_count"] = len(value)
        elif isinstance(value, str | int) and name not in OMITTED_FIELDS:
            fields[name] = value
    text = " ".join(f"{name}={json.dumps(value)}" for name, value in fields.items())
    logger.info("change_started %s", text)
    try:
        yield
    except Exception as error:
        event = "change_refused" if isinstance(error, InvalidInputError) else "change_interrupted"
        logger.info("%s %s error=%s", event, text, json.dumps(str(error)))
        raise
    logger.info("change_committed %s", text)
