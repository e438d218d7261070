"""The public client."""

import copy
import json
import os
import re
import time
import weakref
from collections.abc import Iterable, Mapping, Sequence, Set
from contextlib import suppress
from pathlib import Path
from typing import Any, overload

import numpy as np
import urllib3
from numpy.typing import ArrayLike, NDArray

from coppice import _binary, _collections, _lookups, _searcher
from coppice._arguments import MAX_DIMENSION, MAX_ID, convert_ids, convert_integer, convert_vectors, parse_ids
from coppice._call_scope import CallScope, apply_timeout, get_scope
from coppice._collections import CollectionInfo
from coppice._errors import CoppiceError, InvalidArgumentError, NotFoundError
from coppice._idle_poller import get_idle_poller
from coppice._lookups import Points
from coppice._payloads import Payloads, encode_payloads, measure_payloads, merge_repeated_ids
from coppice._process_local import ProcessLocal
from coppice._results import SearchResult, stack_results
from coppice._seeds import find_cluster_id
from coppice._tasks import start_thread
from coppice._transport import JSON_MEDIA_TYPE, Response, Transport
from coppice._writer import Write, Writer, refuse_at_deadline

_MAX_CONCURRENCY = 256
_MAX_POINTS_PER_BATCH = 10_000
_MAX_COMPONENTS_PER_BATCH = 1 << 20
# The status grows with the cluster, and a small cluster can replace all its addresses sooner.
_DISCOVERY_INTERVAL_PER_NODE_S = 0.25
_MAX_DISCOVERY_INTERVAL_S = 30.0
# Without failures, the interval has no maximum, so that the bytes per second do not grow with the cluster.
_PERIODIC_DISCOVERY_INTERVAL_PER_NODE_S = 2.0
_MIN_PERIODIC_DISCOVERY_INTERVAL_S = 20.0
_DISCOVERY_TIMEOUT_S = 1.0
_DIMENSION_TIMEOUT_S = 1.0


