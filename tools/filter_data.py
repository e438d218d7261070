"""The street-like payloads, filters and true neighbors of filter_benchmark.py."""

import json
import math
from collections.abc import Iterator
from dataclasses import dataclass
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

import faiss
import numpy as np
from numpy.typing import NDArray

K = 20
LAYOUTS = ("correlated", "independent")
PERCENTAGES = ("100", "20", "3", "0.3", "0.1", "0.001")
FIELD_TYPES = {"location": "geo", "captured_at": "datetime", "drive_id": "integer"}
EARTH_RADIUS_M = 6_371_008.8

CITY_COUNT = 33
TILES_PER_DRIVE = 1000
CITY_DEVIATION_M = 3200
DRIVE_DEVIATION_M = 600
RADIUS_M = 2000
YEAR_S = 365 * 86_400
END_TIME_S = 1_800_000_000
TIE_TOLERANCE = 1e-9

Tiles = NDArray[np.void]
TILE_TYPE = np.dtype([("lat", "f8"), ("lon", "f8"), ("time_s", "i8"), ("drive_id", "i8")])


@dataclass(frozen=True)
class TileFilter:
    """A conjunction on the fields of one layout. A box is (south, north, west, east)."""

    layout: str
    other_than_drive: int | None = None
    time_range_s: tuple[int, int] | None = None
    box: tuple[float, float, float, float] | None = None
    center: tuple[float, float] | None = None

    def to_json(self) -> dict[str, Any]:
        must: list[dict[str, Any]] = []
        must_not = []
        location = f"{self.layout}_location"
        if self.center:
            circle = {"center": {"lat": self.center[0], "lon": self.center[1]}, "radius": RADIUS_M}
            must.append({"key": location, "geo_radius": circle})
        if self.box:
            south, north, west, east = self.box
            corners = {"top_left": {"lat": north, "lon": west}, "bottom_right": {"lat": south, "lon": east}}
            must.append({"key": location, "geo_bounding_box": corners})
        if self.time_range_s:
            start, end = map(format_time, self.time_range_s)
            must.append({"key": f"{self.layout}_captured_at", "range": {"gte": start, "lte": end}})
        if self.other_than_drive is not None:
            must_not.append({"key": f"{self.layout}_drive_id", "match": {"value": self.other_than_drive}})
        return {"must": must, "must_not": must_not}

    def get_bounds(self) -> tuple[float, float, float, float] | None:
        """Returns the box, or one around the circle."""
        if not self.center:
            return self.box
        height = 1.01 * math.degrees(RADIUS_M / EARTH_RADIUS_M)
        width = height / math.cos(math.radians(self.center[0]))
        return self.center[0] - height, self.center[0] + height, self.center[1] - width, self.center[1] + width

    def compute_mask(self, columns: dict[str, NDArray[Any]]) -> NDArray[np.bool_]:
        """Tests all conditions, but only the bounds of a circle."""
        mask = np.ones(len(columns["lat"]), np.bool_)
        if bounds := self.get_bounds():
            for name, low, high in (("lat", *bounds[:2]), ("lon", *bounds[2:])):
                mask &= (columns[name] >= low) & (columns[name] <= high)
        if self.time_range_s:
            mask &= (columns["time_s"] >= self.time_range_s[0]) & (columns["time_s"] <= self.time_range_s[1])
        if self.other_than_drive is not None:
            mask &= columns["drive_id"] != self.other_than_drive
        return mask

    def find_rows(self, columns: dict[str, NDArray[Any]]) -> NDArray[np.intp]:
        rows = np.flatnonzero(self.compute_mask(columns))
        if self.center:
            lat, lon = np.radians(columns["lat"][rows]), np.radians(columns["lon"][rows])
            center_lat, center_lon = np.radians(self.center)
            haversine = np.sin((lat - center_lat) / 2) ** 2
            haversine += np.cos(lat) * np.cos(center_lat) * np.sin((lon - center_lon) / 2) ** 2
            rows = rows[2 * EARTH_RADIUS_M * np.arcsin(np.sqrt(haversine)) <= RADIUS_M]
        return rows


