"""The requests that address, create and change collections."""

import json
import re
from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any
from urllib.parse import quote, urlsplit

from coppice._errors import STALE_TOKEN_CODE, InvalidArgumentError, NotFoundError
from coppice._transport import JSON_MEDIA_TYPE, Failure, Response, Transport

DEFAULT_NAME = "default"
_NAME_PATTERN = re.compile("[A-Za-z0-9][A-Za-z0-9_.-]{0,127}")
_DATA_PATH_PREFIXES = ("/v1/points", "/v1/search")
_REDIRECT_CODE = "WRITE_TOKEN_REQUIRED"
# A node waits this long for a change, which continues afterwards.
_NODE_CHANGE_TIMEOUT_S = 30.0


@dataclass(frozen=True)
class CollectionInfo:
    """The settings of a collection.

    Attributes:
        metric: "euclidean" or "cosine".
        fields: The type of each payload key that filters may name.
        shard_count: The number of ID shards.
        aliases: The aliases that stand for the collection.
        partition_key: The field by which the points are placed, if any.
    """

    name: str
    dimension: int
    metric: str
    fields: dict[str, str]
    shard_count: int
    aliases: list[str]
    partition_key: str | None = None


class CollectionTransport(Transport):
    """Sends the requests for points to one collection. It shares all other state with `transport`."""

    __slots__ = ("_collection_path",)

    def __init__(self, transport: Transport, name: str) -> None:
        self.__dict__ = transport.__dict__
        self._collection_path = format_collection_path(name)

    def send_to_node(
        self,
        url: str,
        method: str,
        path: str,
        body: bytes,
        media_type: str,
        timeout_s: float,
        write_token: str = "",
        collection_id: str = "",
    ) -> Response | Failure:
        if path.startswith(_DATA_PATH_PREFIXES):
            path = self._collection_path + path.removeprefix("/v1")
        return super().send_to_node(url, method, path, body, media_type, timeout_s, write_token, collection_id)


def check_name(name: str) -> str:
    if not isinstance(name, str) or not _NAME_PATTERN.fullmatch(name):
        raise InvalidArgumentError(
            f"name={name!r} must be 1 to 128 ASCII letters, digits, '_', '-' or '.', and start with a letter or digit"
        )
    return name


def format_collection_path(name: str) -> str:
    return f"/v1/collections/{check_name(name)}"


def format_alias_path(alias: str) -> str:
    return f"/v1/aliases/{check_name(alias)}"


def format_field_path(name: str, key: str) -> str:
    if not isinstance(key, str) or not key:
        raise InvalidArgumentError(f"key={key!r} is not a non-empty string")
    return f"{format_collection_path(name)}/fields/{quote(key, safe='')}"


def convert_info(fields: Mapping[str, Any]) -> CollectionInfo:
    return CollectionInfo(**{name: fields[name] for name in CollectionInfo.__dataclass_fields__})


def send_change(transport: Transport, method: str, path: str, fields: Mapping[str, Any] | None = None) -> None:
    """Repeats a change until it has finished. A repetition waits for the earlier attempt's change.

    The token of a redirect shows that this call still waits. Later attempts keep it, so they recognize its effect.
    """
    body = b"" if fields is None else json.dumps(fields).encode()
    may_have_effect = False
    query = ""
    for _ in transport.generate_attempts():
        reply = transport.send(method, path + query, body, JSON_MEDIA_TYPE, _NODE_CHANGE_TIMEOUT_S)
        # A node sends at most four redirects in a row, and then reports a stale token.
        while isinstance(reply, Failure) and reply.error.code == _REDIRECT_CODE and "?" in reply.location:
            query = "?" + urlsplit(reply.location).query
            reply = transport.send(method, path + query, body, JSON_MEDIA_TYPE, _NODE_CHANGE_TIMEOUT_S)
        if isinstance(reply, Response):
            return
        failure = reply
        if method == "DELETE" and may_have_effect and isinstance(failure.error, NotFoundError):
            return
        if not failure.is_transient:
            break
        if failure.error.code == STALE_TOKEN_CODE:
            query = ""
        may_have_effect |= failure.is_unanswered or failure.error.code == "OUTCOME_UNKNOWN"
    raise failure.error
