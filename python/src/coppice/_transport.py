"""HTTP requests with retries and failover between nodes."""

import contextvars
import json
import math
import random
import ssl
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, replace
from functools import partial
from http.client import BadStatusLine
from typing import Any

import urllib3

from coppice._binary import ACCEPTED_MEDIA_TYPES
from coppice._call_scope import get_scope
from coppice._connections import LIVENESS_CHECK, LivenessCheck, create_pools, split_body
from coppice._errors import STALE_TOKEN_CODE, TRANSIENT_CODES, CoppiceError, InvalidArgumentError, create_error
from coppice._tasks import StopFlag, run_tasks

JSON_MEDIA_TYPE = "application/json"
MAX_CONCURRENT_PROBES = 64

# A node answers within this time, even if its answer is an error.
NODE_TIMEOUT_S = 10.0
_RESPONSE_MARGIN_S = 2.0
_FIRST_BACKOFF_S = 0.02
_MAX_BACKOFF_S = 1.0
_NODE_PENALTY_S = 30.0
_FOREIGN_NODE_PENALTY_S = 600.0
_MIN_LIVENESS_INTERVAL_S = 0.5
_COLLECTION_HEADER = "Coppice-Collection"
_COLLECTION_ID_HEADER = "Coppice-Collection-Id"
_CLUSTER_ID_HEADER = "Coppice-Cluster-Id"
_WRITE_TOKEN_HEADER = "Coppice-Write-Token"
# Without it, the first change of a name has no token by which a retry could recognize its effect.
_REQUIRE_TOKEN_HEADER = "Coppice-Require-Token"
_CATALOG_CHANGE_METHODS = ("PUT", "DELETE")
# No node has issued this token, so a write with it is refused with a valid one.
INITIAL_WRITE_TOKEN = "0" * 48
_REDIRECT_STATUS = 307
_WRONG_CLUSTER_STATUS = 421
_BINARY_PROTOCOL_MAGIC = "CPPC"


@dataclass(frozen=True)
class Response:
    """The body of a successful response, and the node that sent it.

    Attributes:
        collection_id: The collection that a write or a batch get has reached.
        collection_name: After a batch get, that collection's own name.
    """

    url: str
    body: bytes
    collection_id: str = ""
    collection_name: str = ""


@dataclass(frozen=True)
class TokenRenewal:
    """A write token, and the node that has issued it and so needs no other node to check it."""

    url: str
    write_token: str


@dataclass(frozen=True)
class Failure:
    """An attempt that did not succeed.

    Attributes:
        is_transient: Whether another attempt may succeed.
        is_unanswered: Whether the request may have reached a node whose answer did not arrive.
        fields: The `error` object of the response, if there is one.
        is_foreign: Whether the node belongs to another cluster, or its certificate is not trusted.
        is_timeout: Whether the node was silent, unlike one that refuses the connection.
        renewal: After a stale write token, the node to ask again and its new token.
        is_isolated: Whether the node is cut off from the others, and so has issued no write token.
        write_token: The token of the response, if it has one.
        location: The `Location` of a redirect.
        collection_id: The collection that a write has reached, if the response names one.
    """

    error: CoppiceError
    is_transient: bool
    is_unanswered: bool
    fields: dict[str, Any]
    is_foreign: bool = False
    is_timeout: bool = False
    renewal: TokenRenewal | None = None
    is_isolated: bool = False
    write_token: str = ""
    location: str = ""
    collection_id: str = ""


