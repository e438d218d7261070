"""Builds the JSON of filters with Python's operators."""

from collections.abc import Iterable, Iterator, Mapping, Set
from typing import Any

from numpy.typing import ArrayLike

from coppice._arguments import convert_ids
from coppice._errors import InvalidArgumentError
from coppice._json import is_missing


class Filter(Mapping[str, Any]):
    """A filter, as a mapping in the form of the HTTP API. Combine filters with `&`, `|` and `~`."""

    def __init__(self, fields: Mapping[str, Any]) -> None:
        self._fields = dict(fields)

    @staticmethod
    def has_id(ids: ArrayLike | Set[int]) -> "Filter":
        """Matches the points with these ids."""
        return Filter({"has_id": convert_ids(list(ids) if isinstance(ids, Set) else ids).tolist()})

    def __and__(self, other: Mapping[str, Any]) -> "Filter":
        return self._combine("must", other)

    def __or__(self, other: Mapping[str, Any]) -> "Filter":
        return self._combine("should", other)

    def __invert__(self) -> "Filter":
        return Filter({"must_not": [self._fields]})

    def __bool__(self) -> bool:
        raise TypeError("a Filter has no truth value; use &, | and ~, and Field.between for a < field < b")

    def __getitem__(self, name: str) -> Any:
        return self._fields[name]

    def __iter__(self) -> Iterator[str]:
        return iter(self._fields)

    def __len__(self) -> int:
        return len(self._fields)

    def __repr__(self) -> str:
        return f"Filter({self._fields!r})"

    def _combine(self, clause: str, other: Mapping[str, Any]) -> "Filter":
        """Extends a list that an operand already is, so that a long chain stays within the limit on depth."""
        entries: list[Any] = []
        for operand in (self._fields, dict(other)):
            entries += operand[clause] if list(operand) == [clause] and operand[clause] is not None else [operand]
        return Filter({clause: entries})


class Field:
    """A declared field, whose comparisons give filters: `(Field("year") >= 2026) & (Field("camera") != "rear")`.

    A value is a number, a bool, a string, or a `datetime` with a time zone.
    """

    def __init__(self, key: str) -> None:
        self.key = key

    def __eq__(self, value: object) -> Filter:  # type: ignore[override]
        return self._create_filter("match", {"value": _check_present(value)})

    def __ne__(self, value: object) -> Filter:  # type: ignore[override]
        """Also matches the points that lack the field."""
        return ~(self == value)

    def __hash__(self) -> int:
        return hash(self.key)

    def __gt__(self, bound: object) -> Filter:
        return self._create_range(gt=bound)

    def __ge__(self, bound: object) -> Filter:
        return self._create_range(gte=bound)

    def __lt__(self, bound: object) -> Filter:
        return self._create_range(lt=bound)

    def __le__(self, bound: object) -> Filter:
        return self._create_range(lte=bound)

    def between(self, minimum: object, maximum: object) -> Filter:
        """Includes both bounds. In an array, one element must satisfy both."""
        return self._create_range(gte=minimum, lte=maximum)

    def is_in(self, values: Iterable[object]) -> Filter:
        if isinstance(values, str):
            raise InvalidArgumentError(f"values={values!r} is one string; expected a collection")
        return self._create_filter("match", {"any": list(values)})

    def is_empty(self) -> Filter:
        """Matches the points whose field is absent, null or an empty array."""
        return Filter({"is_empty": {"key": self.key}})

    def within_radius(self, lat: float, lon: float, radius_m: float) -> Filter:
        return self._create_filter("geo_radius", {"center": {"lat": lat, "lon": lon}, "radius": radius_m})

    def within_box(self, *, north: float, west: float, south: float, east: float) -> Filter:
        """The box crosses the antimeridian if `west > east`."""
        corners = {"top_left": {"lat": north, "lon": west}, "bottom_right": {"lat": south, "lon": east}}
        return self._create_filter("geo_bounding_box", corners)

    def _create_range(self, **bounds: object) -> Filter:
        return self._create_filter("range", {name: _check_present(bound) for name, bound in bounds.items()})

    def _create_filter(self, operator: str, operand: dict[str, Any]) -> Filter:
        return Filter({"key": self.key, operator: operand})


def _check_present(value: object) -> object:
    """A missing value would become null, which as a bound means no bound, and could widen a delete."""
    if is_missing(value):
        raise InvalidArgumentError(f"a field is compared with {value!r}; Field.is_empty matches missing values")
    return value
