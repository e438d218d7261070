"""The binary bodies of the HTTP API. docs/http-api.md gives their layout."""

import math
import struct
from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from coppice._errors import CoppiceError, create_error
from coppice._json import decode_json
from coppice._results import QueryResult, parse_partial_info

MEDIA_TYPE = "application/vnd.coppice.binary"
ACCEPTED_MEDIA_TYPES = f"{MEDIA_TYPE}; version=3, */*"

_UPSERT_VERSION = 1
_UPSERT_WITH_PAYLOADS_VERSION = 2
_POINTS_VERSION = 1
_QUERIES_VERSION = 2
_QUERIES_WITH_OPTIONS_VERSION = 3
_MIN_RESULTS_VERSION = 2
_RESULTS_VERSION = 3
_UPSERT_HEADER = struct.Struct("<4sIIIqI")
_QUERIES_HEADER = struct.Struct("<4sIIIIIId")
_RESULTS_HEADER = struct.Struct("<4sIII")


def encode_upsert(
    ids: NDArray[np.uint64], vectors: NDArray[Any], client_id: str, sequence: int, payloads: list[bytes] | None = None
) -> bytes:
    name = client_id.encode()
    version = _UPSERT_VERSION if payloads is None else _UPSERT_WITH_PAYLOADS_VERSION
    header = _UPSERT_HEADER.pack(b"CPUP", version, *vectors.shape, sequence, len(name))
    trailer = b"" if payloads is None else b"[%b]" % b",".join(payloads)
    return b"".join((header, name, ids.astype("<u8").tobytes(), _encode_vectors(vectors), trailer))


def decode_points(body: bytes) -> tuple[NDArray[np.uint64], NDArray[np.float32], dict[str, Any]]:
    """Returns the ids, the vectors and the JSON fields of a get or scroll."""
    magic, version, point_count, dimension = _RESULTS_HEADER.unpack_from(body)
    if magic != b"CPPT" or version != _POINTS_VERSION:
        raise CoppiceError(
            f"the response has magic={magic!r} and version={version}; this client reads {_POINTS_VERSION}", "INTERNAL"
        )
    ids = np.frombuffer(body, "<u8", point_count, _RESULTS_HEADER.size)
    offset = _RESULTS_HEADER.size + ids.nbytes
    vectors = np.frombuffer(body, "<f4", point_count * dimension, offset).reshape(point_count, dimension)
    return ids.copy(), vectors.copy(), decode_json(body[offset + vectors.nbytes :])


def encode_queries(
    queries: NDArray[Any],
    k: int,
    allow_partial: bool,
    timeout_ms: int,
    max_distance: float | None = None,
    options: Sequence[bytes] = (),
) -> bytes:
    """`options` has no JSON object, one for all queries, or one for each."""
    version = _QUERIES_WITH_OPTIONS_VERSION if options else _QUERIES_VERSION
    distance_limit = math.inf if max_distance is None else max_distance
    header = _QUERIES_HEADER.pack(b"CPQU", version, *queries.shape, k, allow_partial, timeout_ms, distance_limit)
    return header + _encode_vectors(queries) + (b"[%b]" % b",".join(options) if options else b"")


def decode_results(body: bytes) -> list[QueryResult | CoppiceError]:
    magic, version, query_count, neighbor_count = _RESULTS_HEADER.unpack_from(body)
    if magic != b"CPRE" or not _MIN_RESULTS_VERSION <= version <= _RESULTS_VERSION:
        raise CoppiceError(
            f"the response has magic={magic!r} and version={version}; the client needs nodes of release 0.7.0 or later",
            "INTERNAL",
        )
    offset = _RESULTS_HEADER.size
    ids = np.frombuffer(body, "<u8", neighbor_count, offset)
    offset += ids.nbytes
    distances = np.frombuffer(body, "<f8", neighbor_count, offset)
    offset += distances.nbytes
    counts = np.frombuffer(body, "<u4", 3 * query_count, offset)
    offset += counts.nbytes
    has_more_flags = list(map(bool, body[offset : offset + query_count]))
    offset += query_count
    fields_by_index = {fields["index"]: fields for fields in decode_json(body[offset:])}

    outcomes: list[QueryResult | CoppiceError] = []
    start = 0
    for index, (count, cell_count, node_count) in enumerate(counts.reshape(-1, 3).tolist()):
        end = start + count
        fields = fields_by_index.get(index, {})
        if "error" in fields:
            outcomes.append(create_error(fields["error"]))
        else:
            partial = parse_partial_info(fields)
            outcomes.append(
                QueryResult(
                    ids[start:end], distances[start:end], partial, has_more_flags[index], cell_count, node_count, fields
                )
            )
        start = end
    return outcomes


def _encode_vectors(vectors: NDArray[Any]) -> bytes:
    return vectors.astype("<f4", copy=False).tobytes()
