"""The request headers from which a node detects a pause that its own clocks have missed."""

import math
import secrets
import time
from collections import deque

# The step that a node tolerates. A coarse clock, as on Windows, adds its resolution.
_MAX_STEP_S = 0.010 + time.get_clock_info("time").resolution + time.get_clock_info("monotonic").resolution


class SendClock:
    """The wall clock, with an id that changes when it is set back, since that can conceal a pause. Thread-safe.

    An interrupt could leave a lock held, so a thread removes the id while it reads the clock. A
    thread that finds none, after an interrupt or during another's reading, creates one.
    """

    def __init__(self) -> None:
        # Each id has a lower bound on the wall clock minus the monotonic clock, at its previous request.
        self._idle_ids: deque[tuple[str, float]] = deque()

    def create_headers(self) -> dict[str, str]:
        try:
            clock_id, min_offset_s = self._idle_ids.pop()
        except IndexError:
            clock_id, min_offset_s = secrets.token_hex(8), -math.inf
        # With both bounds, a preemption between two readings does not look like a step.
        start_s = time.monotonic()
        now_ns = time.time_ns()
        if min_offset_s - (now_ns / 1e9 - start_s) > _MAX_STEP_S:
            clock_id = secrets.token_hex(8)
        self._idle_ids.append((clock_id, now_ns / 1e9 - time.monotonic()))
        return {"Coppice-Time": str(now_ns // 1_000_000), "Coppice-Clock-Id": clock_id}
