"""Parquet lists without a LIST annotation, as writers of Protocol Buffers make them. PyArrow only reads those."""

import struct
from pathlib import Path
from typing import Any

import pyarrow.parquet as pq
from test_import_formats import run_cli
from test_parquet_values import points as points

from coppice import Client
from local_cluster import LocalCluster

INT32, FLOAT = 1, 4
REQUIRED, OPTIONAL, REPEATED = 0, 1, 2
# The Thrift fields of a SchemaElement are 1: type, 3: repetition, 4: name and 5: child count.
SCHEMA = [
    {4: "point", 5: 5},
    {1: INT32, 3: REQUIRED, 4: "id"},
    {1: FLOAT, 3: REPEATED, 4: "vector"},
    {1: INT32, 3: REPEATED, 4: "tags"},
    {3: REPEATED, 4: "items", 5: 2},
    {1: INT32, 3: REQUIRED, 4: "count"},
    {1: INT32, 3: REPEATED, 4: "sizes"},
    {3: OPTIONAL, 4: "meta", 5: 1},
    {1: INT32, 3: REPEATED, 4: "codes"},
]
# The path, type, repetition levels, definition levels and values of each leaf, for three rows.
LEAVES: list[tuple[str, int, list[int], list[int], list[float]]] = [
    ("id", INT32, [], [], [1, 2, 3]),
    ("vector", FLOAT, [0, 1] * 3, [1] * 6, [0.5, 1.5, 2.5, 3.5, 4.5, 5.5]),
    ("tags", INT32, [0, 1, 0, 0], [1, 1, 0, 1], [7, 8, 9]),
    ("items.count", INT32, [0, 1, 0, 0], [1, 1, 0, 1], [10, 11, 12]),
    ("items.sizes", INT32, [0, 2, 1, 0, 0], [2, 2, 1, 0, 2], [20, 21, 22]),
    ("meta.codes", INT32, [0, 0, 0, 1], [0, 1, 2, 2], [30, 31]),
]


class Int64(int):
    """An integer that Thrift encodes as i64 instead of i32."""


def encode_varint(number: int) -> bytes:
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + encode_varint(number >> 7)


def encode_thrift(value: Any) -> tuple[int, bytes]:
    """Returns the type code and the bytes of `value` in the compact protocol. A struct is a dict by field id."""
    if isinstance(value, int):
        return 6 if isinstance(value, Int64) else 5, encode_varint(2 * value)
    if isinstance(value, str):
        return 8, encode_varint(len(value)) + value.encode()
    if isinstance(value, list):
        type_codes, elements = zip(*map(encode_thrift, value), strict=True)
        return 9, bytes([len(value) << 4 | type_codes[0]]) + b"".join(elements)
    content = b""
    for previous_id, field_id in zip([0, *value], value, strict=False):
        type_code, field_bytes = encode_thrift(value[field_id])
        content += bytes([(field_id - previous_id) << 4 | type_code]) + field_bytes
    return 12, content + b"\0"


def encode_levels(levels: list[int]) -> bytes:
    runs = b"".join(bytes([2, level]) for level in levels)
    return struct.pack("<I", len(runs)) + runs if levels else b""


def encode_file() -> bytes:
    content, chunks = b"PAR1", []
    for path, leaf_type, repetitions, definitions, values in LEAVES:
        count = len(definitions or values)
        body = encode_levels(repetitions) + encode_levels(definitions)
        body += struct.pack(f"<{len(values)}{'f' if leaf_type == FLOAT else 'i'}", *values)
        page = encode_thrift({1: 0, 2: len(body), 3: len(body), 5: {1: count, 2: 0, 3: 3, 4: 3}})[1] + body
        offset, size = Int64(len(content)), Int64(len(page))
        metadata = {1: leaf_type, 2: [0, 3], 3: path.split("."), 4: 0, 5: Int64(count), 6: size, 7: size, 9: offset}
        chunks.append({2: offset, 3: metadata})
        content += page
    footer = encode_thrift({1: 1, 2: SCHEMA, 3: Int64(3), 4: [{1: chunks, 2: Int64(len(content)), 3: Int64(3)}]})[1]
    return content + footer + struct.pack("<I", len(footer)) + b"PAR1"


def test_repeated_fields_are_lists(cluster: LocalCluster, points: Client, tmp_path: Path) -> None:
    path = tmp_path / "points.parquet"
    path.write_bytes(encode_file())
    table = pq.read_table(path)

    result = run_cli(cluster, "import", path, "--payload-columns", "tags,items,meta")

    assert result.returncode == 0, result.stderr
    stored = points.get_points(table["id"].to_pylist())
    assert stored.vectors is not None
    assert stored.vectors.tolist() == table["vector"].to_pylist()
    assert stored.payloads == table.select(["tags", "items", "meta"]).to_pylist()
