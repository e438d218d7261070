"""Requests that go to the ID shards: batch gets, counts, scrolls and deletes by filter."""

import json
from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, replace
from functools import partial
from typing import Any

import numpy as np
from numpy.typing import NDArray

from coppice import _binary
from coppice._arguments import parse_ids
from coppice._collections import format_collection_path
from coppice._errors import CoppiceError, NotFoundError
from coppice._json import encode_json
from coppice._tasks import StopFlag, run_tasks
from coppice._transport import INITIAL_WRITE_TOKEN, JSON_MEDIA_TYPE, Failure, Response, TokenRenewal, Transport
from coppice._write_target import WriteTarget

MAX_SCROLL_LIMIT = 10_000
_MAX_IDS_PER_GET = 4096


@dataclass(frozen=True, eq=False)
class Points:
    """Stored points.

    Attributes:
        ids: Their ids.
        vectors: A matrix with one row per id, or None if they were not requested.
        payloads: One per id, which is empty for a point without one, or None if they were not requested.
        missing_ids: After `get_points`, the requested ids that no point has.
        next_cursor: After `scroll_points`, the cursor of the next page, or None at the end.
    """

    ids: NDArray[np.uint64]
    vectors: NDArray[np.float32] | None
    payloads: list[dict[str, Any]] | None
    missing_ids: NDArray[np.uint64]
    next_cursor: str | None = None


def create_projection(with_vector: bool, with_payload: bool | str | Sequence[str]) -> dict[str, Any]:
    keys = [with_payload] if isinstance(with_payload, str) else with_payload
    return {"with_vector": bool(with_vector), "with_payload": list(keys) if isinstance(keys, Iterable) else bool(keys)}


def get_points(transport: Transport, ids: NDArray[np.uint64], options: Mapping[str, Any]) -> Points:
    """Returns the points of one collection, in the order in which their ids first occur."""
    distinct_ids = ids[np.sort(np.unique(ids, return_index=True)[1])]
    responses = _get_from_one_collection(transport, distinct_ids, options)
    parts = []
    while responses:
        # Removing a response frees its body before the next one is decoded.
        parts.append(_decode_points(responses.pop(0), options))
    vectors = [part.vectors for part in parts if part.vectors is not None and len(part.ids)]
    return Points(
        np.concatenate([part.ids for part in parts]),
        np.concatenate(vectors) if vectors else parts[0].vectors,
        None if parts[0].payloads is None else [payload for part in parts for payload in part.payloads or ()],
        np.concatenate([part.missing_ids for part in parts]),
    )


def _get_from_one_collection(
    transport: Transport, ids: NDArray[np.uint64], options: Mapping[str, Any]
) -> list[Response]:
    """Repeats a get that has overlapped a switch. It then uses a collection's own name, which no switch affects."""
    while True:
        responses = _get_batches(transport, "/v1/points/get", ids, options)
        names_by_id = _list_collections(responses)
        if len(names_by_id) <= 1:
            return responses
        responses.clear()
        collection_id, name = names_by_id.popitem()
        # If that collection has been deleted, the call's own name stands for another one by now.
        with suppress(NotFoundError):
            responses = _get_batches(transport, format_collection_path(name) + "/points/get", ids, options)
            if _list_collections(responses).keys() <= {collection_id}:
                return responses


def _list_collections(responses: Iterable[Response]) -> dict[str, str]:
    """Returns the names by id. A node of release 0.7.0 reports neither."""
    return {response.collection_id: response.collection_name for response in responses if response.collection_id}


def _get_batches(
    transport: Transport, path: str, ids: NDArray[np.uint64], options: Mapping[str, Any]
) -> list[Response]:
    def get_batch(batch_ids: NDArray[np.uint64], stop: StopFlag) -> list[Response]:
        if stop.is_set():
            return []
        try:
            return [_send_read(transport, path, {"ids": batch_ids.tolist(), **options})]
        except CoppiceError as error:
            # Only the node knows the size of the payloads.
            if error.code != "TOO_LARGE" or len(batch_ids) < 2:
                raise
        return [response for half in np.array_split(batch_ids, 2) for response in get_batch(half, stop)]

    starts = range(0, max(1, len(ids)), _MAX_IDS_PER_GET)
    tasks = [partial(get_batch, ids[start : start + _MAX_IDS_PER_GET]) for start in starts]
    return [response for result in run_tasks(tasks, transport.concurrency) for response in result]


def read_points(transport: Transport, path: str, fields: Mapping[str, Any]) -> Points:
    return _decode_points(_send_read(transport, path, fields), fields)


def _decode_points(response: Response, projection: Mapping[str, Any]) -> Points:
    ids, vectors, details = _binary.decode_points(response.body)
    missing_ids = parse_ids(details.get("missing_ids", []))
    requested_vectors = vectors if projection["with_vector"] else None
    return Points(ids, requested_vectors, details.get("payloads"), missing_ids, details.get("next_cursor"))


def count_points(transport: Transport, fields: Mapping[str, Any]) -> int:
    return int(json.loads(_send_read(transport, "/v1/points/count", fields).body)["count"])


def _send_read(transport: Transport, path: str, fields: Mapping[str, Any]) -> Response:
    body = encode_json("the request", fields)
    return transport.read_response("POST", path, lambda _: body, is_long=True)


def delete_points(transport: Transport, fields: Mapping[str, Any]) -> int:
    """Repeats a delete by filter until no point is left, and returns the number that the nodes have reported."""
    body = encode_json("filter", fields)
    timeout_s = transport.get_retry_timeout_s()
    target = WriteTarget(may_be_alias=True)
    deleted_count = 0
    renewal: TokenRenewal | None = None
    # The refusal that has supplied `renewal`. Its gateway has confirmed the collection that it names.
    refusal: Failure | None = None
    attempts = transport.generate_attempts(lambda: renewal is None, lambda: deleted_count)
    for _ in attempts:
        request = ("POST", target.format_path("/v1/points/delete"), body, JSON_MEDIA_TYPE, timeout_s)
        # The token may also be valid for the name's next collection.
        expected_id = target.collection_id or (refusal.collection_id if refusal else "")
        # A token of this client's last write would spare all that others have written since.
        if renewal is None:
            reply = transport.send(*request, INITIAL_WRITE_TOKEN, expected_id)
        else:
            reply = transport.send_to_node(renewal.url, *request, renewal.write_token, expected_id)
        if isinstance(reply, Response):
            return deleted_count + int(json.loads(reply.body)["deleted_count"])
        failure = reply
        deleted_count += failure.fields.get("deleted_count", 0)
        if failure.fields.get("deleted_count"):
            target.record_acknowledgment(failure.fields, failure.collection_id)
        elif refusal and (failure.is_unanswered or failure.fields.get("unknown_ids")):
            target.record_acknowledgment(refusal.fields, refusal.collection_id)
        if target.is_deleted(failure.error):
            return delete_points(transport, fields)
        if expected_id and isinstance(failure.error, NotFoundError):
            # The name has left the collection, and this attempt has deleted nothing.
            failure = replace(failure, error=CoppiceError(failure.error.message, "UNAVAILABLE"), is_transient=True)
        renewal = failure.renewal
        refusal = failure if renewal else None
        if not failure.is_transient:
            break
    raise failure.error
