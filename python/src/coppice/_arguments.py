"""Checks and conversions of the caller's arguments. Each raises `InvalidArgumentError`."""

from typing import Any

import numpy as np

# NumPy would import this at its first use, and a fork during that import would deadlock the child.
from numpy.ma import is_masked
from numpy.typing import ArrayLike, NDArray

from coppice._call_scope import get_scope
from coppice._errors import InvalidArgumentError

MAX_DIMENSION = 4096
MAX_ID = 2**64 - 1
_COMPONENTS_PER_CHECK = 1 << 18


def convert_integer(name: str, value: object, minimum: int, maximum: int) -> int:
    if isinstance(value, bool) or not isinstance(value, int | np.integer) or not minimum <= int(value) <= maximum:
        raise InvalidArgumentError(f"{name}={value!r} is not an integer in the range {minimum} to {maximum}")
    return int(value)


def convert_ids(ids: ArrayLike) -> NDArray[np.uint64]:
    """Returns one id or a sequence of ids as an array with one axis."""
    _check_unmasked("ids", ids)
    # NumPy would infer float64, and round, for a list with integers on both sides of 2**63.
    array = np.atleast_1d(np.asarray(ids, dtype=None if hasattr(ids, "__array__") else object))
    if array.ndim != 1:
        raise InvalidArgumentError(f"ids has shape={array.shape}; expected one axis")
    if array.dtype.kind == "u" or (array.dtype.kind == "i" and (array >= 0).all()):
        return array.astype(np.uint64, copy=False)
    values = [convert_integer(f"ids[{index}]", value, 0, MAX_ID) for index, value in enumerate(array.tolist())]
    return np.array(values, dtype=np.uint64)


def parse_ids(texts: list[str]) -> NDArray[np.uint64]:
    """Returns the ids of a response."""
    return np.array([int(text) for text in texts], dtype=np.uint64)


def convert_vectors(name: str, vectors: ArrayLike, dimension: int | None) -> NDArray[Any]:
    """Returns one vector or a matrix, in its own type, after checking that it fits float32.

    The array is checked in pieces and not copied, so a memory-mapped one may exceed memory.
    Without `dimension`, the nodes check it.
    """
    _check_unmasked(name, vectors)
    try:
        array = np.asarray(vectors)
    except ValueError as error:
        raise InvalidArgumentError(f"{name} is not a rectangular array: {error}") from None
    if array.dtype == object and array.ndim == 1 and len(array) and isinstance(array[0], list | np.ndarray):
        # A list column of pandas or Arrow has one object per row.
        return convert_vectors(name, array.tolist(), dimension)
    if array.shape == (0,):
        return np.empty((0, dimension or 1), dtype=np.float32)
    if array.dtype.kind not in "fiu":
        raise InvalidArgumentError(f"{name} has dtype={array.dtype}; expected real numbers")
    if dimension is None:
        if array.ndim not in (1, 2) or not 1 <= array.shape[-1] <= MAX_DIMENSION:
            raise InvalidArgumentError(f"{name} has shape={array.shape}; expected rows of 1 to {MAX_DIMENSION} numbers")
        dimension = array.shape[-1]
    if array.ndim not in (1, 2) or array.shape[-1] != dimension:
        raise InvalidArgumentError(f"{name} has shape={array.shape}, but the collection has dimension={dimension}")
    matrix = np.atleast_2d(array)
    rows_per_check = _COMPONENTS_PER_CHECK // dimension
    for start in range(0, len(matrix), rows_per_check):
        if start:
            get_scope().check_deadline()
        with np.errstate(over="ignore"):
            rows = matrix[start : start + rows_per_check].astype(np.float32, copy=False)
        is_finite = np.isfinite(rows)
        if not is_finite.all():
            row, column = np.argwhere(~is_finite)[0] + (start, 0)
            raise InvalidArgumentError(f"{name}[{row}, {column}]={matrix[row, column]} is not a finite float32")
    return array


def _check_unmasked(name: str, values: ArrayLike) -> None:
    """A conversion drops the mask, and would expose whatever the masked elements hold."""
    if is_masked(values):
        raise InvalidArgumentError(f"{name} has masked elements")
