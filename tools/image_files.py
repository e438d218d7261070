"""Selects the images from which the `photos` and `tiles` data sets are computed."""

import re
from itertools import groupby
from pathlib import Path

MIN_FILE_BYTES = 200_000
VARIANT_SUFFIX = re.compile(r"_?\d+x\d+|_dark")


def get_image_key(path: Path) -> str:
    """Returns a key that all resolutions and color variants of one image share."""
    return VARIANT_SUFFIX.sub("", str(path))


def get_file_size(path: Path) -> int:
    return path.stat().st_size


def list_images(image_directory: Path) -> list[Path]:
    """Returns the largest variant of each JPEG image, without thumbnails and screenshots."""
    paths = [
        path
        for path in image_directory.rglob("*.jpg")
        if not path.is_symlink() and "screenshot" not in path.name and get_file_size(path) >= MIN_FILE_BYTES
    ]
    paths.sort(key=lambda path: (get_image_key(path), path))
    return [max(variants, key=get_file_size) for _, variants in groupby(paths, get_image_key)]
