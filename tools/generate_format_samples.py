"""Writes formats/src/test/resources/format-samples.zip, the input of PythonFilesTest.

Run it from the project's root. It needs NumPy, pandas, PyArrow, fastparquet, hdf5plugin, and h5py
with HDF5 2.0 or later.
"""

import decimal
import gzip
import os
import tempfile
import zipfile
from pathlib import Path
from typing import Any

import h5py
import hdf5plugin
import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq

VECTORS = np.arange(200, 230, dtype=np.float32).reshape(10, 3)
IDS = np.arange(100, 110, dtype=np.uint64)
VERSION_1_10 = ("v110", "v110")


def write_hdf5(name: str, libver: Any = None, row_count: int = 10, **options: Any) -> None:
    """Creates the dataset `train`, and writes only its first `row_count` rows."""
    with h5py.File(name, "w", libver=libver) as file:
        dataset = file.create_dataset("train", VECTORS.shape, VECTORS.dtype, **options)
        if row_count:
            dataset[:row_count] = VECTORS[:row_count]


def flip_bit(name: str) -> None:
    content = bytearray(Path(name).read_bytes())
    content[content.index(VECTORS[0].tobytes())] ^= 1
    Path(name).write_bytes(content)


def write_hdf5_samples() -> None:
    write_hdf5("unlimited-columns.h5", VERSION_1_10, chunks=(4, 2), maxshape=(10, None))
    write_hdf5("unlimited-rows.h5", VERSION_1_10, chunks=(1, 2), maxshape=(None, 3), compression=4)
    write_hdf5("unlimited-both.h5", VERSION_1_10, chunks=(4, 2), maxshape=(None, None))
    write_hdf5("larger-maxshape.h5", VERSION_1_10, chunks=(4, 2), maxshape=(20, 8))
    write_hdf5("fletcher32.h5", chunks=(4, 2), fletcher32=True, shuffle=True, compression=4)
    write_hdf5("wrong-fletcher32.h5", chunks=(4, 3), fletcher32=True)
    flip_bit("wrong-fletcher32.h5")
    write_hdf5("unwritten.h5", row_count=0)
    write_hdf5("unwritten-fill-value.h5", row_count=4, chunks=(4, 3), fillvalue=7)
    write_hdf5("unwritten-unlimited.h5", VERSION_1_10, 4, chunks=(4, 3), maxshape=(None, 3))
    write_hdf5("layout-5.h5", "latest", compression=4)
    write_hdf5("skipped-filter.h5", row_count=5, chunks=(5, 3), shuffle=True)
    with h5py.File("skipped-filter.h5", "a") as file:
        file["train"].id.write_direct_chunk((5, 0), VECTORS[5:].tobytes(), filter_mask=1)
    with h5py.File("big-endian-user-block.h5", "w", userblock_size=512) as file:
        file.create_dataset("embeddings", data=VECTORS.astype(">f8"), chunks=(4, 2))
    for name in ("ids", "labels"):
        with h5py.File(f"{name}.h5", "w") as file:
            file["train"] = VECTORS.astype(np.uint8)
            file.create_dataset(name, data=IDS, chunks=(3,) if name == "ids" else None)


def write_bitshuffle_samples() -> None:
    """Each chunk has a shorter last block, and elements beyond a multiple of 8."""
    for name, codec, block_size in (
        ("bitshuffle-blocks.h5", "lz4", 16),
        ("bitshuffle-short.h5", "lz4", 0),
        ("bitshuffle-plain.h5", "none", 16),
        ("bitshuffle-zstd.h5", "zstd", 16),
    ):
        options = hdf5plugin.Bitshuffle(nelems=block_size, cname=codec)
        with h5py.File(name, "w") as file:
            file.create_dataset("train", data=VECTORS, chunks=(9, 3), **options)
            file.create_dataset("ids", data=IDS, chunks=(7,), **options)


def write_unusual_hdf5_samples() -> None:
    with h5py.File("soft-link.h5", "w") as file:
        file["model/vectors"] = VECTORS
        file["model/ids"] = IDS + 100
        file["other/vectors"] = VECTORS
        file["train"] = h5py.SoftLink("/model/vectors")
        file["ids"] = IDS
    with h5py.File("linked-labels.h5", "w") as file:
        file["train"] = VECTORS
        file["model/labels"] = IDS
        file["labels"] = h5py.SoftLink("/model/labels")
    with h5py.File("link-cycle.h5", "w") as file:
        file["train"] = VECTORS
        file["link"] = h5py.SoftLink("/link")
    with h5py.File("group-names.h5", "w") as file:
        for group in ("x:y", "~a"):
            file[f"{group}/vectors"] = VECTORS
            file[f"{group}/ids"] = IDS
    with h5py.File("long-double-distance.h5", "w") as file:
        file["train"] = VECTORS
        file.attrs["distance"] = np.longdouble(1)
    for name, user_block_size in (("truncated.h5", 0), ("truncated-user-block.h5", 512)):
        with h5py.File(name, "w", userblock_size=user_block_size) as file:
            file["train"] = VECTORS
            file["ids"] = IDS
        os.truncate(name, os.path.getsize(name) - 8)


