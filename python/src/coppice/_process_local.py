"""Values that a forked process must not share with its ancestors."""

import os
from collections.abc import Callable
from typing import Generic, TypeVar

T = TypeVar("T")

_fork_depth = 0


def _increment_fork_depth() -> None:
    global _fork_depth
    _fork_depth += 1


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_increment_fork_depth)


class ProcessLocal(Generic[T]):
    """One value per process. It takes no lock, because a child inherits a held lock as held."""

    def __init__(self) -> None:
        self._values: dict[tuple[int, int], T] = {}

    def get_value(self, create_value: Callable[[], T]) -> T:
        # A descendant can get a dead ancestor's pid, and a fork by C code can skip Python's hooks.
        key = (os.getpid(), _fork_depth)
        if key not in self._values:
            self._values.setdefault(key, create_value())
            for inherited_key in set(self._values) - {key}:
                self._values.pop(inherited_key, None)
        return self._values[key]
