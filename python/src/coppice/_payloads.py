"""Converts the caller's payloads to JSON. pandas and Arrow are recognized without importing them."""

import itertools
from collections.abc import Iterable, Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from coppice._call_scope import get_scope
from coppice._errors import InvalidArgumentError
from coppice._json import decode_json, encode_json, is_missing, is_nan

MAX_PAYLOAD_BYTES = 64 * 1024
_ROWS_PER_CHECK = 64
_ROWS_PER_SLICE = 1024

# pandas and Arrow are optional, so their tables and columns count as `Any`.
Payloads = Mapping[str, Any] | Iterable[Mapping[str, Any] | None] | Any


def encode_payloads(payloads: Payloads, row_count: int) -> list[bytes]:
    """Returns one JSON object per row, from a mapping, a sequence of mappings, a data frame or an Arrow table."""
    actual_count, rows = _iterate_rows(payloads)
    if actual_count != row_count:
        raise InvalidArgumentError(f"ids has {row_count} elements, but payloads has {actual_count}")
    encoded = []
    for index, row in enumerate(rows):
        if index % _ROWS_PER_CHECK == _ROWS_PER_CHECK - 1:
            get_scope().check_deadline()
        if not (isinstance(row, dict | Mapping) or is_missing(row)):
            raise InvalidArgumentError(f"payloads[{index}] has type {type(row).__name__}; expected a mapping or None")
        text = encode_json(f"payloads[{index}]", row, allows_missing=True) if isinstance(row, dict | Mapping) else b"{}"
        if len(text) > MAX_PAYLOAD_BYTES:
            raise InvalidArgumentError(f"payloads[{index}] has {len(text)} bytes; the limit is {MAX_PAYLOAD_BYTES}")
        encoded.append(text)
    return encoded


def merge_repeated_ids(ids: NDArray[np.uint64], payloads: list[bytes]) -> list[bytes]:
    """Returns updates in which the last row of each id has the keys of all its rows."""
    merged = []
    latest_by_id: dict[int, bytes] = {}
    for point_id, payload in zip(ids.tolist(), payloads, strict=True):
        earlier = latest_by_id.get(point_id)
        text = payload if earlier is None else encode_json("payloads", decode_json(earlier) | decode_json(payload))
        latest_by_id[point_id] = text
        merged.append(text)
    return merged


def measure_payloads(payloads: list[bytes]) -> NDArray[np.int64]:
    return np.fromiter(map(len, payloads), np.int64, len(payloads))


def _iterate_rows(payloads: Any) -> tuple[int, Iterable[Any]]:
    """Returns the number of rows, and the rows. A table is converted in slices, between which a deadline can pass."""
    if isinstance(payloads, Mapping):
        return 1, [payloads]
    is_frame = hasattr(payloads, "iloc") and hasattr(payloads, "columns")
    if is_frame or hasattr(payloads, "to_pylist"):
        source = payloads.iloc if is_frame else payloads
        slices = (source[start : start + _ROWS_PER_SLICE] for start in range(0, len(payloads), _ROWS_PER_SLICE))
        return len(payloads), itertools.chain.from_iterable(map(_list_rows, slices))
    if isinstance(payloads, str | bytes) or not isinstance(payloads, Iterable):
        raise InvalidArgumentError(f"payloads has type {type(payloads).__name__}; expected mappings or a table")
    rows = payloads if isinstance(payloads, list) else list(payloads)
    return len(rows), rows


def _list_rows(table: Any) -> list[Any]:
    if hasattr(table, "column_names"):
        return _join_columns(table.column_names, [_list_arrow_values(column) for column in table.columns], len(table))
    if hasattr(table, "iloc"):
        # By column, because a row of a frame with a float column would round its integers.
        return _join_columns(list(table.columns), [_list_series(column) for _, column in table.items()], len(table))
    return _list_arrow_values(table)


def _list_series(series: Any) -> list[Any]:
    if _has_map(getattr(series.dtype, "pyarrow_dtype", None)):
        return _list_arrow_values(series.array.__arrow_array__())
    return list(series.tolist())


def _list_arrow_values(array: Any) -> list[Any]:
    """Returns maps as dictionaries, where Arrow's default is a list of pairs."""
    if not _has_map(getattr(array, "type", None)):
        return list(array.to_pylist())
    try:
        return list(array.to_pylist(maps_as_pydicts="strict"))
    except (KeyError, TypeError) as error:
        raise InvalidArgumentError(
            f"payloads has the type {array.type}, which needs unique scalar keys and pyarrow 20 or later: {error}"
        ) from None


def _has_map(arrow_type: object) -> bool:
    """The name of a nested type includes those of its children."""
    return "map<" in str(arrow_type)


def _join_columns(names: list[Any], columns: list[list[Any]], row_count: int) -> list[dict[str, Any]]:
    """Returns the rows of a table, in which NaN marks a missing value."""
    keys = [str(name) for name in names]
    if len(set(keys)) < len(keys):
        raise InvalidArgumentError(f"payloads repeats a name among its columns {keys}")
    if not keys:
        return [{}] * row_count
    columns = [[None if is_nan(value) else value for value in column] for column in columns]
    return [dict(zip(keys, values, strict=True)) for values in zip(*columns, strict=True)]
