"""The exceptions that the client raises."""

from collections.abc import Mapping
from functools import cached_property
from typing import Any

import numpy as np
from numpy.typing import NDArray

STALE_TOKEN_CODE = "STALE_WRITE_TOKEN"
TRANSIENT_CODES = frozenset(
    {"OVERLOADED", "UNAVAILABLE", "DEADLINE_EXCEEDED", "OUTCOME_UNKNOWN", "REQUEST_TIMEOUT", STALE_TOKEN_CODE}
)


class CoppiceError(Exception):
    """A request failed. `code` is an error code of the HTTP API, such as `UNAVAILABLE`."""

    def __init__(self, message: str, code: str) -> None:
        super().__init__(message, code)
        self.message = message
        self.code = code

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"


class InvalidArgumentError(CoppiceError, ValueError):
    """An argument is invalid. Nothing was stored."""

    def __init__(self, message: str, code: str = "INVALID_ARGUMENT") -> None:
        super().__init__(message, code)


class NotFoundError(CoppiceError, LookupError):
    """No point has the id, or no collection or alias has the name."""


class ConflictError(CoppiceError):
    """A collection, alias or field exists with other settings, or is in use. Nothing was changed."""


class WriteError(CoppiceError):
    """A write is not acknowledged for every id. Ids in neither array are acknowledged."""

    def __init__(
        self,
        message: str,
        code: str,
        refused_ids: NDArray[np.uint64],
        unknown_ids: NDArray[np.uint64],
    ) -> None:
        super().__init__(message, code)
        # Unpickling calls the constructor with `args`.
        self.args = (message, code, refused_ids, unknown_ids)
        self._refused_ids = refused_ids
        self._unknown_ids = unknown_ids

    # Sorting millions of ids would delay the error past the call's deadline, so it waits for their first use.
    @cached_property
    def refused_ids(self) -> NDArray[np.uint64]:
        """The ids that were certainly not written, ascending."""
        return np.unique(self._refused_ids)

    @cached_property
    def unknown_ids(self) -> NDArray[np.uint64]:
        """The ids that may have been written, or may still be, ascending."""
        return np.unique(self._unknown_ids)


def create_error(fields: Mapping[str, Any]) -> CoppiceError:
    """Converts the `error` object of a response."""
    error_types: dict[str, type[CoppiceError]] = {
        "CONFLICT": ConflictError,
        "INVALID_ARGUMENT": InvalidArgumentError,
        "NOT_FOUND": NotFoundError,
    }
    code: str = fields["code"]
    return error_types.get(code, CoppiceError)(fields["message"], code)
