"""Searches in batches. Only the queries that failed are sent again."""

import math
import numbers
import time
from collections.abc import Callable, Iterable, Mapping, Sequence
from concurrent.futures import CancelledError
from dataclasses import dataclass, replace
from functools import partial
from typing import Any, TypeVar

import numpy as np
from numpy.typing import NDArray

from coppice import _binary
from coppice._arguments import convert_integer
from coppice._call_scope import CallScope, get_scope
from coppice._errors import TRANSIENT_CODES, CoppiceError, InvalidArgumentError
from coppice._json import decode_json, encode_json
from coppice._results import END_CURSOR, PARTIAL_CURSOR, QueryResult, parse_partial_info
from coppice._tasks import StopFlag, run_tasks
from coppice._transport import JSON_MEDIA_TYPE, NODE_TIMEOUT_S, Response, Transport

MAX_K = 10_000

_MAX_QUERIES_PER_BATCH = 256
_MAX_NEIGHBORS_PER_BATCH = 100_000
_MAX_FIELD_BYTES_PER_BATCH = 1 << 20
_CONGESTION_CODES = ("DEADLINE_EXCEEDED", "OVERLOADED")
_WINDOW_DIVISOR = 8
_PROBE_TIMEOUT_S = 1.0
_EMPTY_PAGE = QueryResult(np.empty(0, np.uint64), np.empty(0), None, False, 0, 0, {})

T = TypeVar("T", bound=QueryResult | CoppiceError)


@dataclass(frozen=True)
class SearchOptions:
    """The fields of some searches.

    Attributes:
        encoded_fields: The fields that need release 0.7.0, as no JSON object, one for all queries, or one for each.
        ended_rows: The queries whose cursor says that they have no further page.
    """

    k: int
    allow_partial: bool
    max_distance: float | None
    encoded_fields: Sequence[bytes] = ()
    has_payloads: bool = False
    has_cell_limit: bool = False
    has_profile: bool = False
    ended_rows: frozenset[int] = frozenset()

    def select_rows(self, rows: Sequence[int]) -> "SearchOptions":
        if len(self.encoded_fields) <= 1:
            return self
        return replace(self, encoded_fields=[self.encoded_fields[row] for row in rows])


def convert_options(
    query_count: int,
    k: int,
    allow_partial: bool,
    max_distance: float | None,
    filter: Mapping[str, Any] | Sequence[Mapping[str, Any] | None] | None,
    with_payload: bool | Iterable[str],
    cursor: str | Sequence[str | None] | None,
    profile: bool,
    max_cells: int | None,
) -> SearchOptions:
    if max_distance is not None and not (isinstance(max_distance, numbers.Real) and max_distance >= 0):
        raise InvalidArgumentError(f"max_distance={max_distance!r} is not a number of at least 0")
    limit = None if max_distance is None or max_distance == math.inf else float(max_distance)
    shared: dict[str, Any] = {}
    if isinstance(with_payload, Iterable):
        shared["with_payload"] = [with_payload] if isinstance(with_payload, str) else list(with_payload)
    elif with_payload:
        shared["with_payload"] = True
    if profile:
        shared["profile"] = True
    if max_cells is not None:
        shared["max_cells"] = convert_integer("max_cells", max_cells, 1, 2**31 - 1)
    columns = {}
    for name, value in (("filter", filter), ("cursor", cursor)):
        if isinstance(value, Sequence) and not isinstance(value, str):
            if len(value) != query_count:
                raise InvalidArgumentError(f"{name} has {len(value)} elements for {query_count} queries")
            columns[name] = value
        elif value is not None:
            shared[name] = value
    rows = [shared | dict(zip(columns, values, strict=True)) for values in zip(*columns.values(), strict=True)]
    encoded_fields = [encode_json("filter", row) for row in rows or ([shared] if shared else [])]
    k = convert_integer("k", k, 1, MAX_K)
    cursors = columns.get("cursor", ())
    if PARTIAL_CURSOR in cursors:
        raise InvalidArgumentError(
            f"cursor[{cursors.index(PARTIAL_CURSOR)}] belongs to a partial result, which has no next page; "
            "repeat that search with its previous cursor"
        )
    return SearchOptions(
        k,
        bool(allow_partial),
        limit,
        encoded_fields,
        has_payloads="with_payload" in shared,
        has_cell_limit="max_cells" in shared,
        has_profile="profile" in shared,
        ended_rows=frozenset(row for row, value in enumerate(cursors) if value == END_CURSOR),
    )


