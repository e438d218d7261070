#!/usr/bin/env python3
"""Extracts the `photos` data set: 64-dimensional KAZE descriptors of JPEG photographs.

Writes base.npy, ordered by image, and queries.npy, which holds descriptors that are excluded from
the base. Requires OpenCV and NumPy. docs/benchmarks.md lists the input images.
"""

import argparse
import os
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import cv2
import numpy as np
from numpy.typing import NDArray

from image_files import MIN_FILE_BYTES, list_images

DIMENSION = 64
MAX_SIDE_PIXELS = 2560
MAX_DESCRIPTORS_PER_IMAGE = 40_000
RESPONSE_THRESHOLD = 5e-5


def extract_descriptors(path: Path) -> NDArray[np.float32]:
    """Returns the distinct finite descriptors of the strongest keypoints in the image at path."""
    cv2.setNumThreads(1)
    image = cv2.imread(str(path), cv2.IMREAD_GRAYSCALE)
    if image is None:
        raise ValueError(f"path={path} is not a readable image")
    if max(image.shape) > MAX_SIDE_PIXELS:
        factor = MAX_SIDE_PIXELS / max(image.shape)
        image = cv2.resize(image, None, fx=factor, fy=factor, interpolation=cv2.INTER_AREA)
    keypoints, descriptors = cv2.KAZE_create(threshold=RESPONSE_THRESHOLD).detectAndCompute(image, None)
    if not keypoints:
        return np.empty((0, DIMENSION), np.float32)
    responses = np.array([keypoint.response for keypoint in keypoints])
    selected = descriptors[np.argsort(-responses)[:MAX_DESCRIPTORS_PER_IMAGE]]
    distinct: NDArray[np.float32] = np.unique(selected[np.isfinite(selected).all(axis=1)], axis=0)
    return distinct


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("image_directory", type=Path)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--query-count", type=int, default=20_000)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--process-count", type=int, default=len(os.sched_getaffinity(0)))
    arguments = parser.parse_args()

    paths = list_images(arguments.image_directory)
    if not paths:
        parser.error(f"image_directory={arguments.image_directory} has no JPEG file of {MIN_FILE_BYTES} bytes or more")
    random = np.random.default_rng(arguments.seed)
    with ProcessPoolExecutor(arguments.process_count) as executor:
        vectors = np.concatenate([random.permutation(rows) for rows in executor.map(extract_descriptors, paths)])
    if arguments.query_count >= len(vectors):
        parser.error(f"query_count={arguments.query_count} is not less than descriptor_count={len(vectors)}")

    query_rows = random.choice(len(vectors), arguments.query_count, replace=False)
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    np.save(arguments.output_directory / "base.npy", np.delete(vectors, query_rows, axis=0))
    np.save(arguments.output_directory / "queries.npy", vectors[query_rows])
    print(f"image_count={len(paths)} base_count={len(vectors) - len(query_rows)} query_count={len(query_rows)}")


if __name__ == "__main__":
    main()
