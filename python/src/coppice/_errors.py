"""The exceptions that the client raises."""

from collections.abc import Mapping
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
    """A write is not acknowledged for every id. Ids in neither array are acknowledged.

    Attributes:
        refused_ids: The ids that were certainly not written.
        unknown_ids: The ids that may have been written, or may still be.
    """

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
        self.refused_ids = refused_ids
        self.unknown_ids = unknown_ids


def create_error(fields: Mapping[str, Any]) -> CoppiceError:
    """Converts the `error` object of a response."""
    error_types: dict[str, type[CoppiceError]] = {
        "CONFLICT": ConflictError,
        "INVALID_ARGUMENT": InvalidArgumentError,
        "NOT_FOUND": NotFoundError,
    }
    code: str = fields["code"]
    return error_types.get(code, CoppiceError)(fields["message"], code)
