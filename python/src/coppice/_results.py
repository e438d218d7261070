"""The results of searches."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

# In a list of cursors, None requests the first page. So a row without a next page has one of these.
END_CURSOR = ""
PARTIAL_CURSOR = "partial"


@dataclass(frozen=True)
class PartialInfo:
    """What a partial result lacks.

    Attributes:
        missing_cells: The labels of the cells that could not be read.
        exact_within_distance: No point nearer than this is missing.
    """

    missing_cells: tuple[int, ...]
    exact_within_distance: float


@dataclass(frozen=True)
class SearchStats:
    """The work that a search caused. For a matrix of queries, these are sums."""

    cells_visited: int = 0
    nodes_visited: int = 0
    vectors_scanned: int = 0


@dataclass(frozen=True, eq=False)
class SearchResult:
    """Neighbors, sorted by distance and then by id.

    For one query the arrays have one axis. For a matrix of queries they have one row per query.
    They have fewer than `k` columns if the cluster has fewer points, or fewer within `max_distance`.
    A row with fewer neighbors than the others ends in entries with distance infinity, whose ids have no meaning.

    Attributes:
        ids: The ids of the neighbors.
        distances: Their distances in the collection's metric: Euclidean, or 1 minus the cosine similarity.
        partial: The queries whose result is partial, by row index. It is empty if all are exact.
        has_more: False only if no further point qualifies. With `max_distance`, true means that `k` has cut
            the result off, or that it is partial. For a matrix of queries it has one element per row.
        payloads: With `with_payload`, a list with each neighbor's payload. For a matrix, one such list per row.
        next_cursor: The `cursor` of the next page; None if `has_more` is false, and for a partial result.
            For a matrix, a list with one per row. While another row has a next page, a row that has ended
            has "", which yields no neighbors, and a partial one has "partial", which is refused.
        profile: With `profile`, a list with the time and rows of each cell's scan. For a matrix, one list per row.
    """

    ids: NDArray[np.uint64]
    distances: NDArray[np.float64]
    partial: Mapping[int, PartialInfo]
    has_more: bool | NDArray[np.bool_] = True
    payloads: list[Any] | None = None
    next_cursor: str | list[str | None] | None = None
    stats: SearchStats = SearchStats()
    profile: list[Any] | None = None


@dataclass(frozen=True, eq=False)
class QueryResult:
    """The neighbors of one query.

    Attributes:
        has_more: The node's answer.
        details: Its fields `payloads`, `next_cursor`, `profile` and `vectors_scanned`, as far as it has them.
    """

    ids: NDArray[np.uint64]
    distances: NDArray[np.float64]
    partial: PartialInfo | None
    has_more: bool
    cells_visited: int
    nodes_visited: int
    details: Mapping[str, Any]

    def to_search_result(self, has_payloads: bool, has_profile: bool) -> SearchResult:
        return SearchResult(
            self.ids.copy(),
            self.distances.copy(),
            {0: self.partial} if self.partial else {},
            self.has_more,
            self.details.get("payloads", []) if has_payloads else None,
            self.details.get("next_cursor"),
            _sum_stats([self]),
            self.details.get("profile", []) if has_profile else None,
        )


def parse_partial_info(fields: Mapping[str, Any]) -> PartialInfo | None:
    if "missing_cells" not in fields:
        return None
    return PartialInfo(tuple(map(int, fields["missing_cells"])), fields["exact_within_distance"])


def _sum_stats(results: Sequence[QueryResult]) -> SearchStats:
    return SearchStats(
        sum(result.cells_visited for result in results),
        sum(result.nodes_visited for result in results),
        sum(result.details.get("vectors_scanned", 0) for result in results),
    )


def _list_cursors(results: Sequence[QueryResult]) -> list[str | None]:
    cursors = [result.details.get("next_cursor") for result in results]
    if not any(cursors):
        return cursors
    return [
        cursor or (PARTIAL_CURSOR if result.partial else END_CURSOR)
        for cursor, result in zip(cursors, results, strict=True)
    ]


def stack_results(results: Sequence[QueryResult], has_payloads: bool, has_profile: bool) -> SearchResult:
    shape = (len(results), max((len(result.ids) for result in results), default=0))
    ids = np.full(shape, np.iinfo(np.uint64).max, dtype=np.uint64)
    distances = np.full(shape, np.inf)
    for row, result in enumerate(results):
        ids[row, : len(result.ids)] = result.ids
        distances[row, : len(result.ids)] = result.distances
    partial = {row: result.partial for row, result in enumerate(results) if result.partial}
    return SearchResult(
        ids,
        distances,
        partial,
        np.array([result.has_more for result in results], dtype=np.bool_),
        [result.details.get("payloads", []) for result in results] if has_payloads else None,
        _list_cursors(results),
        _sum_stats(results),
        [result.details.get("profile", []) for result in results] if has_profile else None,
    )
