"""Logs as one JSON object a line. `ts`, `level` and `msg` are as etcd writes them, since it shares the file.

A call adds fields with `extra`. The line is ASCII, so no text of a user's can end it or reach a terminal raw.
"""

import json
import logging
import sys
from contextvars import ContextVar
from datetime import UTC, datetime
from types import TracebackType

_LEVELS = {"WARNING": "warn", "CRITICAL": "fatal"}
_NOT_FIELDS = {*vars(logging.makeLogRecord({})), "message", "asctime"}
_fields: dict[str, object] = {}
_task_fields: ContextVar[tuple[tuple[str, object], ...]] = ContextVar("log_fields", default=())


class _JsonLines(logging.Formatter):
    def format(self, record: logging.LogRecord) -> str:
        time = datetime.fromtimestamp(record.created, UTC).isoformat(timespec="milliseconds")
        line = {
            "ts": time.replace("+00:00", "Z"),
            "level": _LEVELS.get(record.levelname, record.levelname.lower()),
            "msg": record.getMessage(),
            **_fields,
            **dict(_task_fields.get()),
            "pid": record.process,
            "logger": record.name,
            **{name: value for name, value in vars(record).items() if name not in _NOT_FIELDS},
        }
        if record.exc_info and type(record.exc_info[1]).__module__ == "aiohttp.http_exceptions":
            line["error"] = "the request is not valid HTTP"  # Its own text quotes headers, and so tokens.
        elif record.exc_info:
            line["stacktrace"] = self.formatException(record.exc_info)
        return json.dumps(line, default=str)


def start_logging(component: str) -> None:
    """Send this process's logs, warnings and last exception to standard error."""
    handler = logging.StreamHandler()
    handler.setFormatter(_JsonLines())
    logging.basicConfig(level=logging.INFO, handlers=[handler])
    logging.captureWarnings(True)
    sys.excepthook = _log_crash
    add_fields(component=component)


def add_fields(**fields: object) -> None:
    """To every later line of this process."""
    _fields.update(fields)


def add_task_fields(**fields: object) -> None:
    """To every later line of this task, and of those that it starts."""
    _task_fields.set((*_task_fields.get(), *fields.items()))


def message_of(line: str) -> str:
    """For a person to read. A line that is not ours stays as it is."""
    try:
        return str(json.loads(line)["msg"])
    except (ValueError, LookupError, TypeError):
        return line


def _log_crash(kind: type[BaseException], error: BaseException, traceback: TracebackType | None) -> None:
    logging.getLogger("switchback").critical("crashed: %r", error, exc_info=(kind, error, traceback))
