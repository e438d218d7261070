"""Runs the requests of one call concurrently."""

import _thread
import threading
from collections import deque
from collections.abc import Callable, Sequence
from contextlib import suppress
from contextvars import copy_context
from functools import partial
from typing import TypeVar

T = TypeVar("T")


class StopFlag:
    """Unlike `threading.Event`, it has no lock that an interrupt could leave held."""

    _is_set = False

    def set(self) -> None:
        self._is_set = True

    def is_set(self) -> bool:
        return self._is_set


def start_thread(function: Callable[[], object], name: str, *, is_daemon: bool = False) -> threading.Thread:
    """Starts a thread, or raises `RuntimeError` during the interpreter's shutdown.

    An interrupt in `Thread.start` can leave a lock held that every new thread needs.
    Only the main thread gets interrupts, so another one makes that call.
    """
    thread = threading.Thread(target=function, name=name, daemon=is_daemon or None)
    errors: list[BaseException] = []
    start_lock = threading.Lock()
    start_lock.acquire()

    def start_and_release() -> None:
        try:
            thread.start()
        except BaseException as error:
            errors.append(error)
        start_lock.release()

    _thread.start_new_thread(start_and_release, ())
    start_lock.acquire()
    if errors:
        raise errors[0]
    return thread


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
                threads.append(start_thread(partial(copy_context().run, run_pending_tasks), "coppice"))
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
