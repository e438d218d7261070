"""The deadline and the cancellation of one call, which all of its threads read from a context variable."""

import functools
import math
import numbers
import time
from collections.abc import Callable
from contextvars import ContextVar, copy_context
from typing import ParamSpec, TypeVar

from coppice._errors import CoppiceError, InvalidArgumentError

P = ParamSpec("P")
T = TypeVar("T")

# A socket timeout of 0 would select non-blocking mode, and a node refuses timeout_ms=0.
_MIN_TIMEOUT_S = 0.001
# The rest is for the response, so that a partial result arrives before the deadline.
_NODE_TIMEOUT_FRACTION = 0.9


class CallScope:
    """The limits of one call. No request starts after `deadline`, or once `is_cancelled` is set."""

    def __init__(self, timeout_s: object = None) -> None:
        if timeout_s is None:
            self.timeout_s = math.inf
        elif isinstance(timeout_s, numbers.Real) and float(timeout_s) > 0:
            self.timeout_s = float(timeout_s)
        else:
            raise InvalidArgumentError(f"timeout_s={timeout_s!r} is not a positive number")
        self.deadline = time.monotonic() + self.timeout_s
        self.has_deadline = math.isfinite(self.deadline)
        self.is_cancelled = False

    def run_function(self, function: Callable[[], T]) -> T:
        context = copy_context()
        context.run(_CURRENT_SCOPE.set, self)
        return context.run(function)

    def get_remaining_s(self) -> float:
        return self.deadline - time.monotonic()

    def has_ended(self) -> bool:
        return self.is_cancelled or self.get_remaining_s() <= 0

    def check_deadline(self) -> None:
        """Ends a call whose preparation, which grows with its arguments, has used up its time."""
        if self.has_ended():
            raise self.create_error("before a request")

    def limit_timeout(self, timeout_s: float) -> float:
        """Returns `timeout_s`, or the time until the deadline if that is less."""
        return min(timeout_s, max(self.get_remaining_s(), _MIN_TIMEOUT_S))

    def limit_node_timeout(self, timeout_s: float) -> float:
        """Returns how long a node may work on a request, at most `timeout_s`."""
        return min(timeout_s, max(_NODE_TIMEOUT_FRACTION * self.get_remaining_s(), _MIN_TIMEOUT_S))

    def create_error(self, detail: str) -> CoppiceError:
        reason = "was cancelled" if self.is_cancelled else f"exceeded timeout_s={self.timeout_s}"
        return CoppiceError(f"the call {reason} {detail}", "DEADLINE_EXCEEDED")


_UNLIMITED_SCOPE = CallScope()
_CURRENT_SCOPE: ContextVar[CallScope] = ContextVar("CURRENT_SCOPE", default=_UNLIMITED_SCOPE)


def get_scope() -> CallScope:
    return _CURRENT_SCOPE.get()


def apply_timeout(method: Callable[P, T]) -> Callable[P, T]:
    """Runs `method` in a scope with its keyword argument `timeout_s`, or in the current scope if that is None."""

    @functools.wraps(method)
    def run_method(*args: P.args, **kwargs: P.kwargs) -> T:
        if (timeout_s := kwargs.get("timeout_s")) is None:
            return method(*args, **kwargs)
        return CallScope(timeout_s).run_function(lambda: method(*args, **kwargs))

    return run_method