def write_hdf5_storage_samples() -> None:
    with h5py.File("compact.h5", "w") as file:
        for name, values in (("train", VECTORS.astype(">f4")), ("ids", IDS)):
            properties = h5py.h5p.create(h5py.h5p.DATASET_CREATE)
            properties.set_layout(h5py.h5d.COMPACT)
            file.create_dataset(name, data=values, dcpl=properties)
    for name, values in (("train", VECTORS), ("ids", IDS), ("labels", IDS)):
        with h5py.File(f"committed-{name}.h5", "w") as file:
            file["types/element"] = values.dtype
            file.create_dataset(name, data=values, dtype=file["types/element"])
            if name != "train":
                file["train"] = VECTORS
    write_hdf5("external.h5", external="external.raw")
    with h5py.File("virtual.h5", "w") as file:
        layout = h5py.VirtualLayout(VECTORS.shape, VECTORS.dtype)
        layout[:] = h5py.VirtualSource(file.create_dataset("sources/train", data=VECTORS))
        file.create_virtual_dataset("train", layout)
    write_hdf5("sparse-index.h5", VERSION_1_10, chunks=(1, 3), maxshape=(5000, 3))


def write_hdf5_id_samples() -> None:
    captions = [f"tile {value}" for value in IDS]
    layouts: dict[str, dict[str, Any]] = {
        "subgroup-ids.h5": {"meta/tiles/numbers": IDS},
        "float-ids.h5": {"meta/ids": IDS.astype(float)},
        "compound-ids.h5": {"meta": np.rec.fromarrays([IDS, IDS], names="tile,zoom")},
        "compound-string-ids.h5": {"meta": np.rec.fromarrays([IDS.astype("S")], names="key")},
        "string-ids.h5": {"keys": IDS.astype("S")},
        "variable-string-ids.h5": {"keys": [str(value) for value in IDS]},
        "row-vector-ids.h5": {"keys": IDS.reshape(1, -1)},
        "opaque-dataset.h5": {"meta/thumbnail": np.void(b"abc")},
        "unrelated-metadata.h5": {
            "captions": captions,
            "meta/names": np.array(captions, "S"),
            "meta/places": np.rec.fromarrays([np.array(captions, "S"), IDS / 3], names="name,area"),
            "meta/norms": np.linalg.norm(VECTORS, axis=1),
            "queries/ids": IDS[:4],
            "neighbors": np.zeros((10, 5), np.int32),
            "meta/broken": h5py.SoftLink("/missing"),
            "meta/root": h5py.SoftLink("/"),
        },
    }
    for name, datasets in layouts.items():
        with h5py.File(name, "w") as file:
            file.update({"train": VECTORS, **datasets})
    with h5py.File("unrelated-metadata.h5", "a") as file:
        file["meta/cycle"] = file["meta"]
        file.attrs.update(dimension=3, model_id=7, captions=captions)
    write_hdf5("unreadable-group.h5")
    with h5py.File("unreadable-group.h5", "a") as file:
        layout = h5py.VirtualLayout(VECTORS.shape, VECTORS.dtype)
        layout[:] = h5py.VirtualSource(file["train"])
        file.create_virtual_dataset("meta/view", layout)
    write_hdf5("attribute-ids.h5")
    with h5py.File("attribute-ids.h5", "a") as file:
        file["train"].attrs["ids"] = IDS


def write_paged_index_sample() -> None:
    """Its chunk index ends with paged data blocks."""
    values = (np.arange(3 * 45_500) % 251).astype(np.uint8).reshape(-1, 3)
    with h5py.File("paged-index.h5", "w", libver=VERSION_1_10) as file:
        file.create_dataset("train", data=values, chunks=(1, 1), maxshape=(None, 3))


def write_npz_samples() -> None:
    np.savez("single.npz", VECTORS)
    np.savez("corrupt.npz", VECTORS)
    flip_bit("corrupt.npz")
    np.savez_compressed("ids.npz", vectors=VECTORS, ids=IDS)
    np.savez("labels.npz", x=VECTORS, labels=IDS)


