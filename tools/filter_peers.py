"""FAISS and pgvector in filter_benchmark.py. Each gets its fastest setting with enough recall."""

import math
import os
import shutil
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import Any

import faiss
import numpy as np
import psycopg
from numpy.typing import NDArray

from filter_data import EARTH_RADIUS_M, LAYOUTS, RADIUS_M, Case, Dataset, K, TileFilter, format_time

RECALL_TARGET = 0.99
REPEAT_COUNT = 3
MAX_PASS_SECONDS = 10
FAISS_FACTORIES = ("IVF1024,Flat", "IVF4096,Flat", "HNSW32")
PARAMETER_STEP = 1.4
PGVECTOR_EF_SEARCH = (20, 40, 100, 300, 1000)
POSTGRES_SETTINGS = (
    *("listen_addresses=", "shared_buffers=3GB", "maintenance_work_mem=3GB", "work_mem=256MB", "jit=off"),
    *("fsync=off", "wal_level=minimal", "max_wal_senders=0", "random_page_cost=1.1"),
    *("max_parallel_workers_per_gather=0", "max_parallel_maintenance_workers=0"),
)

Result = dict[str, Any]
Search = Callable[[int], list[int]]
"""Returns the neighbors of the query with this index."""


class SettingSearch:
    """Finds the fastest of some settings for one case, by the CPU time that `read_clock` reports."""

    def __init__(self, dataset: Dataset, case: Case, read_clock: Callable[[], float]) -> None:
        self.dataset = dataset
        self.case = case
        self.read_clock = read_clock
        self.max_recall = 0.0
        self.best_seconds = float(MAX_PASS_SECONDS)
        self.best: tuple[str, float, Callable[[], Search]] | None = None

    def try_ladder(self, settings: list[tuple[str, Callable[[], Search]]]) -> int:
        """Tries settings of rising cost until one has enough recall or is slower than the best; returns its index."""
        for setting_index, (name, create_search) in enumerate(settings):
            search = create_search()
            results = []
            start_seconds = self.read_clock()
            for index in range(len(self.case.filters)):
                results.append(search(index))
                if index % 16 == 15 and self.read_clock() - start_seconds > 1.5 * self.best_seconds:
                    return setting_index
            seconds = self.read_clock() - start_seconds
            recall = self.dataset.measure_recall(self.case, results)
            self.max_recall = max(self.max_recall, recall)
            if recall >= RECALL_TARGET:
                if self.best is None or seconds < self.best_seconds:
                    self.best_seconds, self.best = seconds, (name, recall, create_search)
                return setting_index
        return len(settings)

    def measure_best(self, duration_seconds: float) -> Result:
        if self.best is None:
            return {"max_recall": round(self.max_recall, 4), "qps_runs": []}
        name, recall, create_search = self.best
        search = create_search()
        rates = []
        for _ in range(REPEAT_COUNT):
            start_seconds = self.read_clock()
            count = 0
            while count == 0 or self.read_clock() - start_seconds < duration_seconds:
                count += len([search(index) for index in range(len(self.case.filters))])
            rates.append(round(count / (self.read_clock() - start_seconds)))
        return {"setting": name, "recall": round(recall, 4), "qps_runs": rates}


