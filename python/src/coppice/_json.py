"""Writes and reads the JSON of payloads and filters, and keeps every digit of their numbers."""

import datetime
import decimal
import json
import math
import sys
import uuid
from collections.abc import Mapping
from typing import Any

import numpy as np

from coppice._errors import InvalidArgumentError

_MAX_INT64_DIGITS = 19


class _VerbatimNumberError(TypeError):
    """The `json` module can write a `Decimal` only as an int or a float."""


def encode_json(name: str, value: object, *, allows_missing: bool = False) -> bytes:
    """Returns the UTF-8 text of a value, which may contain times, decimals and NumPy scalars.

    With `allows_missing`, a value such as `pandas.NaT` becomes null. In a filter, that would remove a bound.
    """
    encoder = _NULL_ENCODER if allows_missing else _STRICT_ENCODER
    try:
        return _encode_value(encoder, value).encode()
    except (TypeError, ValueError, RecursionError) as error:
        raise InvalidArgumentError(f"{name} is not JSON: {error}") from None


def decode_json(text: bytes) -> Any:
    """Like `json.loads`, but a number that a float would change becomes a `Decimal`."""
    return json.loads(text, parse_float=_parse_number)


def is_nan(value: object) -> bool:
    return isinstance(value, float) and math.isnan(value)


def is_missing(value: object) -> bool:
    if isinstance(value, np.datetime64 | np.timedelta64):
        return bool(np.isnat(value))
    return value is None or is_nan(value) or type(value).__name__ in ("NAType", "NaTType")


def _parse_number(text: str) -> float | decimal.Decimal:
    number = float(text)
    if (len(text) <= sys.float_info.dig and "e" not in text and "E" not in text) or repr(number) == text:
        return number
    try:
        exact = decimal.Decimal(text)
    except decimal.InvalidOperation:  # The exponent has over 18 digits.
        return number
    return number if decimal.Decimal(repr(number)) == exact else exact


def _encode_value(encoder: json.JSONEncoder, value: Any) -> str:
    try:
        return encoder.encode(value)
    except _VerbatimNumberError:
        pass
    if isinstance(value, decimal.Decimal):
        return str(value)
    if isinstance(value, Mapping):
        # The encoder converts or refuses a key that is not a string.
        members = (encoder.encode({key: 0})[1:-2] + _encode_value(encoder, member) for key, member in value.items())
        return "{" + ",".join(members) + "}"
    return "[" + ",".join(_encode_value(encoder, element) for element in value) + "]"


def _convert_value(value: Any) -> Any:
    """Returns the JSON form of a value that the `json` module does not know."""
    if is_missing(value):
        raise ValueError(f"it has the missing value {value!r}; is_empty matches missing values")
    if isinstance(value, datetime.date | datetime.time):
        return value.isoformat()
    if isinstance(value, np.datetime64):
        return str(value)
    if isinstance(value, np.ndarray):
        return list(value)
    # NumPy counts a duration as an integer, whose value has no unit.
    if isinstance(value, np.bool_ | np.integer | np.float16 | np.float32) and not isinstance(value, np.timedelta64):
        return value.item()
    if isinstance(value, Mapping):
        return dict(value)
    if isinstance(value, uuid.UUID):
        return str(value)
    if isinstance(value, decimal.Decimal) and value.is_finite():
        if value.adjusted() < _MAX_INT64_DIGITS and value == value.to_integral_value():
            return int(value)
        if decimal.Decimal(repr(float(value))) == value:
            return float(value)
        raise _VerbatimNumberError(f"a float would round {value}")
    raise TypeError(f"it has a value of type {type(value).__name__}")


_OPTIONS: dict[str, Any] = {"ensure_ascii": False, "allow_nan": False, "separators": (",", ":")}
_STRICT_ENCODER = json.JSONEncoder(**_OPTIONS, default=_convert_value)
_NULL_ENCODER = json.JSONEncoder(**_OPTIONS, default=lambda value: None if is_missing(value) else _convert_value(value))
