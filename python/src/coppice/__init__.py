"""The Python client of Coppice, an exact nearest-neighbor service. Start with `Client`."""

from coppice._async_client import AsyncClient
from coppice._client import Client
from coppice._collections import CollectionInfo
from coppice._errors import ConflictError, CoppiceError, InvalidArgumentError, NotFoundError, WriteError
from coppice._filters import Field, Filter
from coppice._lookups import Points
from coppice._results import PartialInfo, SearchResult, SearchStats

__all__ = [
    "AsyncClient",
    "Client",
    "CollectionInfo",
    "ConflictError",
    "CoppiceError",
    "Field",
    "Filter",
    "InvalidArgumentError",
    "NotFoundError",
    "PartialInfo",
    "Points",
    "SearchResult",
    "SearchStats",
    "WriteError",
]