class AttributeIndex:
    """What a user of FAISS needs to turn a filter into a selector: columns that are sorted by latitude and by time."""

    def __init__(self, columns: dict[str, NDArray[Any]]) -> None:
        self.columns = columns
        self.lat_order, self.time_order = np.argsort(columns["lat"]), np.argsort(columns["time_s"])
        self.columns_by_lat = {name: column[self.lat_order] for name, column in columns.items()}
        self.sorted_times_s = columns["time_s"][self.time_order]

    def find_rows(self, tile_filter: TileFilter) -> NDArray[np.intp]:
        if bounds := tile_filter.get_bounds():
            latitudes = self.columns_by_lat["lat"]
            rows = slice(latitudes.searchsorted(bounds[0]), latitudes.searchsorted(bounds[1], "right"))
            return self.lat_order[rows][tile_filter.find_rows({n: c[rows] for n, c in self.columns_by_lat.items()})]
        if tile_filter.time_range_s and tile_filter.other_than_drive is None:
            start_s, end_s = tile_filter.time_range_s
            return self.time_order[
                self.sorted_times_s.searchsorted(start_s) : self.sorted_times_s.searchsorted(end_s + 1)
            ]
        return tile_filter.find_rows(self.columns)

    def create_list_selector(self, tile_filter: TileFilter, *, is_sorted: bool = False) -> Any:
        rows = np.sort(self.find_rows(tile_filter)) if is_sorted else self.find_rows(tile_filter)
        selector = faiss.IDSelectorArray(len(rows), faiss.swig_ptr(rows))
        selector.referenced_objects = [rows]
        return selector

    def create_bitmap_selector(self, tile_filter: TileFilter) -> Any:
        if tile_filter.get_bounds():
            mask = np.zeros(len(self.lat_order), np.bool_)
            mask[self.find_rows(tile_filter)] = True
        else:
            mask = tile_filter.compute_mask(self.columns)
        bitmap = np.packbits(mask, bitorder="little")
        selector = faiss.IDSelectorBitmap(len(bitmap), faiss.swig_ptr(bitmap))
        selector.referenced_objects = [bitmap]
        return selector


def build_faiss(dataset: Dataset) -> None:
    base = np.array(dataset.base)
    for factory in FAISS_FACTORIES:
        index = faiss.index_factory(base.shape[1], factory)
        if factory.startswith("IVF"):
            index.cp.max_points_per_centroid = 48
        index.train(base)
        index.add(base)
        faiss.write_index(index, str(dataset.directory / f"{factory}.faiss"))


def measure_faiss(dataset: Dataset, cases: list[Case], duration_seconds: float) -> Iterator[Result]:
    """In `qps_runs` the selectors are built beforehand, and in `with_filter` each query builds its own."""
    faiss.omp_set_num_threads(1)
    indexes = {name: faiss.read_index(str(dataset.directory / f"{name}.faiss")) for name in FAISS_FACTORIES}
    flat = faiss.IndexFlatL2(dataset.base.shape[1])
    flat.add(np.array(dataset.base))
    attributes = {layout: AttributeIndex(columns) for layout, columns in dataset.columns.items()}
    for case in cases:
        yield measure_faiss_case(dataset, case, flat, indexes, attributes[case.layout], duration_seconds)


def measure_faiss_case(
    dataset: Dataset,
    case: Case,
    flat: Any,
    indexes: dict[str, Any],
    attributes: AttributeIndex,
    duration_seconds: float,
) -> Result:
    queries = dataset.queries[:, np.newaxis]
    prebuilt, evaluated = (SettingSearch(dataset, case, time.thread_time) for _ in range(2))

    def try_index(name: str, index: Any, kind: Any, ladder: list[dict[str, int]], selectors: list[Any]) -> None:
        create_selector = attributes.create_list_selector if index is flat else attributes.create_bitmap_selector

        def create_search(options: dict[str, int], is_prebuilt: bool) -> Search:
            parameters = [kind(sel=selector, **options) for selector in selectors]
            if "efSearch" in options:  # FAISS 1.7.4 sizes the candidate queue by the index's own value.
                index.hnsw.efSearch = options["efSearch"]

            def search(row: int) -> list[int]:
                if not is_prebuilt:
                    selector = create_selector(case.filters[row])
                    parameters[row].sel = selector
                ids: list[int] = index.search(queries[row], K, params=parameters[row])[1][0].tolist()
                return ids

            return search

        def list_settings(is_prebuilt: bool) -> list[tuple[str, Callable[[], Search]]]:
            return [(f"{name} {o or ''}".strip(), partial(create_search, o, is_prebuilt)) for o in ladder]

        # A setting that lacks recall with one selector lacks it with an equal one.
        first_index = prebuilt.try_ladder(list_settings(is_prebuilt=True))
        evaluated.try_ladder(list_settings(is_prebuilt=False)[first_index:])

    if max(case.match_counts) < len(dataset.base) / 10:
        lists = [attributes.create_list_selector(tile_filter, is_sorted=True) for tile_filter in case.filters]
        try_index("Flat with a list of ids", flat, faiss.SearchParameters, [{}], lists)
    bitmaps = [attributes.create_bitmap_selector(tile_filter) for tile_filter in case.filters]
    steps = sorted({math.ceil(PARAMETER_STEP**step) for step in range(26)})
    for name, index in indexes.items():
        if name.startswith("IVF"):
            try_index(
                name, index, faiss.SearchParametersIVF, [{"nprobe": n} for n in steps if n <= index.nlist], bitmaps
            )
        else:
            try_index(name, index, faiss.SearchParametersHNSW, [{"efSearch": n} for n in steps if n >= K], bitmaps)
    return prebuilt.measure_best(duration_seconds) | {"with_filter": evaluated.measure_best(duration_seconds)}


