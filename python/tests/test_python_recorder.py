"""The histories of tools/python_recorder.py let `coppice chaos check` tell a stale search from a current one."""

import math
import subprocess
from pathlib import Path

import numpy as np
import pytest

from local_cluster import LAUNCHER
from python_recorder import HEADER, TRAILER, Event, compute_squared_distance, restore_squared_distances, write_events

OLD_VECTOR = [1.0, 2.0]
NEW_VECTOR = [1.0, 1.0]


def create_upsert(vector: list[float], start_nanos: int) -> Event:
    event = {"type": "write", "start_nanos": start_nanos, "end_nanos": start_nanos + 1, "client": 0, "ids": [7]}
    return event | {"vectors": vector, "refused_ids": [], "unknown_ids": [], "error": ""}


@pytest.mark.parametrize(("found_vector", "expected_code"), [(NEW_VECTOR, 0), (OLD_VECTOR, 1), ([5.0, 5.0], 1)])
def test_checker_accepts_only_the_current_vector(tmp_path: Path, found_vector: list[float], expected_code: int) -> None:
    squared_distance = compute_squared_distance(np.zeros(2, np.float32), np.array(found_vector, np.float32))
    distance = math.sqrt(squared_distance)
    assert distance**2 != squared_distance
    search: Event = {"type": "search", "start_nanos": 30, "end_nanos": 31, "vector": [0, 0], "k": 1, "ids": [7]}
    search |= {"distances": [distance], "allow_partial": False, "partial": False, "exact_within_distance": 0}
    history = tmp_path / "history.jsonl"
    write_events(history, [HEADER, create_upsert(OLD_VECTOR, 10), create_upsert(NEW_VECTOR, 20), search, TRAILER])

    restore_squared_distances([history], [history])

    assert subprocess.run([LAUNCHER, "chaos", "check", history], check=False).returncode == expected_code
