"""Searches in batches. Only the queries that failed are sent again."""

import json
import math
import time
from collections.abc import Callable, Sequence
from concurrent.futures import CancelledError
from dataclasses import asdict, dataclass, replace
from functools import partial
from typing import Any, TypeVar

import numpy as np
from numpy.typing import NDArray

from coppice import _binary
from coppice._errors import TRANSIENT_CODES, CoppiceError
from coppice._results import QueryResult, parse_partial_info
from coppice._tasks import StopFlag, run_tasks
from coppice._transport import JSON_MEDIA_TYPE, NODE_TIMEOUT_S, Response, Transport

MAX_K = 10_000

_MAX_QUERIES_PER_BATCH = 256
_MAX_NEIGHBORS_PER_BATCH = 100_000
_CONGESTION_CODES = ("DEADLINE_EXCEEDED", "OVERLOADED")
_WINDOW_DIVISOR = 8
_MIN_REPEAT_TIMEOUT_S = 1.0

T = TypeVar("T", bound=QueryResult | CoppiceError)


@dataclass(frozen=True)
class SearchOptions:
    """The fields of a search, under their names in the HTTP API."""

    k: int
    allow_partial: bool
    max_distance: float | None

    def add_extra_neighbor(self) -> "SearchOptions":
        """Within `max_distance`, one more neighbor shows whether `k` cuts off, also on a node of 0.6.0."""
        return self if self.max_distance is None else replace(self, k=min(self.k + 1, MAX_K))


def search_vectors(transport: Transport, queries: NDArray[Any], options: SearchOptions) -> list[QueryResult]:
    batch_size = min(_MAX_QUERIES_PER_BATCH, _MAX_NEIGHBORS_PER_BATCH // options.k)
    tasks = [
        partial(_search_batch, transport, queries[start : start + batch_size], options.add_extra_neighbor())
        for start in range(0, len(queries), batch_size)
    ]
    return [_trim_result(result, options) for batch in run_tasks(tasks, transport.concurrency) for result in batch]


def search_point(transport: Transport, point_id: int, options: SearchOptions) -> QueryResult:
    def create_body(timeout_s: float) -> bytes:
        fields = asdict(options.add_extra_neighbor())
        search = {"id": point_id, **{name: value for name, value in fields.items() if value is not None}}
        return json.dumps({**search, "timeout_ms": math.ceil(timeout_s * 1000)}).encode()

    def repeat_search(url: str, _: list[int], timeout_s: float) -> list[QueryResult]:
        reply = transport.send_to_node(url, "POST", "/v1/search", create_body(timeout_s), JSON_MEDIA_TYPE, timeout_s)
        return [_parse_result(reply)] if isinstance(reply, Response) else []

    start_time = time.monotonic()
    response = transport.read_response("POST", "/v1/search", create_body)
    results = [_parse_result(response)]
    result = _improve_partial_results(transport, response.url, results, start_time, repeat_search)[0]
    return _trim_result(result, options, point_id)


def _trim_result(result: QueryResult, options: SearchOptions, kept_id: int | None = None) -> QueryResult:
    """Removes the extra neighbor, but not `kept_id`, which is last if all others tie with it."""
    if len(result.ids) > options.k:
        index = options.k - (int(result.ids[-1]) == kept_id)
        return QueryResult(np.delete(result.ids, index), np.delete(result.distances, index), result.partial, True)
    if result.has_more and not result.partial and len(result.ids) < options.add_extra_neighbor().k:
        return replace(result, has_more=False)
    return result


def _parse_result(response: Response) -> QueryResult:
    fields = json.loads(response.body)
    return QueryResult(
        np.array([int(neighbor["id"]) for neighbor in fields["neighbors"]], dtype=np.uint64),
        np.array([neighbor["distance"] for neighbor in fields["neighbors"]], dtype=np.float64),
        parse_partial_info(fields),
        fields.get("has_more", True),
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
            outcomes = _send_queries(transport, queries[rows], options, timeout_s, round_start_time)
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
            if len(results) > answered_count or stop.is_set():
                break
        if len(results) == answered_count:
            raise error
        if stop.is_set() and len(results) < len(queries):
            raise CancelledError
    return [results[row] for row in range(len(queries))]


def _send_queries(
    transport: Transport, queries: NDArray[Any], options: SearchOptions, timeout_s: float, start_time: float
) -> list[QueryResult | CoppiceError]:
    """Makes one attempt. Returns the errors that a retry may avoid, and raises the others."""

    def create_body(matrix: NDArray[Any], timeout_s: float) -> bytes:
        timeout_ms = math.ceil(timeout_s * 1000)
        return _binary.encode_queries(matrix, options.k, options.allow_partial, timeout_ms, options.max_distance)

    def repeat_search(url: str, rows: list[int], timeout_s: float) -> list[QueryResult | CoppiceError]:
        body = create_body(queries[rows], timeout_s)
        reply = transport.send_to_node(url, "POST", "/v1/search/batch", body, _binary.MEDIA_TYPE, timeout_s)
        return _binary.decode_results(reply.body) if isinstance(reply, Response) else []

    reply = transport.send("POST", "/v1/search/batch", create_body(queries, timeout_s), _binary.MEDIA_TYPE, timeout_s)
    if not isinstance(reply, Response):
        if not reply.is_transient:
            raise reply.error
        return [reply.error] * len(queries)
    outcomes = _binary.decode_results(reply.body)
    for outcome in outcomes:
        if isinstance(outcome, CoppiceError) and outcome.code not in TRANSIENT_CODES:
            raise outcome
    return _improve_partial_results(transport, reply.url, outcomes, start_time, repeat_search)


def _improve_partial_results(
    transport: Transport,
    url: str,
    outcomes: list[T],
    start_time: float,
    repeat_search: Callable[[str, list[int], float], Sequence[QueryResult | CoppiceError]],
) -> list[T | QueryResult]:
    """Asks a second node for the partial results of `url`, because `url` may be the one that is cut off.

    Args:
        start_time: When the attempts began. The second node gets the rest of `timeout_s`.
        repeat_search: Sends rows to a URL with a timeout. Returns their outcomes, or none on a failure.
    """
    improved_outcomes: list[T | QueryResult] = list(outcomes)
    rows = [row for row, outcome in enumerate(outcomes) if isinstance(outcome, QueryResult) and outcome.partial]
    if rows and (other_url := transport.find_other_url(url) or transport.find_returned_url(url)):
        timeout_s = min(NODE_TIMEOUT_S, max(start_time + transport.timeout_s - time.monotonic(), _MIN_REPEAT_TIMEOUT_S))
        for row, outcome in zip(rows, repeat_search(other_url, rows, timeout_s), strict=False):
            if isinstance(outcome, QueryResult) and _get_exact_distance(outcome) > _get_exact_distance(outcomes[row]):
                improved_outcomes[row] = outcome
                transport.record_failure(url)
    return improved_outcomes


def _get_exact_distance(outcome: QueryResult | CoppiceError) -> float:
    return outcome.partial.exact_within_distance if isinstance(outcome, QueryResult) and outcome.partial else math.inf
