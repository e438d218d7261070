"""The client for asyncio. It runs `Client` in threads, so retries and write tokens have one implementation."""

import asyncio
import copy
import functools
import numbers
import os
from collections.abc import Callable, Coroutine, Iterable, Mapping, Sequence, Set
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Concatenate, ParamSpec, TypeVar, overload

import numpy as np
from numpy.typing import ArrayLike, NDArray

from coppice import _collections, _searcher
from coppice._arguments import convert_ids, convert_vectors
from coppice._call_scope import CallScope
from coppice._client import Client
from coppice._errors import CoppiceError, WriteError
from coppice._process_local import ProcessLocal
from coppice._results import QueryResult, SearchResult
from coppice._search_batcher import SearchBatcher
from coppice._writer import refuse_at_deadline

P = ParamSpec("P")
T = TypeVar("T")

_MAX_THREAD_COUNT = 256


def _wrap_method(
    method: Callable[Concatenate[Client, P], T],
) -> Callable[Concatenate["AsyncClient", P], Coroutine[Any, Any, T]]:
    @functools.wraps(method)
    async def run_method(self: "AsyncClient", /, *args: P.args, **kwargs: P.kwargs) -> T:
        # Without `timeout_s`, the method inherits this scope, which includes the wait for a thread.
        scope = CallScope(kwargs.pop("timeout_s", None))
        return await self._run_call(scope, lambda client: method(client, *args, **kwargs))

    return run_method


def _wrap_write(
    method: Callable[Concatenate[Client, P], T],
) -> Callable[Concatenate["AsyncClient", P], Coroutine[Any, Any, T]]:
    """Wraps a method whose first parameter is `ids`. A timeout before it has started refuses them all."""
    run_method = _wrap_method(method)

    @functools.wraps(method)
    async def run_write(self: "AsyncClient", /, *args: P.args, **kwargs: P.kwargs) -> T:
        try:
            return await run_method(self, *args, **kwargs)
        except CoppiceError as error:
            ids: Any = args[0] if args else kwargs.get("ids")
            if ids is None or isinstance(error, WriteError) or error.code != "DEADLINE_EXCEEDED":
                raise
            with refuse_at_deadline(convert_ids(list(ids) if isinstance(ids, Set) else ids)):
                raise

    return run_write


