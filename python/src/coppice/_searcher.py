"""Searches in batches. Only the queries that failed are sent again."""

import json
import math
import threading
from functools import partial
from typing import Any

import numpy as np
from numpy.typing import NDArray

from coppice import _binary
from coppice._errors import TRANSIENT_CODES, CoppiceError
from coppice._results import QueryResult, parse_partial_info
from coppice._transport import Transport

# A node starts this many searches of a batch at once, so one timeout covers the whole batch.
_MAX_QUERIES_PER_BATCH = 256
_MAX_NEIGHBORS_PER_BATCH = 100_000


def search_vectors(transport: Transport, queries: NDArray[Any], k: int, allow_partial: bool) -> list[QueryResult]:
    batch_size = min(_MAX_QUERIES_PER_BATCH, _MAX_NEIGHBORS_PER_BATCH // k)
    tasks = [
        partial(_search_batch, transport, queries[start : start + batch_size], k, allow_partial)
        for start in range(0, len(queries), batch_size)
    ]
    return [result for batch in transport.run_tasks(tasks) for result in batch]


def search_point(transport: Transport, point_id: int, k: int, allow_partial: bool) -> QueryResult:
    def create_body(timeout_s: float) -> bytes:
        search = {"id": point_id, "k": k, "allow_partial": allow_partial}
        return json.dumps({**search, "timeout_ms": math.ceil(timeout_s * 1000)}).encode()

    fields = transport.read_json("POST", "/v1/search", create_body)
    return QueryResult(
        np.array([int(neighbor["id"]) for neighbor in fields["neighbors"]], dtype=np.uint64),
        np.array([neighbor["distance"] for neighbor in fields["neighbors"]], dtype=np.float64),
        parse_partial_info(fields),
    )


def _search_batch(
    transport: Transport, queries: NDArray[Any], k: int, allow_partial: bool, stop: threading.Event
) -> list[QueryResult]:
    results: dict[int, QueryResult] = {}
    pending_rows = list(range(len(queries)))
    for timeout_s in transport.generate_attempts():
        body = _binary.encode_queries(queries[pending_rows], k, allow_partial, math.ceil(timeout_s * 1000))
        reply = transport.send("POST", "/v1/search/batch", body, _binary.MEDIA_TYPE, timeout_s)
        if isinstance(reply, bytes):
            for row, outcome in zip(pending_rows, _binary.decode_results(reply), strict=True):
                if not isinstance(outcome, CoppiceError):
                    results[row] = outcome
                elif outcome.code in TRANSIENT_CODES:
                    error = outcome
                else:
                    raise outcome
            pending_rows = [row for row in pending_rows if row not in results]
            if not pending_rows:
                return [results[row] for row in range(len(queries))]
        elif reply.is_transient:
            error = reply.error
        else:
            raise reply.error
        if stop.is_set():
            break
    raise error
