"""Finds the cluster of a client's URLs. A node of another cluster may have taken one's address."""

import time
from collections.abc import Sequence
from functools import partial

from coppice._errors import InvalidArgumentError
from coppice._tasks import StopFlag, run_tasks
from coppice._transport import MAX_CONCURRENT_PROBES, Failure, Transport


def find_cluster_id(transport: Transport, urls: Sequence[str]) -> str:
    """Returns the cluster of all `urls` that answer.

    Unless most have answered, it waits half of `timeout_s` for those that time out.

    Raises:
        InvalidArgumentError: The answers differ.
    """

    def fetch_cluster_id(url: str, _: StopFlag) -> str | Failure:
        return transport.fetch_cluster_id(url)

    wait_deadline = time.monotonic() + transport.timeout_s / 2
    answers: dict[str, str] = {}
    for _ in transport.generate_attempts():
        pending_urls = [url for url in urls if url not in answers]
        replies = run_tasks([partial(fetch_cluster_id, url) for url in pending_urls], MAX_CONCURRENT_PROBES)
        answers |= {url: reply for url, reply in zip(pending_urls, replies, strict=True) if isinstance(reply, str)}
        failures = [reply for reply in replies if isinstance(reply, Failure)]
        if len(set(answers.values())) > 1:
            raise InvalidArgumentError(f"the urls belong to different clusters: {answers}; choose one with cluster_id")
        if not any(failure.is_transient for failure in failures):
            break
        is_waiting = any(failure.is_timeout for failure in failures) and time.monotonic() < wait_deadline
        if answers and (len(answers) > len(failures) or not is_waiting):
            break
    if not answers:
        raise failures[0].error
    return next(iter(answers.values()))
