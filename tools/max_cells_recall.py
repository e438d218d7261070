#!/usr/bin/env python3
"""Measures the recall and the work of searches with max_cells, on a new local cluster.

Prints one JSON line per limit. Needs the Python client. COPPICE_JAR selects the build.
"""

import argparse
import json
import tempfile
from pathlib import Path

import numpy as np

import coppice
from local_cluster import run_cluster, run_command

K = 20
LIMITS = (None, 1, 2, 4, 8, 16, 32)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("base", type=Path, help="a .npy matrix of points")
    parser.add_argument("queries", type=Path, help="a .npy matrix of queries")
    parser.add_argument("--query-count", type=int, default=2000)
    parser.add_argument("--max-cell-size", type=int, default=130_000)
    arguments = parser.parse_args()
    queries = np.load(arguments.queries)[: arguments.query_count]
    options = ("--dimension", queries.shape[1], "--max-cell-size", arguments.max_cell_size, "--no-balancer")

    with tempfile.TemporaryDirectory() as directory, run_cluster(Path(directory), 1, *options) as cluster:
        run_command("import", arguments.base, "--seeds", cluster.get_nodes()[0]["address"])
        client = coppice.Client(cluster.get_url(), timeout_s=600)
        exact_ids = client.search(queries, K).ids
        for limit in LIMITS:
            result = client.search(queries, K, allow_partial=limit is not None, max_cells=limit)
            found = (result.ids[:, :, np.newaxis] == exact_ids[:, np.newaxis, :]).any(axis=1)
            row = {
                "max_cells": limit,
                "recall": found.mean(),
                "exact_share": 1 - len(result.partial) / len(queries),
                "cells_per_query": result.stats.cells_visited / len(queries),
                "vectors_per_query": result.stats.vectors_scanned / len(queries),
            }
            print(json.dumps(row), flush=True)


if __name__ == "__main__":
    main()
