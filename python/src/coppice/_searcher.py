"""Searches in batches. Only the queries that failed are sent again."""

import json
import math
import threading
import time
from concurrent.futures import CancelledError
from dataclasses import asdict, dataclass
from functools import partial
from typing import Any

import numpy as np
from numpy.typing import NDArray

from coppice import _binary
from coppice._errors import TRANSIENT_CODES, CoppiceError
from coppice._results import QueryResult, parse_partial_info
from coppice._transport import Transport

_MAX_QUERIES_PER_BATCH = 256
_MAX_NEIGHBORS_PER_BATCH = 100_000
_CONGESTION_CODES = ("DEADLINE_EXCEEDED", "OVERLOADED")
_WINDOW_DIVISOR = 8


@dataclass(frozen=True)
class SearchOptions:
    """The fields of a search, under their names in the HTTP API."""

    k: int
    allow_partial: bool
    max_distance: float | None


def search_vectors(transport: Transport, queries: NDArray[Any], options: SearchOptions) -> list[QueryResult]:
    batch_size = min(_MAX_QUERIES_PER_BATCH, _MAX_NEIGHBORS_PER_BATCH // options.k)
    tasks = [
        partial(_search_batch, transport, queries[start : start + batch_size], options)
        for start in range(0, len(queries), batch_size)
    ]
    return [result for batch in transport.run_tasks(tasks) for result in batch]


def search_point(transport: Transport, point_id: int, options: SearchOptions) -> QueryResult:
    def create_body(timeout_s: float) -> bytes:
        search = {"id": point_id, **{name: value for name, value in asdict(options).items() if value is not None}}
        return json.dumps({**search, "timeout_ms": math.ceil(timeout_s * 1000)}).encode()

    fields = transport.read_json("POST", "/v1/search", create_body)
    return QueryResult(
        np.array([int(neighbor["id"]) for neighbor in fields["neighbors"]], dtype=np.uint64),
        np.array([neighbor["distance"] for neighbor in fields["neighbors"]], dtype=np.float64),
        parse_partial_info(fields),
    )


def _search_batch(
    transport: Transport, queries: NDArray[Any], options: SearchOptions, stop: threading.Event
) -> list[QueryResult]:
    """Repeats the failed queries for as long as each round of attempts answers at least one."""
    results: dict[int, QueryResult] = {}
    window_size = len(queries)
    while len(results) < len(queries):
        answered_count = len(results)
        for timeout_s in transport.generate_attempts():
            rows = [row for row in range(len(queries)) if row not in results][:window_size]
            start_time = time.monotonic()
            outcomes = _send_queries(transport, queries[rows], options, timeout_s)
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
    transport: Transport, queries: NDArray[Any], options: SearchOptions, timeout_s: float
) -> list[QueryResult | CoppiceError]:
    """Makes one attempt. Returns the errors that a retry may avoid, and raises the others."""
    body = _binary.encode_queries(
        queries, options.k, options.allow_partial, math.ceil(timeout_s * 1000), options.max_distance
    )
    reply = transport.send("POST", "/v1/search/batch", body, _binary.MEDIA_TYPE, timeout_s)
    if not isinstance(reply, bytes):
        if not reply.is_transient:
            raise reply.error
        return [reply.error] * len(queries)
    outcomes = _binary.decode_results(reply)
    for outcome in outcomes:
        if isinstance(outcome, CoppiceError) and outcome.code not in TRANSIENT_CODES:
            raise outcome
    return outcomes