def search_vectors(transport: Transport, queries: NDArray[Any], options: SearchOptions) -> list[QueryResult]:
    if options.ended_rows:
        rows = [row for row in range(len(queries)) if row not in options.ended_rows]
        open_options = replace(options.select_rows(rows), ended_rows=frozenset())
        pages = dict(zip(rows, search_vectors(transport, queries[rows], open_options), strict=True))
        return [pages.get(row, _EMPTY_PAGE) for row in range(len(queries))]
    return _search_in_batches(transport, queries, options)


def attempt_searches(transport: Transport, queries: NDArray[Any], options: SearchOptions) -> list[QueryResult | None]:
    """Makes one attempt for one batch. A query that has failed gets None."""
    outcomes = _send_queries(
        transport, queries, options, next(transport.generate_attempts()), time.monotonic(), raises_query_errors=False
    )
    return [outcome if isinstance(outcome, QueryResult) else None for outcome in outcomes]


def compute_batch_size(k: int, row_fields: Sequence[bytes]) -> int:
    """Returns the maximum number of queries per request, if each has one of `row_fields`."""
    max_field_bytes = max(map(len, row_fields), default=1)
    return max(
        1, min(_MAX_QUERIES_PER_BATCH, _MAX_NEIGHBORS_PER_BATCH // k, _MAX_FIELD_BYTES_PER_BATCH // max_field_bytes)
    )


def _search_in_batches(transport: Transport, queries: NDArray[Any], options: SearchOptions) -> list[QueryResult]:
    batch_size = compute_batch_size(options.k, options.encoded_fields if len(options.encoded_fields) > 1 else ())
    batches = [range(len(queries))[start : start + batch_size] for start in range(0, len(queries), batch_size)]
    tasks = [
        partial(_search_batch, transport, queries[rows.start : rows.stop], options.select_rows(rows))
        for rows in batches
    ]
    return [result for batch in run_tasks(tasks, transport.concurrency) for result in batch]


def search_point(transport: Transport, point_id: int, options: SearchOptions) -> QueryResult:
    search = {"id": point_id, "k": options.k, "allow_partial": options.allow_partial}
    search |= decode_json(options.encoded_fields[0]) if options.encoded_fields else {}

    def create_body(timeout_s: float) -> bytes:
        limits = {"max_distance": options.max_distance, "timeout_ms": math.ceil(timeout_s * 1000)}
        return encode_json("filter", search | {name: value for name, value in limits.items() if value is not None})

    def repeat_search(url: str, _: list[int], timeout_s: float) -> list[QueryResult]:
        reply = transport.send_to_node(url, "POST", "/v1/search", create_body(timeout_s), JSON_MEDIA_TYPE, timeout_s)
        return [_parse_result(reply)] if isinstance(reply, Response) else []

    start_time = time.monotonic()
    response = transport.read_response("POST", "/v1/search", create_body)
    result = _parse_result(response)
    if options.has_cell_limit:
        return result
    return _improve_partial_results(transport, response.url, [result], start_time, repeat_search)[0]


def _parse_result(response: Response) -> QueryResult:
    fields = decode_json(response.body)
    if "has_more" not in fields:
        raise CoppiceError("the response lacks has_more; this client needs nodes of release 0.7.0 or later", "INTERNAL")
    neighbors = fields.pop("neighbors")
    stats = fields.get("stats", {})
    return QueryResult(
        np.array([int(neighbor["id"]) for neighbor in neighbors], dtype=np.uint64),
        np.array([neighbor["distance"] for neighbor in neighbors], dtype=np.float64),
        parse_partial_info(fields),
        fields["has_more"],
        stats.get("cells_visited", 0),
        stats.get("nodes_visited", 0),
        fields | stats | {"payloads": [neighbor.get("payload") for neighbor in neighbors]},
    )


def _search_batch(
    transport: Transport, queries: NDArray[Any], options: SearchOptions, stop: StopFlag
) -> list[QueryResult]:
    """Repeats the failed queries for as long as each round of attempts answers at least one."""
    results: dict[int, QueryResult] = {}
    window_size = len(queries)
    while len(results) < len(queries):
        answered_count = len(results)
        round_start_time = time.monotonic()
        for timeout_s in transport.generate_attempts():
            rows = [row for row in range(len(queries)) if row not in results][:window_size]
            start_time = time.monotonic()
            try:
                outcomes = _send_queries(
                    transport, queries[rows], options.select_rows(rows), timeout_s, round_start_time
                )
            except CoppiceError as failure:
                if failure.code != "TOO_LARGE" or len(rows) == 1:
                    raise
                # The payloads of the whole window exceed the node's request memory.
                window_size = len(rows) // 2
                break
            for row, outcome in zip(rows, outcomes, strict=True):
                if isinstance(outcome, CoppiceError):
                    error = outcome
                else:
                    results[row] = outcome
            if time.monotonic() - start_time > timeout_s or any(
                isinstance(outcome, CoppiceError) and outcome.code in _CONGESTION_CODES for outcome in outcomes
            ):
                # Expensive queries can miss their deadline together, or outlast the request in sequence.
                window_size = max(1, window_size // _WINDOW_DIVISOR)
            if len(results) > answered_count:
                break
            if stop.is_set():
                raise error
        else:
            raise error
        if stop.is_set() and len(results) < len(queries):
            raise CancelledError
    return [results[row] for row in range(len(queries))]


def _send_queries(
    transport: Transport,
    queries: NDArray[Any],
    options: SearchOptions,
    timeout_s: float,
    start_time: float,
    *,
    raises_query_errors: bool = True,
) -> list[QueryResult | CoppiceError]:
    """Makes one attempt. Returns the errors that a retry may avoid, and raises the others.

    Args:
        raises_query_errors: If false, an error that concerns only one query is always returned.
    """

    def create_body(matrix: NDArray[Any], fields: Sequence[bytes], timeout_s: float) -> bytes:
        timeout_ms = math.ceil(timeout_s * 1000)
        return _binary.encode_queries(
            matrix, options.k, options.allow_partial, timeout_ms, options.max_distance, fields
        )

    def repeat_search(url: str, rows: list[int], timeout_s: float) -> list[QueryResult | CoppiceError]:
        body = create_body(queries[rows], options.select_rows(rows).encoded_fields, timeout_s)
        reply = transport.send_to_node(url, "POST", "/v1/search/batch", body, _binary.MEDIA_TYPE, timeout_s)
        return _binary.decode_results(reply.body) if isinstance(reply, Response) else []

    body = create_body(queries, options.encoded_fields, timeout_s)
    reply = transport.send("POST", "/v1/search/batch", body, _binary.MEDIA_TYPE, timeout_s)
    if not isinstance(reply, Response):
        if not reply.is_transient:
            raise reply.error
        return [reply.error] * len(queries)
    outcomes = _binary.decode_results(reply.body)
    for outcome in outcomes:
        if raises_query_errors and isinstance(outcome, CoppiceError) and outcome.code not in TRANSIENT_CODES:
            raise outcome
    if options.has_cell_limit:
        return outcomes
    return _improve_partial_results(transport, reply.url, outcomes, start_time, repeat_search)


def _improve_partial_results(
    transport: Transport,
    url: str,
    outcomes: list[T],
    start_time: float,
    repeat_search: Callable[[str, list[int], float], Sequence[QueryResult | CoppiceError]],
) -> list[T | QueryResult]:
    """Asks a second node for the partial results of `url`, because `url` may be the one that is cut off.

    That node would wait for a lost cell as long as the first has. So it gets `_PROBE_TIMEOUT_S`,
    and more only once it has read further than `url`.

    Args:
        start_time: When the attempts began. The second node gets at most the rest of `timeout_s`.
        repeat_search: Sends rows to a URL with a timeout. Returns their outcomes, or none on a failure.
    """
    best_outcomes: list[T | QueryResult] = list(outcomes)

    def list_partial_rows() -> list[int]:
        return [
            row for row, outcome in enumerate(best_outcomes) if isinstance(outcome, QueryResult) and outcome.partial
        ]

    def improve_results(other_url: str, timeout_s: float) -> bool:
        """Returns whether any result has improved."""
        rows = list_partial_rows()
        new_outcomes = repeat_search(other_url, rows, get_scope().limit_node_timeout(timeout_s))
        improvements = {
            row: outcome
            for row, outcome in zip(rows, new_outcomes, strict=False)
            if isinstance(outcome, QueryResult)
            and _get_exact_distance(outcome) > _get_exact_distance(best_outcomes[row])
        }
        for row, outcome in improvements.items():
            best_outcomes[row] = outcome
        return bool(improvements)

    if not list_partial_rows() or not (other_url := transport.find_other_url(url) or transport.find_returned_url(url)):
        return best_outcomes
    scope = get_scope()
    if not scope.has_ended() and scope.get_remaining_s() > _PROBE_TIMEOUT_S:
        scope = CallScope(_PROBE_TIMEOUT_S)
    if scope.run_function(partial(improve_results, other_url, _PROBE_TIMEOUT_S)):
        transport.record_failure(url)
        remaining_s = start_time + transport.timeout_s - time.monotonic()
        if list_partial_rows() and remaining_s > _PROBE_TIMEOUT_S:
            improve_results(other_url, min(NODE_TIMEOUT_S, remaining_s))
    return best_outcomes


def _get_exact_distance(outcome: QueryResult | CoppiceError) -> float:
    return outcome.partial.exact_within_distance if isinstance(outcome, QueryResult) and outcome.partial else math.inf
