"""Runs the periodic work of clients that make no requests."""

import weakref
from collections.abc import Callable
from contextlib import suppress
from time import sleep

from coppice._process_local import ProcessLocal
from coppice._tasks import start_thread

_POLL_INTERVAL_S = 0.25


class IdlePoller:
    """One daemon thread for all clients of a process. It keeps no client alive, and takes no lock."""

    def __init__(self) -> None:
        # Each value says whether the callback's client has made a request since the last poll.
        self._activity_by_callback: dict[weakref.WeakMethod[Callable[[], None]], bool] = {}
        self._is_started = False

    def record_request(self, callback: Callable[[], None]) -> None:
        """From now on, calls the bound method `callback` after each interval without such a call."""
        self._activity_by_callback[weakref.WeakMethod(callback)] = True
        if not self._is_started:
            self._is_started = True
            # No thread can start during the interpreter's shutdown.
            with suppress(RuntimeError):
                start_thread(self._run_polls, "coppice-idle-poller", is_daemon=True)

    def remove_callback(self, callback: Callable[[], None]) -> None:
        self._activity_by_callback.pop(weakref.WeakMethod(callback), None)

    def _run_polls(self) -> None:
        while True:
            sleep(_POLL_INTERVAL_S)
            self._poll_clients()

    def _poll_clients(self) -> None:
        for reference, is_active in self._activity_by_callback.copy().items():
            callback = reference()
            if callback is None:
                self._activity_by_callback.pop(reference, None)
            elif not is_active:
                callback()
            elif reference in self._activity_by_callback:
                self._activity_by_callback[reference] = False


_POLLER: ProcessLocal[IdlePoller] = ProcessLocal()


def get_idle_poller() -> IdlePoller:
    return _POLLER.get_value(IdlePoller)
