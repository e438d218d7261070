"""Keeps the requests of one call in one collection while an alias switches, or a collection is created again."""

import threading
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from typing import Any

from coppice._collections import format_collection_path
from coppice._errors import CoppiceError, NotFoundError
from coppice._tasks import StopFlag

_STOP_CHECK_INTERVAL_S = 0.05


class WriteTarget:
    """The collection in which a call has stored rows. Its further requests use that collection's own name.

    Attributes:
        alias_target: That name, if the call's name is an alias.
        collection_id: The id that excludes a later collection of that name.
        is_known: Whether a response has acknowledged a row.
    """

    def __init__(self, *, may_be_alias: bool) -> None:
        self.alias_target: str | None = None
        self.collection_id = ""
        self.is_known = False
        self._may_be_alias = may_be_alias
        # It belongs to one call, so an interrupt that leaves it held blocks no other.
        self._lock = threading.Lock()

    def format_path(self, path: str) -> str:
        return format_collection_path(self.alias_target) + path.removeprefix("/v1") if self.alias_target else path

    def record_acknowledgment(self, fields: Mapping[str, Any], collection_id: str) -> None:
        """Records a response that acknowledges a row, from its fields or those of its error, and its header."""
        if not self.collection_id:
            self.alias_target = fields.get("collection")
            self.collection_id = fields.get("collection_id", collection_id)
        self.is_known = True

    def is_deleted(self, error: CoppiceError | None) -> bool:
        """Returns whether `error` shows that the collection is gone, with all effects of the call."""
        return bool(self.collection_id) and isinstance(error, NotFoundError)

    def may_switch(self) -> bool:
        """Returns whether the next request may reach another collection than an earlier one."""
        return self._may_be_alias and not self.is_known

    @contextmanager
    def serialize_batches(self, stop: StopFlag) -> Iterator[None]:
        """Admits one batch at a time until the collection is known, and every batch after `stop`."""
        is_locked = False
        while self.may_switch() and not (is_locked or stop.is_set()):
            is_locked = self._lock.acquire(timeout=_STOP_CHECK_INTERVAL_S)
        if is_locked and self.is_known:
            self._lock.release()
            is_locked = False
        try:
            yield
        finally:
            if is_locked:
                self._lock.release()
