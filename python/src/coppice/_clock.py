"""The request headers from which a node detects a pause that its own clocks have missed."""

import math
import secrets
import threading
import time

# The step that a node tolerates. A coarse clock, as on Windows, adds its resolution.
_MAX_STEP_S = 0.010 + time.get_clock_info("time").resolution + time.get_clock_info("monotonic").resolution


class SendClock:
    """The wall clock, with an id that changes when it is set back, since that can conceal a pause. Thread-safe."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._clock_id = secrets.token_hex(8)
        # A lower bound on the wall clock minus the monotonic clock, at the previous request.
        self._min_offset_s = -math.inf

    def create_headers(self) -> dict[str, str]:
        with self._lock:
            # With both bounds, a preemption between two readings does not look like a step.
            start_s = time.monotonic()
            now_ns = time.time_ns()
            if self._min_offset_s - (now_ns / 1e9 - start_s) > _MAX_STEP_S:
                self._clock_id = secrets.token_hex(8)
            self._min_offset_s = now_ns / 1e9 - time.monotonic()
            return {"Coppice-Time": str(now_ns // 1_000_000), "Coppice-Clock-Id": self._clock_id}
