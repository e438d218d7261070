"""Connection pools whose timeout for sending measures progress, not the whole body."""

import http.client
import io
import queue
import socket
import time
from collections import deque
from collections.abc import Callable, Iterator
from contextvars import ContextVar
from dataclasses import dataclass
from typing import Any

import urllib3
from urllib3.connection import HTTPConnection, HTTPSConnection
from urllib3.poolmanager import PoolKey
from urllib3.util import wait_for_read, wait_for_write

from coppice._call_scope import get_scope

_CONNECT_TIMEOUT_S = 2.0
_CHUNK_BYTES = 64 << 10


@dataclass(frozen=True)
class LivenessCheck:
    """Tells a slow request from a paused node, which also keeps its connections open.

    Attributes:
        interval_s: How long a socket may make no progress before `is_alive` is called.
        is_alive: Returns within `interval_s`. If it returns False, the request times out at once.
    """

    interval_s: float
    is_alive: Callable[[], bool]


LIVENESS_CHECK: ContextVar[LivenessCheck | None] = ContextVar("LIVENESS_CHECK", default=None)
"""The check for the request that this thread is making."""


def _limit_socket_timeout(sock: socket.socket | None) -> None:
    """A socket's timeout restarts with each operation, so it must shrink as the call's deadline approaches."""
    scope = get_scope()
    if scope.has_deadline and sock is not None and (timeout_s := sock.gettimeout()) is not None:
        if scope.get_remaining_s() <= 0:
            raise TimeoutError("timed out")
        sock.settimeout(scope.limit_timeout(timeout_s))


class _DeadlineReader(io.RawIOBase):
    def __init__(self, sock: socket.socket, original_file: io.BufferedReader) -> None:
        self._socket = sock
        self._original_file = original_file

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int | None:
        _limit_socket_timeout(self._socket)
        return self._original_file.raw.readinto(buffer)

    def close(self) -> None:
        self._original_file.close()
        super().close()


class _DeadlineResponse(http.client.HTTPResponse):
    """Keeps the call's deadline while the headers and the body arrive."""

    def __init__(self, sock: socket.socket, *args: Any, **kwargs: Any) -> None:
        super().__init__(sock, *args, **kwargs)
        if get_scope().has_deadline:
            self.fp = io.BufferedReader(_DeadlineReader(sock, self.fp))


class _CheckedConnection(HTTPConnection):
    response_class = _DeadlineResponse

    def send(self, data: Any) -> None:
        self._wait_for_socket(wait_for_write)
        _limit_socket_timeout(self.sock)
        super().send(data)

    def getresponse(self) -> urllib3.HTTPResponse:  # type: ignore[override]
        self._wait_for_socket(wait_for_read)
        return super().getresponse()

    def _wait_for_socket(self, wait: Callable[[socket.socket, float], bool]) -> None:
        check = LIVENESS_CHECK.get()
        if check is None or self.sock is None or self.timeout is None:
            return
        deadline = time.monotonic() + get_scope().limit_timeout(self.timeout)
        while deadline - time.monotonic() > 2 * check.interval_s:
            if wait(self.sock, check.interval_s):
                return
            if not check.is_alive() and not wait(self.sock, 0):
                raise TimeoutError("the node does not answer /healthz")
        if not wait(self.sock, max(deadline - time.monotonic(), 0)):
            raise TimeoutError("timed out")


class _IdleConnections:
    """The part of `queue.LifoQueue` that a pool uses. An interrupt or a fork can leave that class locked."""

    def __init__(self, max_size: int) -> None:
        self._max_size = max_size
        self._connections: deque[HTTPConnection | None] = deque()

    def get(self, block: bool = False, timeout: float | None = None) -> HTTPConnection | None:
        try:
            return self._connections.pop()
        except IndexError:
            raise queue.Empty from None

    def put(self, connection: HTTPConnection | None, block: bool = False) -> None:
        if self.qsize() >= self._max_size:
            raise queue.Full
        self._connections.append(connection)

    def qsize(self) -> int:
        return len(self._connections)


class _ShortConnectTimeout(_CheckedConnection):
    """urllib3 uses one timeout for connecting and for sending; this class separates them."""

    def connect(self) -> None:
        send_timeout = self.timeout
        self.timeout = get_scope().limit_timeout(_CONNECT_TIMEOUT_S)
        try:
            super().connect()
        finally:
            self.timeout = send_timeout
        self.sock.settimeout(send_timeout and get_scope().limit_timeout(send_timeout))


class _SecureShortConnectTimeout(_ShortConnectTimeout, HTTPSConnection):
    pass


class _Pool(urllib3.HTTPConnectionPool):
    ConnectionCls = _ShortConnectTimeout
    QueueCls = _IdleConnections  # type: ignore[assignment]


class _SecurePool(urllib3.HTTPSConnectionPool):
    ConnectionCls = _SecureShortConnectTimeout
    QueueCls = _IdleConnections  # type: ignore[assignment]


class _PoolManager(urllib3.PoolManager):
    """Keeps the pools in a plain dict. An interrupt can leave the lock of the base class held."""

    def __init__(self, max_pool_count: int, **pool_options: Any) -> None:
        super().__init__(**pool_options)
        self._max_pool_count = max_pool_count
        self._pools_by_key: dict[PoolKey, urllib3.HTTPConnectionPool] = {}

    def connection_from_pool_key(
        self, pool_key: PoolKey, request_context: dict[str, Any]
    ) -> urllib3.HTTPConnectionPool:
        pool = self._pools_by_key.get(pool_key)
        if pool is None:
            address = (request_context["scheme"], request_context["host"], request_context["port"])
            pool = self._pools_by_key.setdefault(pool_key, self._new_pool(*address, request_context))
            # A pool closes its connections once its last request has released it.
            for oldest_key in list(self._pools_by_key.copy())[: -self._max_pool_count]:
                self._pools_by_key.pop(oldest_key, None)
        return pool

    def clear(self) -> None:
        self._pools_by_key.clear()


def create_pools(concurrency: int, ca_certificate: str | None) -> urllib3.PoolManager:
    pools = _PoolManager(4 * concurrency, maxsize=concurrency, retries=False, ca_certs=ca_certificate)
    pools.pool_classes_by_scheme = {"http": _Pool, "https": _SecurePool}
    return pools


def split_body(body: bytes) -> Iterator[bytes]:
    """Yields the chunks to send. A socket's timeout applies to each chunk as a whole."""
    for start in range(0, len(body), _CHUNK_BYTES):
        yield body[start : start + _CHUNK_BYTES]
