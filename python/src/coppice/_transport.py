"""HTTP requests with retries and failover between nodes."""

import json
import random
import ssl
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor, as_completed
from dataclasses import dataclass
from http.client import BadStatusLine
from typing import Any, TypeVar

import urllib3

from coppice._errors import TRANSIENT_CODES, CoppiceError, InvalidArgumentError, create_error

T = TypeVar("T")

JSON_MEDIA_TYPE = "application/json"

# A node answers within this time, even if its answer is an error.
NODE_TIMEOUT_S = 10.0
_RESPONSE_MARGIN_S = 2.0
_CONNECT_TIMEOUT_S = 2.0
_FIRST_BACKOFF_S = 0.02
_MAX_BACKOFF_S = 1.0
_NODE_PENALTY_S = 30.0
_BINARY_PROTOCOL_MAGIC = "CPPC"


@dataclass(frozen=True)
class Failure:
    """An attempt that did not succeed.

    Attributes:
        is_transient: Whether another attempt may succeed.
        is_unanswered: Whether the request may have reached a node whose answer did not arrive.
        fields: The `error` object of the response, if there is one.
    """

    error: CoppiceError
    is_transient: bool
    is_unanswered: bool
    fields: dict[str, Any]


class Transport:
    """The connections to a cluster. Thread-safe.

    Requests rotate over a few nodes, chosen at random so that clients spread over the cluster. A
    node that fails is avoided for a while, and the next one takes its share.
    """

    def __init__(
        self,
        seed_urls: Sequence[str],
        token: str | None,
        ca_certificate: str | None,
        timeout_s: float,
        concurrency: int,
    ) -> None:
        self.concurrency = concurrency
        self._timeout_s = timeout_s
        self._seed_urls = list(seed_urls)
        self._urls = list(seed_urls)
        self._headers = {} if token is None else {"Authorization": f"Bearer {token}"}
        self._pools = urllib3.PoolManager(
            num_pools=4 * concurrency, maxsize=concurrency, retries=False, ca_certs=ca_certificate
        )
        # A generator of its own leaves the application's seeded one alone.
        self._random = random.Random()
        self._lock = threading.Lock()
        self._failure_times: dict[str, float] = {}
        self._request_count = 0

    def close(self) -> None:
        self._pools.clear()

    def set_discovered_urls(self, urls: Sequence[str]) -> None:
        all_urls = list({*self._seed_urls, *urls})
        self._random.shuffle(all_urls)
        with self._lock:
            self._urls = all_urls

    def has_failure_since(self, start_time: float) -> bool:
        with self._lock:
            return any(failure_time > start_time for failure_time in self._failure_times.values())

    def generate_attempts(self) -> Iterator[float]:
        """Yields the timeout for each attempt, in seconds, and backs off between attempts."""
        deadline = time.monotonic() + self._timeout_s
        backoff_s = _FIRST_BACKOFF_S
        while True:
            yield min(NODE_TIMEOUT_S, max(deadline - time.monotonic(), 0.001))
            if time.monotonic() + 2 * backoff_s >= deadline:
                return
            time.sleep(self._random.uniform(backoff_s / 2, backoff_s))
            backoff_s = min(2 * backoff_s, _MAX_BACKOFF_S)

    def read_json(self, method: str, path: str, create_body: Callable[[float], bytes]) -> Any:
        """Repeats a request without side effects until it succeeds, and returns its JSON body."""
        for timeout_s in self.generate_attempts():
            reply = self.send(method, path, create_body(timeout_s), JSON_MEDIA_TYPE, timeout_s)
            if isinstance(reply, bytes):
                return json.loads(reply)
            failure = reply
            if not failure.is_transient:
                break
        raise failure.error

    def send(self, method: str, path: str, body: bytes, media_type: str, timeout_s: float) -> bytes | Failure:
        """Makes one attempt on one node, and returns the body of a successful response."""
        url = self._select_url()
        timeout = urllib3.Timeout(connect=_CONNECT_TIMEOUT_S, read=timeout_s + _RESPONSE_MARGIN_S)
        try:
            response = self._pools.request(
                method,
                url + path,
                body=body,
                headers={**self._headers, "Content-Type": media_type},
                timeout=timeout,
                redirect=False,
            )
        except urllib3.exceptions.HTTPError as cause:
            self._record_failure(url)
            if any(_is_binary_protocol_reply(argument) for argument in cause.args):
                message = f"url={url} is the port of the binary protocol; HTTP is on the next port by default"
                return Failure(InvalidArgumentError(message), is_transient=False, is_unanswered=False, fields={})
            # The subclass NewConnectionError covers refused connections and unknown hosts.
            is_unsent = isinstance(cause, urllib3.exceptions.ConnectTimeoutError)
            error = CoppiceError(f"no response from {url}: {cause}", "UNAVAILABLE")
            is_untrusted = any(isinstance(argument, ssl.SSLCertVerificationError) for argument in cause.args)
            return Failure(
                error,
                is_transient=not is_untrusted,
                is_unanswered=not (is_unsent or is_untrusted),
                fields={},
            )
        if response.status == 200:
            return response.data
        failure = _parse_failure(url, response)
        if failure.is_transient:
            self._record_failure(url)
        return failure

    def run_tasks(self, tasks: Sequence[Callable[[threading.Event], T]]) -> list[T]:
        """Runs tasks concurrently. Their argument is set when one raises, or on an interrupt."""
        stop = threading.Event()
        if len(tasks) == 1:
            return [tasks[0](stop)]
        executor = ThreadPoolExecutor(self.concurrency, thread_name_prefix="coppice")
        try:
            futures = [executor.submit(task, stop) for task in tasks]
            for future in as_completed(futures):
                future.result()
            return [future.result() for future in futures]
        finally:
            stop.set()
            executor.shutdown(cancel_futures=True)

    def _select_url(self) -> str:
        with self._lock:
            penalty_start = time.monotonic() - _NODE_PENALTY_S
            healthy_urls = []
            for url in self._urls:
                if self._failure_times.get(url, penalty_start) <= penalty_start:
                    healthy_urls.append(url)
                    if len(healthy_urls) == self.concurrency:
                        break
            if not healthy_urls:
                return min(self._urls, key=self._failure_times.__getitem__)
            self._request_count += 1
            return healthy_urls[self._request_count % len(healthy_urls)]

    def _record_failure(self, url: str) -> None:
        with self._lock:
            self._failure_times[url] = time.monotonic()


def _is_binary_protocol_reply(cause: object) -> bool:
    return isinstance(cause, BadStatusLine) and _BINARY_PROTOCOL_MAGIC in str(cause)


def _parse_failure(url: str, response: urllib3.BaseHTTPResponse) -> Failure:
    try:
        fields = json.loads(response.data)["error"]
        error = create_error(fields)
    except (ValueError, KeyError, TypeError):
        # A proxy has answered, so the node's own answer is unknown.
        error = CoppiceError(f"{url} returned status={response.status} without a Coppice error", "UNAVAILABLE")
        return Failure(error, is_transient=response.status >= 500, is_unanswered=True, fields={})
    is_transient = error.code in TRANSIENT_CODES or "Retry-After" in response.headers
    return Failure(error, is_transient, is_unanswered=False, fields=fields)