@contextmanager
def run_postgres(directory: Path, binary_directory: Path) -> Iterator[psycopg.Connection[Any]]:
    """Runs a server that has only a Unix socket. PostgreSQL needs a user other than root."""
    user = "nobody" if os.geteuid() == 0 else None
    directory = directory.resolve()

    def run_program(name: str, *arguments: object) -> None:
        command = [str(binary_directory.resolve() / name), f"--pgdata={directory}", *map(str, arguments)]
        subprocess.run(command, user=user, cwd=directory, check=True, stdout=subprocess.DEVNULL)

    if not directory.exists():
        directory.mkdir()
        if user:
            shutil.chown(directory, user)
        run_program("initdb", "--username=postgres", "--auth=trust")
    settings = " ".join(f"-c {setting}" for setting in (*POSTGRES_SETTINGS, f"unix_socket_directories={directory}"))
    run_program("pg_ctl", "start", f"--options={settings}", f"--log={directory}/server.log")
    try:
        with psycopg.connect(host=str(directory), user="postgres", autocommit=True) as connection:
            yield connection
    finally:
        run_program("pg_ctl", "stop", "--mode=fast")


def build_pgvector(dataset: Dataset, binary_directory: Path) -> None:
    columns = ", ".join(f"{n}_location point, {n}_captured_at timestamptz, {n}_drive_id bigint" for n in LAYOUTS)
    with run_postgres(dataset.directory / "postgres", binary_directory) as connection:
        connection.execute("CREATE EXTENSION vector")
        connection.execute(f"CREATE TABLE tiles (id bigint, embedding vector({dataset.base.shape[1]}), {columns})")
        with connection.cursor().copy("COPY tiles FROM STDIN") as copy:
            for row, tiles in enumerate(zip(*(dataset.tiles[layout].tolist() for layout in LAYOUTS), strict=True)):
                values = [v for lat, lon, t, drive in tiles for v in (f"({lon},{lat})", format_time(t), drive)]
                copy.write_row([row, format_vector(dataset.base[row]), *values])
        for layout in LAYOUTS:
            for method, name in (("gist", "location"), ("btree", "captured_at"), ("btree", "drive_id")):
                connection.execute(f"CREATE INDEX ON tiles USING {method} ({layout}_{name})")
        connection.execute("VACUUM ANALYZE tiles")
        connection.execute("CREATE INDEX ON tiles USING hnsw (embedding vector_l2_ops)")


