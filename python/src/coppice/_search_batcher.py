"""Combines the concurrent searches of an event loop into batch requests."""

import asyncio
from collections.abc import Awaitable, Callable, Hashable
from dataclasses import dataclass, field, replace

import numpy as np
from numpy.typing import NDArray

from coppice._call_scope import CallScope
from coppice._results import QueryResult
from coppice._searcher import SearchOptions, compute_batch_size

_MAX_DELAY_S = 0.01
# A batch has the deadline of its first search, so the others lose at most this fraction of their timeout.
_MAX_DELAY_FRACTION = 0.05

SendBatch = Callable[[NDArray[np.float32], SearchOptions, CallScope], Awaitable[list[QueryResult | None]]]


@dataclass(eq=False)
class _Batch:
    key: Hashable
    options: SearchOptions
    scope: CallScope
    send_batch: SendBatch
    loop: asyncio.AbstractEventLoop
    vectors: list[NDArray[np.float32]] = field(default_factory=list)
    encoded_fields: list[bytes] = field(default_factory=list)
    futures: list[asyncio.Future[QueryResult | None]] = field(default_factory=list)
    max_size: float = float("inf")


class SearchBatcher:
    """Sends a batch once fewer than `concurrency` are in flight, it is full, or it has waited `_MAX_DELAY_S`.

    The delay is bounded so that slow batches do not block the later ones.
    """

    def __init__(self, concurrency: int) -> None:
        self._concurrency = concurrency
        self._open_batches: dict[Hashable, _Batch] = {}
        self._tasks: set[asyncio.Task[None]] = set()

    def add_search(
        self,
        collection_name: str,
        vector: NDArray[np.float32],
        options: SearchOptions,
        scope: CallScope,
        send_batch: SendBatch,
    ) -> asyncio.Future[QueryResult | None]:
        """Returns the result of the batch's single attempt, which is None if the search needs its own request."""
        loop = asyncio.get_running_loop()
        shared_options = (options.k, options.allow_partial, options.max_distance, options.has_cell_limit)
        key = (loop, collection_name, len(vector), scope.timeout_s, bool(options.encoded_fields), shared_options)
        batch = self._open_batches.get(key)
        if batch is None:
            batch = self._open_batches[key] = _Batch(key, options, scope, send_batch, loop)
            # The other tasks of this loop iteration add their searches first.
            loop.call_soon(self._start_open_batches)
            loop.call_later(min(_MAX_DELAY_S, _MAX_DELAY_FRACTION * scope.timeout_s), self._start_batch, batch)
        future: asyncio.Future[QueryResult | None] = loop.create_future()
        batch.vectors.append(vector)
        batch.encoded_fields += options.encoded_fields
        batch.futures.append(future)
        batch.max_size = min(batch.max_size, compute_batch_size(options.k, options.encoded_fields))
        if len(batch.vectors) >= batch.max_size:
            self._start_batch(batch)
        return future

    def _start_open_batches(self) -> None:
        for batch in list(self._open_batches.values()):
            if len(self._tasks) < self._concurrency and batch.loop is asyncio.get_running_loop():
                self._start_batch(batch)

    def _start_batch(self, batch: _Batch) -> None:
        if self._open_batches.get(batch.key) is batch:
            del self._open_batches[batch.key]
            task = batch.loop.create_task(self._run_batch(batch))
            self._tasks.add(task)
            task.add_done_callback(self._remove_task)

    def _remove_task(self, task: asyncio.Task[None]) -> None:
        self._tasks.discard(task)
        if not task.cancelled():
            self._start_open_batches()

    async def _run_batch(self, batch: _Batch) -> None:
        options = replace(batch.options, encoded_fields=batch.encoded_fields)
        results: list[QueryResult | None] = [None] * len(batch.futures)
        try:
            results = await batch.send_batch(np.stack(batch.vectors), options, batch.scope)
        finally:
            for future, result in zip(batch.futures, results, strict=True):
                if not future.done():
                    future.set_result(result)
