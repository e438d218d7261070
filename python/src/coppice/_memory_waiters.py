"""Gives a batch that a node has refused for lack of memory priority over the next batches of its write."""

import time

from coppice._tasks import StopFlag
from coppice._transport import Failure

_POLL_INTERVAL_S = 0.01


class MemoryWaiters:
    """The client ids of one write whose last attempt found no free request memory. Thread-safe.

    Without it, the other streams take the memory again during each backoff. A waiter itself never
    blocks here, and ends at its own timeout. It has no lock, because an interrupt could leave one held.
    """

    def __init__(self) -> None:
        self._client_ids: set[str] = set()

    def record_failure(self, client_id: str, failure: Failure) -> None:
        if failure.is_transient and failure.error.code == "TOO_LARGE":
            self._client_ids.add(client_id)
        else:
            self.remove_client(client_id)

    def remove_client(self, client_id: str) -> None:
        self._client_ids.discard(client_id)

    def wait_until_empty(self, stop: StopFlag) -> None:
        while self._client_ids and not stop.is_set():
            time.sleep(_POLL_INTERVAL_S)
