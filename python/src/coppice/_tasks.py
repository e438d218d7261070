"""Runs the requests of one call concurrently."""

import threading
from collections import deque
from collections.abc import Callable, Sequence
from contextlib import suppress
from contextvars import copy_context
from typing import TypeVar

T = TypeVar("T")


class StopFlag:
    """Unlike `threading.Event`, it has no lock that an interrupt could leave held."""

    _is_set = False

    def set(self) -> None:
        self._is_set = True

    def is_set(self) -> bool:
        return self._is_set


def run_tasks(tasks: Sequence[Callable[[StopFlag], T]], concurrency: int) -> list[T]:
    """Returns the results of `tasks`. Their argument is set when one raises, or on an interrupt.

    `concurrent.futures` refuses all work once the main thread has returned, so this uses plain threads.
    """
    stop = StopFlag()
    pending_tasks = deque(enumerate(tasks))
    results: dict[int, T] = {}
    errors: list[BaseException] = []

    def run_pending_tasks() -> None:
        while not errors:
            try:
                index, task = pending_tasks.popleft()
            except IndexError:
                return
            try:
                results[index] = task(stop)
            except BaseException as error:
                errors.append(error)
                stop.set()

    threads = []
    try:
        # No thread can start during the interpreter's shutdown. The caller then runs all tasks.
        with suppress(RuntimeError):
            for _ in range(min(concurrency, len(tasks)) - 1):
                thread = threading.Thread(target=copy_context().run, args=(run_pending_tasks,), name="coppice")
                thread.start()
                threads.append(thread)
        run_pending_tasks()
        for thread in threads:
            thread.join()
    finally:
        stop.set()
        pending_tasks.clear()
        for thread in threads:
            thread.join()
    if errors:
        raise next((error for error in errors if not isinstance(error, Exception)), errors[0])
    return [results[index] for index in range(len(tasks))]