class AsyncClient:
    """`Client` for asyncio, with the same arguments. Concurrent searches for one vector each share requests.

    It connects in `async with`, or at the first call. Use it from one event loop at a time.
    A cancelled call starts no further request. A cancelled write may still be applied, but never
    replaces a write that starts after it has raised `CancelledError`.
    """

    def __init__(
        self,
        urls: str | Sequence[str],
        *,
        token: str | None = None,
        ca_certificate: str | os.PathLike[str] | None = None,
        timeout_s: float = 30.0,
        concurrency: int = 4,
        discover: bool = True,
        cluster_id: str | None = None,
    ) -> None:
        # Empty until a call has connected. The clients of all collections share the dictionary.
        self._clients: dict[str, Client] = {}
        self._connect_client = functools.partial(
            Client,
            urls,
            token=token,
            ca_certificate=ca_certificate,
            timeout_s=timeout_s,
            concurrency=concurrency,
            discover=discover,
            cluster_id=cluster_id,
        )
        self._collection_name = _collections.DEFAULT_NAME
        self._concurrency = concurrency
        self._executor: ProcessLocal[ThreadPoolExecutor] = ProcessLocal()
        self._batcher: ProcessLocal[SearchBatcher] = ProcessLocal()

    async def __aenter__(self) -> "AsyncClient":
        await self._run_call(CallScope(), lambda _: None)
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self.close()

    async def close(self) -> None:
        """Closes the idle connections."""
        if client := self._clients.get(_collections.DEFAULT_NAME):
            client.close()

    def get_collection(self, name: str) -> "AsyncClient":
        """Returns a client of the collection or alias `name`. It sends nothing, and shares connections and batches."""
        client = copy.copy(self)
        client._collection_name = _collections.check_name(name)
        return client

    upsert = _wrap_write(Client.upsert)
    update_payloads = _wrap_write(Client.update_payloads)
    _delete = _wrap_write(Client.delete)
    get = _wrap_method(Client.get)
    get_points = _wrap_method(Client.get_points)
    count_points = _wrap_method(Client.count_points)
    scroll_points = _wrap_method(Client.scroll_points)
    search_by_id = _wrap_method(Client.search_by_id)
    delete_collection = _wrap_method(Client.delete_collection)
    list_collections = _wrap_method(Client.list_collections)
    describe_collection = _wrap_method(Client.describe_collection)
    declare_field = _wrap_method(Client.declare_field)
    set_alias = _wrap_method(Client.set_alias)
    delete_alias = _wrap_method(Client.delete_alias)
    get_cluster = _wrap_method(Client.get_cluster)

    @overload
    async def delete(self, ids: ArrayLike | Set[int], *, timeout_s: float | None = None) -> None: ...

    @overload
    async def delete(self, *, filter: Mapping[str, Any], timeout_s: float | None = None) -> int: ...

    async def delete(self, *args: Any, timeout_s: float | None = None, **kwargs: Any) -> int | None:
        """See `Client.delete`."""
        deleted_count: int | None = await self._delete(*args, timeout_s=timeout_s, **kwargs)
        return deleted_count

    async def create_collection(
        self, name: str, dimension: int, *, timeout_s: float | None = None, **settings: Any
    ) -> "AsyncClient":
        """See `Client.create_collection`."""
        await self._run_call(CallScope(timeout_s), lambda client: client.create_collection(name, dimension, **settings))
        return self.get_collection(name)

    async def search(
        self,
        queries: ArrayLike,
        k: int = 20,
        *,
        allow_partial: bool = False,
        max_distance: float | None = None,
        filter: Mapping[str, Any] | Sequence[Mapping[str, Any] | None] | None = None,
        with_payload: bool | Iterable[str] = False,
        cursor: str | Sequence[str | None] | None = None,
        profile: bool = False,
        max_cells: int | None = None,
        timeout_s: float | None = None,
    ) -> SearchResult:
        """See `Client.search`. One vector joins a batch, and is repeated alone if it gets no result there."""
        scope = CallScope(timeout_s)
        arguments: dict[str, Any] = {
            "k": k,
            "allow_partial": allow_partial,
            "max_distance": max_distance,
            "filter": filter,
            "with_payload": with_payload,
            "cursor": cursor,
            "profile": profile,
            "max_cells": max_cells,
        }
        if not _is_vector(queries):
            return await self._run_call(scope, lambda client: client.search(queries, **arguments))
        vector = convert_vectors("queries", queries, None).astype(np.float32)
        options = _searcher.convert_options(1, **arguments)
        batcher = self._batcher.get_value(lambda: SearchBatcher(self._concurrency))
        result = await batcher.add_search(self._collection_name, vector, options, scope, self._send_batch)
        if result is None:
            result = await self._run_call(
                scope, lambda client: _searcher.search_vectors(client._transport, vector[np.newaxis], options)[0]
            )
        return result.to_search_result(options.has_payloads, options.has_profile)

    async def _send_batch(
        self, queries: NDArray[np.float32], options: _searcher.SearchOptions, first_scope: CallScope
    ) -> list[QueryResult | None]:
        try:
            # The copy keeps the cancellation of the batch separate from that of its first search.
            return await self._run_call(
                copy.copy(first_scope), lambda client: _searcher.attempt_searches(client._transport, queries, options)
            )
        except CoppiceError:
            # One invalid search can cause the error, so each search gets its own from its own request.
            return [None] * len(queries)

    async def _run_call(self, scope: CallScope, function: Callable[[Client], T]) -> T:
        executor = self._executor.get_value(lambda: ThreadPoolExecutor(_MAX_THREAD_COUNT, "coppice-async"))
        thread_future = executor.submit(scope.run_function, lambda: function(self._get_client()))
        future = asyncio.wrap_future(thread_future)
        try:
            if scope.has_deadline:
                await asyncio.wait([future], timeout=scope.get_remaining_s())
                # A call that has started ends at the deadline by itself, and reports the outcome of each id.
                if thread_future.cancel():
                    raise scope.create_error("before it sent a request")
            return await future
        except asyncio.CancelledError:
            scope.is_cancelled = True
            future.cancel()
            raise

    def _get_client(self) -> Client:
        """Connects if no call has done so. Of concurrent connections the first is kept."""
        owner = self._clients.get(_collections.DEFAULT_NAME)
        owner = owner or self._clients.setdefault(_collections.DEFAULT_NAME, self._connect_client())
        name = self._collection_name
        return self._clients.get(name) or self._clients.setdefault(name, owner.get_collection(name))


def _is_vector(queries: ArrayLike) -> bool:
    """Does not convert `queries`, because a large matrix would block the event loop."""
    if isinstance(queries, np.ndarray):
        return queries.ndim == 1 and queries.size > 0 and queries.dtype != object
    return isinstance(queries, list | tuple) and len(queries) > 0 and isinstance(queries[0], numbers.Real)
