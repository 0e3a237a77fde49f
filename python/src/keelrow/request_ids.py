"""Request ids that say when they were made, so that a repeat knows its age in a new process."""

import re
import time
import uuid

_DATED = re.compile(r"t(\d{13})-[0-9a-f-]{36}")


def new_request_id() -> str:
    return f"t{_now_ms()}-{uuid.uuid4()}"


def age_ms(request_id: str) -> int | None:
    """An id that was made in another way may have been sent at any time, so it has no age."""
    dated = _DATED.match(request_id)
    return max(0, _now_ms() - int(dated[1])) if dated else None


def _now_ms() -> int:
    return time.time_ns() // 1_000_000
