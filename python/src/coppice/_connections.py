"""Connection pools whose timeout for sending measures progress, not the whole body."""

from collections.abc import Iterator

import urllib3
from urllib3.connection import HTTPConnection, HTTPSConnection

_CONNECT_TIMEOUT_S = 2.0
_CHUNK_BYTES = 64 << 10


class _ShortConnectTimeout(HTTPConnection):
    """urllib3 uses one timeout for connecting and for sending; this class separates them."""

    def connect(self) -> None:
        send_timeout = self.timeout
        self.timeout = _CONNECT_TIMEOUT_S
        try:
            super().connect()
        finally:
            self.timeout = send_timeout
        self.sock.settimeout(send_timeout)


class _SecureShortConnectTimeout(_ShortConnectTimeout, HTTPSConnection):
    pass


class _Pool(urllib3.HTTPConnectionPool):
    ConnectionCls = _ShortConnectTimeout


class _SecurePool(urllib3.HTTPSConnectionPool):
    ConnectionCls = _SecureShortConnectTimeout


def create_pools(concurrency: int, ca_certificate: str | None) -> urllib3.PoolManager:
    pools = urllib3.PoolManager(num_pools=4 * concurrency, maxsize=concurrency, retries=False, ca_certs=ca_certificate)
    pools.pool_classes_by_scheme = {"http": _Pool, "https": _SecurePool}
    return pools


def split_body(body: bytes) -> Iterator[bytes]:
    """Yields the chunks to send. A socket's timeout applies to each chunk as a whole."""
    for start in range(0, len(body), _CHUNK_BYTES):
        yield body[start : start + _CHUNK_BYTES]