@dataclass(frozen=True)
class Case:
    """One filter for each query, with the number of its matches and the distance of the k-th or last one."""

    layout: str
    percentage: str
    filters: list[TileFilter]
    match_counts: list[int]
    squared_radii: list[float]


class Dataset:
    """The files that prepare_dataset has written. A point's id is its row."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.base: NDArray[np.float32] = np.load(directory / "base.npy", mmap_mode="r")
        self.queries: NDArray[np.float32] = np.load(directory / "queries.npy")
        self.tiles: dict[str, Tiles] = {layout: np.load(directory / f"{layout}.npy") for layout in LAYOUTS}
        self.columns = {layout: split_columns(tiles) for layout, tiles in self.tiles.items()}
        self.cases = [
            Case(**case | {"filters": [TileFilter(**fields) for fields in case["filters"]]})
            for case in json.loads((directory / "cases.json").read_text())
        ]

    def measure_recall(self, case: Case, results: list[list[int]]) -> float:
        """Returns the share of the true neighbors that were found. A tie with the k-th one counts."""
        found_count = 0
        for query, tile_filter, squared_radius, ids in zip(
            self.queries, case.filters, case.squared_radii, results, strict=True
        ):
            rows = np.unique(np.array([row for row in ids if row >= 0], np.intp))
            rows = rows[tile_filter.find_rows(split_columns(self.tiles[case.layout][rows]))]
            distances = compute_squared_distances(self.base[rows], query)
            found_count += int(np.sum(distances <= squared_radius * (1 + TIE_TOLERANCE)))
        return found_count / sum(min(K, count) for count in case.match_counts)

    def generate_payloads(self) -> Iterator[dict[str, Any]]:
        for row, tiles in enumerate(zip(*(self.tiles[layout].tolist() for layout in LAYOUTS), strict=True)):
            payload: dict[str, Any] = {"url": f"tiles/{row}.jpg"}
            for layout, (lat, lon, time_s, drive_id) in zip(LAYOUTS, tiles, strict=True):
                payload[f"{layout}_location"] = {"lat": lat, "lon": lon}
                payload[f"{layout}_captured_at"] = format_time(time_s)
                payload[f"{layout}_drive_id"] = drive_id
            yield payload


def format_time(time_s: int) -> str:
    return datetime.fromtimestamp(time_s, UTC).isoformat()


def split_columns(tiles: Tiles) -> dict[str, NDArray[Any]]:
    return {name: np.ascontiguousarray(tiles[name]) for name in TILE_TYPE.names or ()}


def compute_squared_distances(vectors: NDArray[np.float32], query: NDArray[np.float32]) -> NDArray[np.float64]:
    return np.asarray(((vectors.astype(np.float64) - query) ** 2).sum(axis=1))


def assign_clusters(vectors: NDArray[np.float32], count: int) -> tuple[NDArray[np.int64], NDArray[np.float32]]:
    kmeans = faiss.Kmeans(vectors.shape[1], count, niter=8, max_points_per_centroid=50, min_points_per_centroid=1)
    kmeans.train(vectors)
    return kmeans.assign(vectors)[1], kmeans.centroids


def create_tiles(base: NDArray[np.float32], random: np.random.Generator) -> Tiles:
    """Makes similar vectors a drive, and similar drives a city. A drive takes one tile per second."""
    drive_ids, centroids = assign_clusters(base, max(CITY_COUNT, len(base) // TILES_PER_DRIVE))
    cities = random.uniform((-50, -170), (60, 170), (CITY_COUNT, 2))[assign_clusters(centroids, CITY_COUNT)[0]]
    offsets = (base - centroids[drive_ids]) @ random.normal(size=(base.shape[1], 2)).astype(np.float32)
    offsets_m = (
        random.normal(0, CITY_DEVIATION_M, cities.shape)[drive_ids] + DRIVE_DEVIATION_M * offsets / offsets.std()
    )
    degrees = np.degrees(offsets_m / EARTH_RADIUS_M)
    tiles = np.empty(len(base), TILE_TYPE)
    tiles["lat"] = np.round(cities[drive_ids, 0] + degrees[:, 0], 6)
    tiles["lon"] = np.round(cities[drive_ids, 1] + degrees[:, 1] / np.cos(np.radians(tiles["lat"])), 6)
    tiles["drive_id"] = drive_ids
    order = np.lexsort((offsets[:, 0], drive_ids))
    seconds = np.arange(len(base)) - np.searchsorted(drive_ids[order], drive_ids[order])
    tiles["time_s"][order] = END_TIME_S - random.integers(5 * YEAR_S, size=len(centroids))[drive_ids[order]] + seconds
    return tiles


def create_filter(layout: str, percentage: str, tiles: Tiles, own_row: int, random: np.random.Generator) -> TileFilter:
    """`own_row` is the tile that the query resembles most, whose place and drive the user knows."""
    lat, lon, _, drive_id = tiles[own_row].tolist()
    other_time_s = int(tiles["time_s"][random.integers(len(tiles))])
    filters = {
        "100": TileFilter(layout, other_than_drive=drive_id),
        "20": TileFilter(layout, time_range_s=(END_TIME_S - YEAR_S, END_TIME_S + YEAR_S)),
        "3": TileFilter(layout, box=(lat - 0.08, lat + 0.08, lon - 0.1, lon + 0.1)),
        "0.3": TileFilter(layout, center=(lat, lon)),
        "0.1": TileFilter(layout, drive_id, (END_TIME_S - 2 * YEAR_S, END_TIME_S + YEAR_S), center=(lat, lon)),
        "0.001": TileFilter(layout, time_range_s=(other_time_s - 5, other_time_s + 4)),
    }
    return filters[percentage]


def prepare_dataset(workload_directory: Path, directory: Path, query_count: int, seed: int) -> None:
    manifest = json.loads((workload_directory / "manifest.json").read_text())
    base = np.load(workload_directory / manifest["base"]["vectors"]).astype(np.float32)
    queries = np.load(workload_directory / manifest["phases"][0]["queries"])[:query_count].astype(np.float32)
    random = np.random.default_rng(seed)
    correlated = create_tiles(base, random)
    tiles_by_layout = dict(zip(LAYOUTS, (correlated, random.permutation(correlated)), strict=True))
    directory.mkdir(parents=True, exist_ok=True)
    for name, array in {"base": base, "queries": queries, **tiles_by_layout}.items():
        np.save(directory / f"{name}.npy", array)
    columns = {layout: split_columns(tiles) for layout, tiles in tiles_by_layout.items()}
    cases = [Case(layout, percentage, [], [], []) for layout in LAYOUTS for percentage in PERCENTAGES]
    squared_norms = np.einsum("nd,nd->n", base, base)
    for query in queries:
        estimates = squared_norms - 2 * (base @ query)
        own_row = int(estimates.argmin())
        for case in cases:
            tile_filter = create_filter(case.layout, case.percentage, tiles_by_layout[case.layout], own_row, random)
            rows = tile_filter.find_rows(columns[case.layout])
            # Float32 can misorder near ties, so more candidates than k are ranked in float64.
            candidates = rows[np.argpartition(estimates[rows], 5 * K)[: 5 * K]] if len(rows) > 5 * K else rows
            distances = np.sort(compute_squared_distances(base[candidates], query))[:K]
            case.filters.append(tile_filter)
            case.match_counts.append(len(rows))
            case.squared_radii.append(float(distances.max(initial=0)))
    (directory / "cases.json").write_text(json.dumps(cases, default=vars))
