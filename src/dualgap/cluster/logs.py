"""Structured logs: one line of key=value pairs per event."""

import json
import logging
import os
from datetime import UTC, datetime
from logging.handlers import RotatingFileHandler
from pathlib import Path

from dualgap.errors import InvalidInputError

LOG_LEVELS = ("debug", "info", "warning", "error")
MAX_LOG_FILE_SIZE = 8 << 20
# A value that came from a user or a peer must not start a new line or control a terminal.
_CONTROL_ESCAPES = {code: f"\\x{code:02x}" for code in (*range(0x20), *range(0x7F, 0xA0))}


class LogFormatter(logging.Formatter):
    """Expects messages of the form "event key=value ..."."""

    def __init__(self, node_id: str) -> None:
        super().__init__()
        self._node_id = node_id

    def format(self, record: logging.LogRecord) -> str:
        timestamp = datetime.fromtimestamp(record.created, UTC).isoformat(timespec="milliseconds")
        message = record.getMessage()
        if not record.name.startswith("dualgap."):
            message = f"library_message message={json.dumps(message)}"
        if record.exc_info:
            message += f" traceback={json.dumps(self.formatException(record.exc_info))}"
        return (
            f"time={timestamp} level={record.levelname.lower()} node={self._node_id} "
            f"logger={record.name} event={message.translate(_CONTROL_ESCAPES)}"
        )


def configure_logging(node_id: str, log_path: Path | None = None) -> None:
    """Send this process's logs to standard error, or to log_path and one older file."""
    level = os.environ.get("DUALGAP_LOG_LEVEL") or "info"
    if level.lower() not in LOG_LEVELS:
        raise InvalidInputError(f"DUALGAP_LOG_LEVEL={level!r} must be one of {LOG_LEVELS}")
    handler: logging.Handler
    if log_path is None:
        handler = logging.StreamHandler()
    else:
        handler = RotatingFileHandler(
            log_path, maxBytes=MAX_LOG_FILE_SIZE, backupCount=1, errors="backslashreplace"
        )
    handler.setFormatter(LogFormatter(node_id))
    logging.basicConfig(level=logging.WARNING, handlers=[handler], force=True)
    logging.getLogger("dualgap").setLevel(level.upper())
    logging.captureWarnings(True)