def _compute_batch_size(dimension: int) -> int:
    return min(_MAX_POINTS_PER_BATCH, _MAX_COMPONENTS_PER_BATCH // dimension)


class Client:
    """A connection to a Coppice cluster. It may be shared by threads and inherited by `fork`.

    It addresses the collection `default`. `get_collection` returns a client of another one.

    Each method that sends requests takes its own `timeout_s`, which limits the whole call, with all of its
    batches and retries. A write that exceeds it raises `WriteError`, and may still be applied.

    Args:
        urls: The HTTP address of one node, or of several. One reachable node is enough.
        token: The token for a cluster with credentials. It is only ever sent over HTTPS.
        ca_certificate: The cluster's `ca.pem`. The default is the system's certificates.
        timeout_s: How long one request is retried without progress, in a call without its own `timeout_s`.
            The last attempt may take 12 s more, and a large call makes many requests.
        concurrency: How many requests one call has in flight.
        discover: Whether to also use the nodes that the cluster lists. Turn it off if they can
            only be reached through a proxy.
        cluster_id: The only cluster to use, as `Client.cluster_id` gives it. Without it, all
            `urls` that answer must belong to one cluster.

    Raises:
        CoppiceError: No node answered within `timeout_s`, or the token was refused.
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
        if cluster_id is not None and not re.fullmatch("[0-9a-fA-F]{16}", cluster_id):
            raise InvalidArgumentError(f"cluster_id={cluster_id!r} is not 16 hexadecimal digits")
        self._token = None if token is None else token.strip()
        if self._token is not None and not (self._token.isascii() and self._token.isprintable()):
            raise InvalidArgumentError("token has characters other than printable ASCII")
        self._ca_certificate = None if ca_certificate is None else os.fspath(ca_certificate)
        if self._ca_certificate is not None and not Path(self._ca_certificate).is_file():
            raise InvalidArgumentError(f"ca_certificate={self._ca_certificate} is not a file")
        if not timeout_s > 0:
            raise InvalidArgumentError(f"timeout_s={timeout_s} is not positive")
        self._requires_tls = token is not None or ca_certificate is not None
        self._seed_urls = [self._parse_url(url) for url in _to_list(urls)]
        self._timeout_s = timeout_s
        self._concurrency = convert_integer("concurrency", concurrency, 1, _MAX_CONCURRENCY)
        self._discover = discover
        self._discovered_urls: list[str] = []
        self._discovery_time = time.monotonic()
        self._cluster_id = cluster_id
        self._collection_name = _collections.DEFAULT_NAME
        # The client that owns the connections, if `get_collection` has made this one.
        self._owner: Client | None = None
        # With an ancestor's client ids, a process's writes would be discarded as duplicates.
        self._process_state: ProcessLocal[tuple[Transport, Writer]] = ProcessLocal()
        if cluster_id is None and len(self._seed_urls) > 1:
            self._transport.cluster_id = find_cluster_id(self._transport, self._seed_urls)
        # None for a name, which can come to stand for a collection of another dimension.
        self._dimension: int | None = self.get_cluster()["settings"]["dimension"]
        self._cluster_id = self._transport.cluster_id

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    @property
    def dimension(self) -> int:
        """The number of components of every vector."""
        return self._dimension or self.describe_collection().dimension

    @property
    def cluster_id(self) -> str | None:
        """The id of the cluster. The client rejects the nodes of any other."""
        return self._transport.cluster_id

    def close(self) -> None:
        """Closes the idle connections, and suspends the refresh of the node list until the next call."""
        get_idle_poller().remove_callback((self._owner or self)._start_idle_discovery)
        self._transport.close()

    @apply_timeout
    def upsert(
        self, ids: ArrayLike, vectors: ArrayLike, payloads: Payloads = None, *, timeout_s: float | None = None
    ) -> None:
        """Inserts or replaces points, and returns when all are durable.

        All arguments are checked before anything is sent, except that the nodes check the types of
        declared fields. If an id repeats, its last row wins.

        Args:
            ids: One id or a sequence of ids, from 0 to 2**64 - 1.
            vectors: One vector or a matrix with one row per id. It is converted to float32.
                A list column of pandas or Arrow works too.
            payloads: One mapping or None per id, or a pandas or Arrow table whose columns become the keys.
                Each replaces the point's whole payload.

        Raises:
            WriteError: Some ids are not acknowledged. Repeating the call is safe.
        """
        id_array = convert_ids(ids)
        with refuse_at_deadline(id_array):
            matrix = np.atleast_2d(convert_vectors("vectors", vectors, self._dimension))
            if len(id_array) != len(matrix):
                raise InvalidArgumentError(f"ids has {len(id_array)} elements, but vectors has {len(matrix)} rows")
            texts = None if payloads is None else encode_payloads(payloads, len(id_array))

        def encode_batch(rows: NDArray[np.intp], client_id: str, sequence: int) -> bytes:
            batch_texts = None if texts is None else [texts[row] for row in rows.tolist()]
            return _binary.encode_upsert(id_array[rows], matrix[rows], client_id, sequence, batch_texts)

        batch_size = _compute_batch_size(matrix.shape[1])
        sizes = None if texts is None else measure_payloads(texts)
        self._writer.write(Write("/v1/points/upsert", _binary.MEDIA_TYPE, id_array, batch_size, encode_batch, sizes))

    @apply_timeout
    def update_payloads(
        self, ids: ArrayLike, payloads: Payloads, *, timeout_s: float | None = None
    ) -> NDArray[np.uint64]:
        """Merges top-level keys, also those set to None, into the payloads of points. Returns the absent ids.

        Each id changes atomically, and keeps its vector. `payloads` has the same forms as in `upsert`.

        Raises:
            WriteError: Some ids are not acknowledged. Repeating the call is safe.
        """
        id_array = convert_ids(ids)
        with refuse_at_deadline(id_array):
            texts = merge_repeated_ids(id_array, encode_payloads(payloads, len(id_array)))

        def encode_batch(rows: NDArray[np.intp], client_id: str, sequence: int) -> bytes:
            points = b",".join(b'{"id":%d,"payload":%b}' % (id_array[row], texts[row]) for row in rows.tolist())
            return b'{"points":[%b],"client_id":"%b","sequence":%d}' % (points, client_id.encode(), sequence)

        missing_ids: list[str] = []
        sizes = measure_payloads(texts)
        batch_size = self._find_stored_batch_size(len(id_array))
        self._writer.write(
            Write("/v1/points/payload", JSON_MEDIA_TYPE, id_array, batch_size, encode_batch, sizes, missing_ids)
        )
        return np.unique(parse_ids(missing_ids))

    @overload
    def delete(self, ids: ArrayLike | Set[int], *, timeout_s: float | None = None) -> None: ...

    @overload
    def delete(self, *, filter: Mapping[str, Any], timeout_s: float | None = None) -> int: ...

    @apply_timeout
    def delete(
        self,
        ids: ArrayLike | Set[int] | None = None,
        *,
        filter: Mapping[str, Any] | None = None,
        timeout_s: float | None = None,
    ) -> int | None:
        """Deletes one id, a sequence or set of ids, or the points that match `filter`. An absent id is no error.

        With a filter it returns the number of deleted points, which is too low if a response was lost.
        No write that starts after the call has ended is deleted.

        Raises:
            WriteError: Some ids are not acknowledged. Repeating the call is safe.
            CoppiceError: Points may still match the filter. Repeating the call is safe.
        """
        if (ids is None) == (filter is None):
            raise InvalidArgumentError("delete needs exactly one of ids and filter")
        if ids is None:
            return _lookups.delete_points(self._transport, {"filter": filter})
        id_array = convert_ids(list(ids) if isinstance(ids, Set) else ids)

        def encode_batch(rows: NDArray[np.intp], client_id: str, sequence: int) -> bytes:
            fields = {"ids": id_array[rows].tolist(), "client_id": client_id, "sequence": sequence}
            return json.dumps(fields).encode()

        batch_size = self._find_stored_batch_size(len(id_array))
        self._writer.write(Write("/v1/points/delete", JSON_MEDIA_TYPE, id_array, batch_size, encode_batch))
        return None

    @apply_timeout
    def get(self, point_id: int | np.integer[Any], *, timeout_s: float | None = None) -> NDArray[np.float32] | None:
        """Returns the vector of a point, or None if the id is absent."""
        path = f"/v1/points/{convert_integer('point_id', point_id, 0, MAX_ID)}"
        try:
            fields = self._transport.read_json("GET", path, lambda _: b"")
        except NotFoundError as error:
            if error.message.startswith("no point "):
                return None
            raise
        return np.array(fields["vector"], dtype=np.float32)

    @apply_timeout
    def get_points(
        self,
        ids: ArrayLike,
        *,
        with_vector: bool = True,
        with_payload: bool | Sequence[str] = True,
        timeout_s: float | None = None,
    ) -> Points:
        """Returns the points that exist, in the order of `ids`, and the other ids as `missing_ids`.

        Args:
            with_payload: Whether to return the payloads, or the keys to return.
        """
        return _lookups.get_points(
            self._transport, convert_ids(ids), _lookups.create_projection(with_vector, with_payload)
        )

    @apply_timeout
    def count_points(self, filter: Mapping[str, Any] | None = None, *, timeout_s: float | None = None) -> int:
        """Returns the exact number of points, or of those that match `filter`."""
        return _lookups.count_points(self._transport, {"filter": filter})

    @apply_timeout
    def scroll_points(
        self,
        filter: Mapping[str, Any] | None = None,
        *,
        limit: int = 100,
        cursor: str | None = None,
        with_vector: bool = True,
        with_payload: bool | Sequence[str] = True,
        timeout_s: float | None = None,
    ) -> Points:
        """Returns one page of the points that match `filter`, in the order of their ids.

        Args:
            limit: At most 10,000. A page also ends at 16 MiB.
            cursor: The `next_cursor` of the previous page.
        """
        fields = {
            "filter": filter,
            "limit": convert_integer("limit", limit, 1, _lookups.MAX_SCROLL_LIMIT),
            "cursor": cursor,
            **_lookups.create_projection(with_vector, with_payload),
        }
        return _lookups.read_points(self._transport, "/v1/points/scroll", fields)

    @apply_timeout
    def search(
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
        """Returns the exact `k` nearest points of one vector, or of each row of a matrix.

        Args:
            allow_partial: Whether a query that needs an unavailable cell returns what the other
                cells hold, and is listed in `SearchResult.partial`, instead of raising.
            max_distance: The greatest distance of a neighbor. A query may then have fewer than `k`,
                and `SearchResult.has_more` says whether `k` has cut it off.
            filter: Only the points that match it qualify. A list has one filter, or None, for each query.
            with_payload: Whether to return the neighbors' payloads, or which of their top-level keys.
            cursor: The `next_cursor` of the previous page. A list has one for each query.
            profile: Whether to return the time and rows of each cell's scan.
            max_cells: The most cells that a query reads, nearest first. It needs `allow_partial`.
        """
        array = convert_vectors("queries", queries, self._dimension)
        matrix = np.atleast_2d(array)
        options = _searcher.convert_options(
            len(matrix), k, allow_partial, max_distance, filter, with_payload, cursor, profile, max_cells
        )
        results = _searcher.search_vectors(self._transport, matrix, options)
        if array.ndim == 1:
            return results[0].to_search_result(options.has_payloads, options.has_profile)
        return stack_results(results, options.has_payloads, options.has_profile)

    @apply_timeout
    def search_by_id(
        self,
        point_id: int | np.integer[Any],
        k: int = 20,
        *,
        allow_partial: bool = False,
        max_distance: float | None = None,
        filter: Mapping[str, Any] | None = None,
        with_payload: bool | Iterable[str] = False,
        cursor: str | None = None,
        profile: bool = False,
        max_cells: int | None = None,
        timeout_s: float | None = None,
    ) -> SearchResult:
        """Searches around a stored point, which is one of its own neighbors if it matches `filter`.

        Raises:
            NotFoundError: No point has the id.
        """
        options = _searcher.convert_options(
            1, k, allow_partial, max_distance, filter, with_payload, cursor, profile, max_cells
        )
        result = _searcher.search_point(self._transport, convert_integer("point_id", point_id, 0, MAX_ID), options)
        return result.to_search_result(options.has_payloads, options.has_profile)

    def get_collection(self, name: str) -> "Client":
        """Returns a client of the collection or alias `name`. It sends nothing, and shares the connections.

        Each request uses the collection that the name stands for when it starts.
        """
        owner = self._owner or self
        if _collections.check_name(name) == _collections.DEFAULT_NAME:
            return owner
        client = copy.copy(owner)
        client._owner = owner
        client._collection_name = name
        client._dimension = None
        client._process_state = ProcessLocal()
        return client

    @apply_timeout
    def create_collection(
        self,
        name: str,
        dimension: int,
        *,
        metric: str = "euclidean",
        fields: Mapping[str, str] | None = None,
        shard_count: int | None = None,
        partition_key: str | None = None,
        timeout_s: float | None = None,
    ) -> "Client":
        """Creates a collection, unless it exists with these settings, and returns its client once it serves.

        Args:
            metric: "euclidean" or "cosine".
            fields: The type of each payload key that filters may name, such as `{"location": "geo"}`.
            shard_count: The number of ID shards, which never changes. The default is one per two nodes.
            partition_key: A geo, keyword or integer field in `fields`. A search that filters on it reads few cells,
                and any other search reads all.

        Raises:
            ConflictError: The name is an alias, or a collection with other settings.
        """
        options = {
            "dimension": convert_integer("dimension", dimension, 1, MAX_DIMENSION),
            "metric": metric,
            "fields": dict(fields or {}),
            "shard_count": None if shard_count is None else convert_integer("shard_count", shard_count, 1, 1024),
            "partition_key": partition_key,
        }
        _collections.send_change(self._transport, "PUT", _collections.format_collection_path(name), options)
        return self.get_collection(name)

    @apply_timeout
    def delete_collection(self, name: str, *, timeout_s: float | None = None) -> None:
        """Deletes a collection and its points.

        Raises:
            ConflictError: It is `default`, or the target of an alias.
            NotFoundError: No collection has the name.
        """
        _collections.send_change(self._transport, "DELETE", _collections.format_collection_path(name))

    @apply_timeout
    def list_collections(self, *, timeout_s: float | None = None) -> list[CollectionInfo]:
        """Returns all collections, sorted by name."""
        fields = self._transport.read_json("GET", "/v1/collections", lambda _: b"")
        return [_collections.convert_info(collection) for collection in fields["collections"]]

    @apply_timeout
    def describe_collection(self, *, timeout_s: float | None = None) -> CollectionInfo:
        """Returns the settings of this client's collection."""
        path = _collections.format_collection_path(self._collection_name)
        return _collections.convert_info(self._transport.read_json("GET", path, lambda _: b""))

    @apply_timeout
    def declare_field(self, key: str, field_type: str, *, timeout_s: float | None = None) -> None:
        """Declares a field of this client's collection, and returns once filters on it cover all points.

        Args:
            field_type: "integer", "float", "boolean", "keyword", "datetime" or "geo".

        Raises:
            ConflictError: A payload or an earlier declaration has another type.
        """
        path = _collections.format_field_path(self._collection_name, key)
        _collections.send_change(self._transport, "PUT", path, {"type": field_type})

    @apply_timeout
    def set_alias(self, alias: str, collection: str, *, timeout_s: float | None = None) -> None:
        """Creates or switches an alias. Every request that starts afterwards uses the new target."""
        fields = {"collection": _collections.check_name(collection)}
        _collections.send_change(self._transport, "PUT", _collections.format_alias_path(alias), fields)

    @apply_timeout
    def delete_alias(self, alias: str, *, timeout_s: float | None = None) -> None:
        """Deletes an alias, and no points."""
        _collections.send_change(self._transport, "DELETE", _collections.format_alias_path(alias))

    @apply_timeout
    def get_cluster(self, *, timeout_s: float | None = None) -> dict[str, Any]:
        """Returns the nodes, cells and recent events, as `GET /v1/cluster` describes them."""
        status: dict[str, Any] = self._transport.read_json("GET", "/v1/cluster", lambda _: b"")
        self._record_nodes(status)
        return status

    def _parse_url(self, url: str) -> str:
        if "://" not in url:
            url = f"{'https' if self._requires_tls else 'http'}://{url}"
        if not self._has_allowed_scheme(url):
            expected = "https://, as credentials require" if self._requires_tls else "http(s)://"
            raise InvalidArgumentError(f"url={url} does not start with {expected}")
        try:
            urllib3.util.parse_url(url)
        except urllib3.exceptions.LocationParseError:
            raise InvalidArgumentError(f"url={url} is not one valid URL; give several as a list") from None
        return url.rstrip("/")

    def _has_allowed_scheme(self, url: str) -> bool:
        return url.startswith("https://" if self._requires_tls else ("http://", "https://"))

    def _find_stored_batch_size(self, id_count: int) -> int:
        """Returns the ids per batch of an update or a delete, for each of which an ID shard logs the stored vector."""
        dimension = self._dimension
        if dimension is None and id_count > _compute_batch_size(MAX_DIMENSION):
            # A write needs no directory, so it waits only briefly for that.
            scope = CallScope(get_scope().limit_timeout(4 * _DIMENSION_TIMEOUT_S) / 4)
            with suppress(CoppiceError):
                dimension = scope.run_function(self.describe_collection).dimension
        return _compute_batch_size(dimension or MAX_DIMENSION)

    @property
    def _transport(self) -> Transport:
        return self._process_state.get_value(self._open_transport)[0]

    @property
    def _writer(self) -> Writer:
        return self._process_state.get_value(self._open_transport)[1]

    def _open_transport(self) -> tuple[Transport, Writer]:
        if self._owner is not None:
            view = _collections.CollectionTransport(self._owner._transport, self._collection_name)
            return view, Writer(view, may_be_alias=True)
        transport = Transport(
            self._seed_urls, self._token, self._ca_certificate, self._timeout_s, self._concurrency, self._cluster_id
        )
        transport.set_discovered_urls(self._discovered_urls)
        # A reference cycle would keep the connections of a discarded client open.
        client_reference = weakref.ref(self)

        def start_due_discovery() -> None:
            if (client := client_reference()) is not None:
                client._start_due_discovery()

        transport.before_send = start_due_discovery
        return transport, Writer(transport)

    def _start_due_discovery(self) -> None:
        if self._discover:
            get_idle_poller().record_request(self._start_idle_discovery)
            if self._is_periodic_discovery_due() or self._is_discovery_due_after_failure():
                self._start_discovery("coppice-discovery")

    def _start_idle_discovery(self) -> None:
        """Without this, all nodes that an idle client knows could be replaced before its next call."""
        if self._is_periodic_discovery_due():
            self._start_discovery("coppice-idle-discovery")

    def _start_discovery(self, thread_name: str) -> None:
        self._discovery_time = time.monotonic()
        # No thread can start during the interpreter's shutdown.
        with suppress(RuntimeError):
            start_thread(self._refresh_nodes, thread_name)

    def _is_periodic_discovery_due(self) -> bool:
        interval_s = _PERIODIC_DISCOVERY_INTERVAL_PER_NODE_S * len(self._discovered_urls)
        return time.monotonic() - self._discovery_time > max(_MIN_PERIODIC_DISCOVERY_INTERVAL_S, interval_s)

    def _is_discovery_due_after_failure(self) -> bool:
        node_count = max(1, len(self._discovered_urls))
        interval_s = min(_MAX_DISCOVERY_INTERVAL_S, _DISCOVERY_INTERVAL_PER_NODE_S * node_count)
        elapsed_s = time.monotonic() - self._discovery_time
        return elapsed_s > interval_s and self._transport.has_failure_since(self._discovery_time)

    def _refresh_nodes(self) -> None:
        reply = self._transport.send("GET", "/v1/cluster/summary", b"", JSON_MEDIA_TYPE, _DISCOVERY_TIMEOUT_S)
        if isinstance(reply, Response):
            self._record_nodes(json.loads(reply.body))

    def _record_nodes(self, status: dict[str, Any]) -> None:
        if self._discover:
            # An isolated node reports all others as UNKNOWN.
            known_urls = set(self._discovered_urls)
            self._discovered_urls = [
                node["http_url"]
                for node in status["nodes"]
                if (node["state"] == "UP" and self._has_allowed_scheme(node["http_url"]))
                or (node["state"] == "UNKNOWN" and node["http_url"] in known_urls)
            ]
            self._transport.set_discovered_urls(self._discovered_urls)


def _to_list(urls: str | Sequence[str]) -> list[str]:
    url_list = [urls] if isinstance(urls, str) else list(urls)
    if not url_list:
        raise InvalidArgumentError("urls is empty; give the HTTP address of at least one node")
    return url_list