class Transport:
    """The connections to a cluster. Thread-safe.

    Requests rotate over a few nodes, chosen at random so that clients spread over the cluster. A
    node that fails is avoided for a while, and the next one takes its share.

    It has no lock, because an interrupt could leave one held. `_urls` is replaced, never modified.

    Attributes:
        before_send: Called before each attempt for which the transport selects the node.
    """

    def __init__(
        self,
        seed_urls: Sequence[str],
        token: str | None,
        ca_certificate: str | None,
        timeout_s: float,
        concurrency: int,
        cluster_id: str | None,
    ) -> None:
        self.cluster_id = cluster_id and cluster_id.lower()
        self.concurrency = concurrency
        self.timeout_s = timeout_s
        self.before_send: Callable[[], None] = lambda: None
        self._seed_urls = list(seed_urls)
        self._headers = {} if token is None else {"Authorization": f"Bearer {token}"}
        self._pools = create_pools(concurrency, ca_certificate)
        # A generator of its own leaves the application's seeded one alone.
        self._random = random.Random()
        self._urls = list(set(seed_urls))
        self._random.shuffle(self._urls)
        self._failure_times: dict[str, float] = {}
        self._rejection_times: dict[str, float] = {}
        self._request_count = 0
        self._write_token = INITIAL_WRITE_TOKEN

    def close(self) -> None:
        self._pools.clear()

    def set_discovered_urls(self, urls: Sequence[str]) -> None:
        all_urls = list({*self._seed_urls, *urls})
        self._random.shuffle(all_urls)
        # A new order selects other nodes, which need new connections.
        if set(all_urls) != set(self._urls):
            self._urls = all_urls

    def has_failure_since(self, start_time: float) -> bool:
        return any(failure_time > start_time for failure_time in self._failure_times.copy().values())

    def get_write_token(self) -> str:
        return self._write_token

    def get_retry_timeout_s(self) -> float:
        """Returns the time until the call's deadline if it has one, and otherwise `timeout_s`."""
        scope = get_scope()
        return scope.get_remaining_s() if scope.has_deadline else self.timeout_s

    def generate_attempts(
        self, needs_backoff: Callable[[], bool] = lambda: True, count_completed: Callable[[], int] = lambda: 0
    ) -> Iterator[float]:
        """Yields the timeout for each attempt, in seconds, and backs off between attempts.

        `timeout_s` restarts after each attempt that has increased `count_completed()`.
        A call with a deadline makes attempts until then instead.
        """
        scope = get_scope()
        deadline = time.monotonic() + self.get_retry_timeout_s()
        backoff_s = _FIRST_BACKOFF_S
        while True:
            completed_count = count_completed()
            yield scope.limit_node_timeout(min(NODE_TIMEOUT_S, max(deadline - time.monotonic(), 0.001)))
            if count_completed() > completed_count:
                deadline = time.monotonic() + self.get_retry_timeout_s()
                backoff_s = min(backoff_s, max(self.get_retry_timeout_s() / 4, _FIRST_BACKOFF_S))
            if not scope.has_deadline and time.monotonic() + 2 * backoff_s >= deadline:
                return
            if needs_backoff():
                time.sleep(scope.limit_timeout(self._random.uniform(backoff_s / 2, backoff_s)))
                backoff_s = min(2 * backoff_s, _MAX_BACKOFF_S)
            if scope.has_ended():
                return

    def read_json(self, method: str, path: str, create_body: Callable[[float], bytes]) -> Any:
        """Returns the JSON body of `read_response`."""
        return json.loads(self.read_response(method, path, create_body).body)

    def read_response(
        self, method: str, path: str, create_body: Callable[[float], bytes], *, is_long: bool = False
    ) -> Response:
        """Repeats a JSON request without side effects until it succeeds.

        Args:
            is_long: Whether the node's time grows with the data, so that one attempt may need all of the timeout.
        """
        deadline = time.monotonic() + self.get_retry_timeout_s()
        for attempt_timeout_s in self.generate_attempts():
            timeout_s = max(attempt_timeout_s, deadline - time.monotonic()) if is_long else attempt_timeout_s
            reply = self.send(method, path, create_body(timeout_s), JSON_MEDIA_TYPE, timeout_s)
            if isinstance(reply, Response):
                return reply
            failure = reply
            if not failure.is_transient:
                break
        raise failure.error

    def send(
        self,
        method: str,
        path: str,
        body: bytes,
        media_type: str,
        timeout_s: float,
        write_token: str = "",
        collection_id: str = "",
    ) -> Response | Failure:
        """Makes one attempt on one node of the cluster."""
        self.before_send()
        rejected_urls = set()
        url = self._select_url()
        while True:
            reply = self.send_to_node(url, method, path, body, media_type, timeout_s, write_token, collection_id)
            if isinstance(reply, Response) or not reply.is_foreign:
                return reply
            rejected_urls.add(url)
            self._rejection_times[url] = time.monotonic()
            has_other_url = not rejected_urls.issuperset(self._urls)
            url = self._select_url()
            if url in rejected_urls:
                return replace(reply, is_transient=reply.is_transient or has_other_url)

    def fetch_cluster_id(self, url: str) -> str | Failure:
        """Asks one node, without binding the transport to its cluster."""
        reply = self._probe_node(url, _RESPONSE_MARGIN_S)
        if isinstance(reply, Failure):
            self.record_failure(url)
            return reply
        error = CoppiceError(f"{url} has not joined a cluster", "UNAVAILABLE")
        return _get_cluster_id(reply) or Failure(error, True, is_unanswered=False, fields={})

    def find_other_url(self, url: str) -> str | None:
        """Returns a node other than `url` that has not failed recently."""
        other_urls = [other_url for other_url in self._list_healthy_urls(self.concurrency + 1) if other_url != url]
        return self._random.choice(other_urls) if other_urls else None

    def find_returned_url(self, url: str) -> str | None:
        """Returns a node other than `url` that answers a probe. Those with the oldest failures are probed first."""
        other_urls = [other for other in self._urls if other != url and not self._is_foreign(other)]
        other_urls.sort(key=lambda other: self._failure_times.get(other, -math.inf))

        def probe_url(other_url: str, stop: StopFlag) -> str | None:
            if stop.is_set():
                return None
            if isinstance(self._probe_node(other_url, _MIN_LIVENESS_INTERVAL_S), Failure):
                self.record_failure(other_url)
                return None
            stop.set()
            return other_url

        returned_urls = run_tasks([partial(probe_url, other_url) for other_url in other_urls], MAX_CONCURRENT_PROBES)
        return next(filter(None, returned_urls), None)

    def _probe_node(self, url: str, timeout_s: float) -> urllib3.BaseHTTPResponse | Failure:
        timeout_s = get_scope().limit_timeout(timeout_s)
        context = contextvars.copy_context()
        context.run(LIVENESS_CHECK.set, None)
        try:
            return context.run(self._pools.request, "GET", url + "/healthz", timeout=timeout_s, redirect=False)
        except urllib3.exceptions.HTTPError as cause:
            return _describe_exception(url, cause)

    def _create_liveness_check(self, url: str) -> LivenessCheck:
        interval_s = min(max(self.get_retry_timeout_s() / 8, _MIN_LIVENESS_INTERVAL_S), _RESPONSE_MARGIN_S)

        def is_alive() -> bool:
            # Without another node to ask, waiting is the only option; one that has failed recently may
            # be back. A node that refuses the probe may be shutting down, and still answer.
            has_other_url = any(other != url and not self._is_foreign(other) for other in self._urls)
            reply = has_other_url and self._probe_node(url, interval_s)
            return not (isinstance(reply, Failure) and reply.is_timeout)

        return LivenessCheck(interval_s, is_alive)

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
        scope = get_scope()
        # `write_token` was issued before this check, so it precedes every write that starts after a cancellation.
        if scope.has_ended():
            return Failure(scope.create_error("before a request"), is_transient=False, is_unanswered=False, fields={})
        remaining_s = scope.get_remaining_s()
        headers = {
            **self._headers,
            "Accept": ACCEPTED_MEDIA_TYPES,
            "Content-Type": media_type,
            "Content-Length": str(len(body)),
        }
        if write_token:
            headers[_WRITE_TOKEN_HEADER] = write_token
        if method in _CATALOG_CHANGE_METHODS:
            headers[_REQUIRE_TOKEN_HEADER] = "true"
        if collection_id:
            headers[_COLLECTION_ID_HEADER] = collection_id
        if self.cluster_id is not None:
            headers[_CLUSTER_ID_HEADER] = self.cluster_id
        context = contextvars.copy_context()
        context.run(LIVENESS_CHECK.set, self._create_liveness_check(url))
        try:
            response = context.run(
                self._pools.request,
                method,
                url + path,
                body=split_body(body),
                headers=headers,
                timeout=scope.limit_timeout(timeout_s + _RESPONSE_MARGIN_S),
                redirect=False,
            )
        except urllib3.exceptions.HTTPError as cause:
            failure = _describe_exception(url, cause)
            is_expired = scope.get_remaining_s() <= 0
            # A healthy node also misses a deadline that earlier work has almost used up.
            if not is_expired or remaining_s >= scope.timeout_s / 2:
                self.record_failure(url)
            return replace(failure, error=scope.create_error(f"waiting for {url}")) if is_expired else failure
        if response.status != _WRONG_CLUSTER_STATUS and self.cluster_id not in (None, _get_cluster_id(response)):
            # Another server has taken the address, or a proxy has answered and may have forwarded the request.
            self.record_failure(url)
            message = f"{url} returned status={response.status} without {_CLUSTER_ID_HEADER}={self.cluster_id}"
            is_transient = not 400 <= response.status < 500 or self.find_other_url(url) is not None
            return Failure(CoppiceError(message, "UNAVAILABLE"), is_transient, is_unanswered=True, fields={})
        new_token = response.headers.get(_WRITE_TOKEN_HEADER)
        # The token of a read's response may not cover this client's writes through other nodes.
        is_useful = bool(write_token) or self._write_token == INITIAL_WRITE_TOKEN
        # After a server error, the next node may be unable to reach this one to check its token.
        if new_token and is_useful and response.status != _WRONG_CLUSTER_STATUS and response.status < 500:
            self._write_token = new_token
        reached_id = response.headers.get(_COLLECTION_ID_HEADER, "")
        if response.status == 200:
            self.cluster_id = self.cluster_id or _get_cluster_id(response)
            return Response(url, response.data, reached_id, response.headers.get(_COLLECTION_HEADER, ""))
        failure = replace(_parse_failure(url, response), collection_id=reached_id)
        if response.status == _REDIRECT_STATUS:
            return replace(failure, location=response.headers.get("Location", ""))
        if new_token and failure.error.code == STALE_TOKEN_CODE:
            return replace(failure, renewal=TokenRenewal(url, new_token))
        if failure.is_transient:
            self.record_failure(url)
        return replace(failure, is_isolated=not new_token, write_token=new_token or "")

    def _is_foreign(self, url: str) -> bool:
        return time.monotonic() - self._rejection_times.get(url, -math.inf) < _FOREIGN_NODE_PENALTY_S

    def _list_healthy_urls(self, max_count: int) -> list[str]:
        now = time.monotonic()
        healthy_urls = []
        for url in self._urls:
            if now - self._failure_times.get(url, -math.inf) >= _NODE_PENALTY_S and not self._is_foreign(url):
                healthy_urls.append(url)
                if len(healthy_urls) == max_count:
                    break
        return healthy_urls

    def _select_url(self) -> str:
        healthy_urls = self._list_healthy_urls(self.concurrency)
        if not healthy_urls:
            return min(self._urls, key=lambda url: self._failure_times.get(url, -math.inf))
        self._request_count += 1
        return healthy_urls[self._request_count % len(healthy_urls)]

    def record_failure(self, url: str) -> None:
        """Avoids the node for a while."""
        self._failure_times[url] = time.monotonic()