def write_parquet_samples() -> None:
    rows = VECTORS.tolist()
    for codec, element_type in (
        ("snappy", pa.list_(pa.float32(), 3)),
        ("zstd", pa.large_list(pa.float64())),
        ("gzip", pa.list_(pa.int16())),
        ("lz4", pa.list_(pa.uint8())),
        ("brotli", pa.list_(pa.float32())),
    ):
        table = pa.table({"text": ["a"] * 10, "id": IDS, "v": pa.array(rows).cast(element_type)})
        pq.write_table(table, f"{codec}.parquet", compression=codec, row_group_size=4)
    pd.DataFrame(VECTORS, columns=list("xyz"), index=IDS).to_parquet("components.parquet")
    pd.DataFrame({"vector": rows}, index=range(100, 110)).to_parquet("range-index.parquet")
    pd.DataFrame({"id": IDS, "vector": rows}, pd.RangeIndex(5, 15, name="tile")).to_parquet("named-range-index.parquet")
    for name, columns in {
        "unordered": {"v10": VECTORS[:, 2], "id": IDS, "v1": VECTORS[:, 0], "v2": VECTORS[:, 1]},
        "float-column": {"tile": IDS.astype(float), "vector": rows},
        "large-integer": {"vector": [[1, 2, 2**24 + 1]]},
        "labels": {"labels": IDS, "vector": rows},
        "unsigned": {"id": np.arange(10, dtype=np.uint32) + 4_000_000_000, "vector": rows},
        "null": {"vector": [[1.0, 2.0, 3.0], [1.0, None, 3.0]]},
        "negative-id": {"id": [-1], "vector": rows[:1]},
    }.items():
        pq.write_table(pa.table(columns), f"{name}.parquet")


def write_unusual_parquet_samples() -> None:
    rows = VECTORS.tolist()
    table = pa.table({"id": IDS, "vector": rows})
    with pq.ParquetWriter("empty-batches.parquet", table.schema) as writer:
        for start, end in ((0, 0), (0, 2), (2, 4), (4, 4), (4, 4), (4, 10), (10, 10)):
            writer.write_table(table[start:end])
    pq.write_table(table, "page-index.parquet", write_page_index=True)
    nested = table.add_column(0, "camera", [[{"id": 5, "vector": 6}] * 10])
    pq.write_table(nested, "nested-id.parquet")
    structs = [{"id": value} for value in range(100, 110)]
    pq.write_table(pa.table({"meta": structs, "vector": list(VECTORS)}), "struct-id.parquet")
    structs = [{"tile": value} for value in range(100, 110)]
    pq.write_table(pa.table({"meta": structs, "vector": list(VECTORS)}), "struct-integer.parquet")
    components = pa.Table.from_arrays(list(VECTORS.T.copy()), ["a", "b", "a"])
    pq.write_table(components, "repeated-name.parquet")
    decimals = pa.array([decimal.Decimal(int(value)) for value in IDS], pa.decimal128(20, 0))
    pq.write_table(pa.table({"tile": decimals, "vector": rows}), "decimal.parquet")
    index = pd.Index(IDS.astype(float), name="tile")
    pd.DataFrame({"vector": rows}, index=index).to_parquet("float-index.parquet")
    Path("concatenated.parquet").write_bytes(2 * Path("snappy.parquet").read_bytes())
    Path("whole.parquet.gz").write_bytes(gzip.compress(Path("snappy.parquet").read_bytes()))
    Path("pages.parquet.gz").write_bytes(Path("gzip.parquet").read_bytes())
    # Its last page starts less than 1,024 bytes before the end of the file.
    vectors = np.random.default_rng(1).random((70, 3), np.float32)
    pq.write_table(pa.table({"id": np.arange(70), "vector": list(vectors)}), "small.parquet")
    # Its pages end with 8 bytes of padding.
    frame = pd.DataFrame(VECTORS, columns=["x0", "x1", "x2"]).assign(id=IDS)
    frame.to_parquet("fastparquet.parquet", engine="fastparquet", index=False)
    frame.to_parquet("inferred-nulls.parquet", engine="fastparquet", index=False, has_nulls="infer")


def write_oversized_page_sample() -> None:
    """Adds 4,096 to the compressed_page_size of the last page."""
    vectors = np.random.default_rng(0).random((300, 3), np.float32).round(2)
    path = Path("oversized-page.parquet")
    pq.write_table(pa.table({"id": np.arange(300), "vector": list(vectors)}), path)
    offset = pq.read_metadata(path).row_group(0).column(1).data_page_offset
    content = bytearray(path.read_bytes())
    # Thrift: the page type, then the uncompressed and the compressed size as varints of two bytes.
    assert content[offset] == content[offset + 2] == content[offset + 5] == 0x15
    content[offset + 7] |= 0x40
    path.write_bytes(content)


def main() -> None:
    archive_path = Path("formats/src/test/resources/format-samples.zip").resolve()
    with tempfile.TemporaryDirectory() as directory:
        os.chdir(directory)
        write_hdf5_samples()
        write_bitshuffle_samples()
        write_unusual_hdf5_samples()
        write_hdf5_storage_samples()
        write_hdf5_id_samples()
        write_paged_index_sample()
        write_npz_samples()
        write_parquet_samples()
        write_unusual_parquet_samples()
        write_oversized_page_sample()
        with zipfile.ZipFile(archive_path, "w", zipfile.ZIP_DEFLATED) as archive:
            for name in sorted(os.listdir()):
                archive.write(name)


if __name__ == "__main__":
    main()