def measure_pgvector(
    dataset: Dataset, cases: list[Case], duration_seconds: float, binary_directory: Path
) -> Iterator[Result]:
    """Tries the exact plan over the indexes of the fields, and the HNSW index with an iterative scan."""
    with run_postgres(dataset.directory / "postgres", binary_directory) as connection:
        connection.execute("CREATE EXTENSION IF NOT EXISTS pg_prewarm")
        connection.execute("SELECT pg_prewarm(oid) FROM pg_class WHERE relname LIKE 'tiles%'")
        connection.execute("SET hnsw.iterative_scan = relaxed_order; SET hnsw.max_scan_tuples = 200000")
        for case in cases:
            yield measure_pgvector_case(dataset, case, connection, duration_seconds)


def measure_pgvector_case(
    dataset: Dataset, case: Case, connection: psycopg.Connection[Any], duration_seconds: float
) -> Result:
    schedstat = Path(f"/proc/{connection.info.backend_pid}/schedstat")
    conditions = [create_sql_condition(tile_filter) for tile_filter in case.filters]
    vectors = [format_vector(query) for query in dataset.queries]

    def create_setting(ef_search: int | None, plan_mode: str = "auto") -> tuple[str, Callable[[], Search]]:
        def create_search() -> Search:
            # The sum hides the order from the HNSW index, and without sorting only that index can give it.
            order = "embedding <-> %s::vector" if ef_search else "(embedding <-> %s::vector) + 0"
            connection.execute(f"SET enable_sort = {not ef_search}; SET hnsw.ef_search = {ef_search or 1}")
            connection.execute(f"SET plan_cache_mode = {plan_mode}; DISCARD PLANS")
            statement = f"SELECT id FROM tiles WHERE {conditions[0][0]} ORDER BY {order} LIMIT {K}"
            return lambda row: [
                found[0] for found in connection.execute(statement, [*conditions[row][1], vectors[row]], prepare=True)
            ]

        return f"HNSW ef_search={ef_search}" if ef_search else f"exact, {plan_mode}", create_search

    search = SettingSearch(dataset, case, lambda: int(schedstat.read_text().split()[0]) / 1e9)
    ladders = [[create_setting(None, "force_custom_plan")], [create_setting(None)]]
    ladders += [[create_setting(ef_search) for ef_search in PGVECTOR_EF_SEARCH]]
    for ladder in ladders if np.mean(case.match_counts) < len(dataset.base) / 100 else reversed(ladders):
        search.try_ladder(ladder)
    return search.measure_best(duration_seconds)


def create_sql_condition(tile_filter: TileFilter) -> tuple[str, list[object]]:
    location = f"{tile_filter.layout}_location"
    terms: list[str] = []
    parameters: list[object] = []
    if bounds := tile_filter.get_bounds():
        terms.append(f"{location} <@ %s::box")
        parameters.append(f"({bounds[2]},{bounds[0]}),({bounds[3]},{bounds[1]})")
    if tile_filter.time_range_s:
        terms.append(f"{tile_filter.layout}_captured_at BETWEEN %s::timestamptz AND %s::timestamptz")
        parameters += map(format_time, tile_filter.time_range_s)
    if tile_filter.other_than_drive is not None:
        terms.append(f"{tile_filter.layout}_drive_id <> %s::bigint")
        parameters.append(tile_filter.other_than_drive)
    if tile_filter.center:
        lon, lat = f"{location}[0]", f"{location}[1]"
        haversine = f"sind(({lat} - %s) / 2) ^ 2 + cosd({lat}) * %s * sind(({lon} - %s) / 2) ^ 2"
        terms.append(f"{haversine} <= {math.sin(RADIUS_M / EARTH_RADIUS_M / 2) ** 2}::float8")
        parameters += [tile_filter.center[0], math.cos(math.radians(tile_filter.center[0])), tile_filter.center[1]]
    return " AND ".join(terms), parameters


def format_vector(vector: Any) -> str:
    return ("[" + ",".join(["%.9g"] * len(vector)) + "]") % tuple(vector.tolist())