def _get_cluster_id(response: urllib3.BaseHTTPResponse) -> str | None:
    return response.headers.get(_CLUSTER_ID_HEADER)


def _describe_exception(url: str, cause: urllib3.exceptions.HTTPError) -> Failure:
    if any(_is_binary_protocol_reply(argument) for argument in cause.args):
        message = f"url={url} is the port of the binary protocol; HTTP is on the next port by default"
        return Failure(InvalidArgumentError(message), is_transient=False, is_unanswered=False, fields={})
    error = CoppiceError(f"no response from {url}: {cause}", "UNAVAILABLE")
    if any(isinstance(argument, ssl.SSLCertVerificationError) for argument in cause.args):
        return Failure(error, is_transient=False, is_unanswered=False, fields={}, is_foreign=True)
    # The subclass NewConnectionError covers refused connections and unknown hosts.
    is_unsent = isinstance(cause, urllib3.exceptions.ConnectTimeoutError)
    is_refused = isinstance(cause, urllib3.exceptions.NewConnectionError)
    is_timeout = isinstance(cause, urllib3.exceptions.TimeoutError) and not is_refused
    return Failure(error, is_transient=True, is_unanswered=not is_unsent, fields={}, is_timeout=is_timeout)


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
    if error.code == "WRONG_CLUSTER":
        # The node may also be one that has not joined its cluster yet.
        error = CoppiceError(f"{url}: {error.message}", "UNAVAILABLE")
        return Failure(error, is_transient=True, is_unanswered=False, fields={}, is_foreign=True)
    is_transient = error.code in TRANSIENT_CODES or "Retry-After" in response.headers
    return Failure(error, is_transient, is_unanswered=False, fields=fields)
