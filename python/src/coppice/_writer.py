"""Writes in batches, with retries that cannot overwrite a later write."""

import json
import math
import time
import uuid
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from functools import partial
from typing import Any

import numpy as np
from numpy.typing import NDArray

from coppice._arguments import parse_ids
from coppice._call_scope import get_scope
from coppice._errors import TRANSIENT_CODES, CoppiceError, InvalidArgumentError, WriteError
from coppice._memory_waiters import MemoryWaiters
from coppice._tasks import StopFlag, run_tasks
from coppice._transport import INITIAL_WRITE_TOKEN, NODE_TIMEOUT_S, Failure, Response, TokenRenewal, Transport
from coppice._write_target import WriteTarget

_HASH_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)
# A node that needs this long to acknowledge no id has reached no ID shard.
_TIMED_OUT_S = 0.8 * NODE_TIMEOUT_S
_NO_IDS = np.empty(0, dtype=np.uint64)
# An ID shard first reserves a stale id for this long, and only for a retry with the same sequence.
_RESERVATION_S = 0.3
_MAX_PAYLOAD_BYTES_PER_BATCH = 4 << 20
_ROWS_PER_CHECK = 1 << 16
# Each request costs a thread, and a log entry in every ID shard, so a small write is not divided.
_MIN_ROWS_PER_STREAM = 1000


@dataclass(frozen=True, eq=False)
class Write:
    """An upsert, a payload update or a delete.

    Attributes:
        encode_batch: Returns the body for the given row indexes, client id and sequence.
        payload_sizes: The bytes of each row's payload, if the rows have payloads.
        missing_ids: Receives the ids that a payload update finds absent.
    """

    path: str
    media_type: str
    ids: NDArray[np.uint64]
    batch_size: int
    encode_batch: Callable[[NDArray[np.intp], str, int], bytes]
    payload_sizes: NDArray[np.int64] | None = None
    missing_ids: list[str] | None = None


@dataclass(frozen=True, eq=False)
class _Incomplete:
    """The ids that are not acknowledged. `error` is None if they were never sent.

    Attributes:
        allows_further_batches: Whether the failure concerns only these ids, as with a lost cell.
    """

    error: CoppiceError | None
    refused_ids: NDArray[np.uint64]
    unknown_ids: NDArray[np.uint64]
    allows_further_batches: bool = False


class _Stream:
    """One client id. It has one request at a time, with increasing sequences."""

    def __init__(self) -> None:
        # The prefix tells the ID shards that each retry names the token of its first attempt.
        self.client_id = f"dated-{uuid.uuid4()}"
        self.sequence = 0

    def encode_next_batch(self, write: Write, rows: NDArray[np.intp]) -> bytes:
        self.sequence += 1
        return write.encode_batch(rows, self.client_id, self.sequence)


class _StreamPool:
    """The idle streams of one share of a write. A batch never waits for one, so a stuck call blocks no other."""

    def __init__(self) -> None:
        self._idle_streams: deque[_Stream] = deque()

    @contextmanager
    def acquire_stream(self) -> Iterator[_Stream]:
        try:
            stream = self._idle_streams.pop()
        except IndexError:
            stream = _Stream()
        try:
            yield stream
        finally:
            self._idle_streams.append(stream)


class Writer:
    """Sends writes over several streams. Thread-safe.

    A stream's sequences identify retries. The transport's write token keeps an abandoned write
    from replacing a later one, whichever stream or client sends that.
    """

    def __init__(self, transport: Transport, *, may_be_alias: bool = False) -> None:
        self._transport = transport
        self._may_be_alias = may_be_alias
        self._pools = [_StreamPool() for _ in range(transport.concurrency)]

    def write(self, write: Write) -> None:
        tasks = []
        outcomes: list[_Incomplete] = []
        waiters = MemoryWaiters()
        target = WriteTarget(may_be_alias=self._may_be_alias)
        with refuse_at_deadline(write.ids):
            distinct_rows = _select_last_rows(write.ids)
            pools = self._pools[: _count_useful_streams(write)]
            rows_by_pool = _divide_rows(write.ids, distinct_rows, len(pools))
        for pool, rows in zip(pools, rows_by_pool, strict=True):
            if len(rows):
                tasks.append(partial(self._write_rows, write, target, pool, rows, outcomes, waiters))
        run_tasks(tasks, len(self._pools))
        if any(target.is_deleted(outcome.error) for outcome in outcomes):
            # The name may stand for another collection now, which must get all rows or none.
            if write.missing_ids:
                write.missing_ids.clear()
            self.write(write)
        elif outcomes:
            raise _combine_outcomes(len(distinct_rows), outcomes)

    def _write_rows(
        self,
        write: Write,
        target: WriteTarget,
        pool: _StreamPool,
        rows: NDArray[np.intp],
        outcomes: list[_Incomplete],
        waiters: MemoryWaiters,
        stop: StopFlag,
    ) -> None:
        """Sends `rows`, and appends their failures to `outcomes`, which all tasks of the write share."""
        for start, end in _split_rows(write, rows):
            waiters.wait_until_empty(stop)
            if stop.is_set():
                outcomes.append(_Incomplete(None, write.ids[rows[start:]], _NO_IDS))
                return
            batch_rows = rows[start:end]
            with target.serialize_batches(stop), pool.acquire_stream() as stream:
                outcome = self._send_batch(
                    write, target, batch_rows, stream, waiters, stop, has_earlier_failure=bool(outcomes)
                )
                waiters.remove_client(stream.client_id)
                if outcome:
                    outcomes.append(outcome)
                    # Ids with an unknown outcome may be in a collection that the next batch would not reach.
                    if not outcome.allows_further_batches or (len(outcome.unknown_ids) and target.may_switch()):
                        stop.set()

    def _send_batch(
        self,
        write: Write,
        target: WriteTarget,
        rows: NDArray[np.intp],
        stream: _Stream,
        waiters: MemoryWaiters,
        stop: StopFlag,
        has_earlier_failure: bool,
    ) -> _Incomplete | None:
        """Repeats one request. An id is refused only if every attempt certainly refused it.

        After an earlier batch has waited in vain for a lost cell, this one asks only a second node.
        """
        ids = write.ids[rows]
        if (scope := get_scope()).has_ended():
            return _Incomplete(scope.create_error("before a request"), ids, _NO_IDS)
        body = stream.encode_next_batch(write, rows)
        body_row_count = len(rows)
        id_failure_count = 0
        allows_further_batches = False
        pending_ids = ids
        uncertain_ids = _NO_IDS
        renewal: TokenRenewal | None = None
        write_token = ""
        # The token of the first attempt that may have stored rows of `body`.
        first_token = ""
        must_name_first_token = False
        error: CoppiceError | None = None

        def needs_backoff() -> bool:
            """A new token is used at once, before the ids are written again."""
            return renewal is None

        def count_acknowledged() -> int:
            return len(ids) - len(pending_ids)

        for _ in self._transport.generate_attempts(needs_backoff, count_acknowledged):
            # An interrupt can end the call before this thread. A token that is read before the check precedes that.
            write_token = write_token or self._transport.get_write_token()
            if stop.is_set():
                break
            start_time = time.monotonic()
            sent_token = write_token if renewal is None else renewal.write_token
            token_header = _format_token_header(sent_token, first_token, must_name_first_token)
            reply = self._send_attempt(write, target, body, renewal, token_header)
            fields = json.loads(reply.body) if isinstance(reply, Response) else reply.fields
            if isinstance(reply, Response) or _acknowledges_rows(fields, body_row_count):
                target.record_acknowledgment(fields, reply.collection_id)
            if write.missing_ids is not None:
                write.missing_ids.extend(fields.get("missing_ids", ()))
            if isinstance(reply, Response):
                return None
            failure = reply
            waiters.record_failure(stream.client_id, failure)
            error = failure.error
            renewal = failure.renewal
            # The error of one row can hide that the token is stale for others.
            write_token = failure.write_token
            if failure.is_unanswered:
                uncertain_ids = ids
            elif "refused_ids" in failure.fields:
                refused_ids = parse_ids(failure.fields["refused_ids"])
                unknown_ids = parse_ids(failure.fields["unknown_ids"])
                uncertain_ids = np.union1d(uncertain_ids, unknown_ids)
                pending_ids = np.intersect1d(pending_ids, np.union1d(refused_ids, unknown_ids))
                if len(pending_ids) == 0:
                    return None
            if isinstance(error, InvalidArgumentError) and token_header == first_token and target.may_switch():
                # The rows may fit a former target of the alias, which a gateway tries only if it gets two tokens.
                must_name_first_token = True
                continue
            # An attempt with the initial token stores nothing, and that token has no date.
            may_have_effect = len(uncertain_ids) or len(pending_ids) < body_row_count
            if not first_token and sent_token != INITIAL_WRITE_TOKEN and may_have_effect:
                first_token = sent_token
            concerns_only_ids = (
                failure.is_transient
                and not failure.is_isolated
                and "refused_ids" in failure.fields
                and (len(pending_ids) < len(ids) or time.monotonic() - start_time < _TIMED_OUT_S)
            )
            if failure.is_transient:
                allows_further_batches |= concerns_only_ids
            else:
                allows_further_batches = isinstance(error, InvalidArgumentError) and "refused_ids" in failure.fields
            id_failure_count += concerns_only_ids and renewal is None and failure.error.code != "OVERLOADED"
            if not failure.is_transient or stop.is_set() or (has_earlier_failure and id_failure_count == 2):
                break
            if (
                renewal is not None
                and time.monotonic() - start_time > _RESERVATION_S
                and 2 * len(pending_ids) <= body_row_count
                and not np.isin(pending_ids, uncertain_ids).any()
            ):
                # The token would age during another whole upload. No attempt can still apply these ids,
                # so a new sequence cannot apply them twice.
                body = stream.encode_next_batch(write, rows[np.isin(ids, pending_ids)])
                body_row_count = len(pending_ids)
                first_token = ""
        if uncertain_ids is ids:  # After a deadline, comparing the ids would delay the error.
            return _Incomplete(error, _NO_IDS, pending_ids, allows_further_batches)
        is_uncertain = np.isin(pending_ids, uncertain_ids)
        return _Incomplete(error, pending_ids[~is_uncertain], pending_ids[is_uncertain], allows_further_batches)

    def _send_attempt(
        self, write: Write, target: WriteTarget, body: bytes, renewal: TokenRenewal | None, write_token: str
    ) -> Response | Failure:
        # A shorter timeout would turn a late refusal into an unknown outcome.
        request = ("POST", target.format_path(write.path), body, write.media_type, NODE_TIMEOUT_S)
        if renewal is None:
            return self._transport.send(*request, write_token, target.collection_id)
        return self._transport.send_to_node(renewal.url, *request, write_token, target.collection_id)


def _acknowledges_rows(error_fields: dict[str, Any], row_count: int) -> bool:
    return (
        "refused_ids" in error_fields
        and len(error_fields["refused_ids"]) + len(error_fields["unknown_ids"]) < row_count
    )


def _format_token_header(token: str, first_token: str, must_name_first_token: bool) -> str:
    """With `first_token`, an ID shard can tell whether it may have forgotten the first attempt."""
    if not first_token or (first_token == token and not must_name_first_token):
        return token
    return f"{token}, {first_token}"


@contextmanager
def refuse_at_deadline(ids: NDArray[np.uint64]) -> Iterator[None]:
    """Reports a deadline that passes before anything is sent as the refusal of all `ids`."""
    try:
        yield
    except CoppiceError as error:
        if error.code != "DEADLINE_EXCEEDED":
            raise
        raise WriteError(f"all ids were refused; {error.message}", error.code, ids.copy(), _NO_IDS) from None


def _select_last_rows(ids: NDArray[np.uint64]) -> NDArray[np.intp]:
    """Returns the last row of each id, so that an id has one batch and one outcome."""
    sorted_ids = ids if (ids[1:] > ids[:-1]).all() else np.sort(ids)
    if (sorted_ids[1:] != sorted_ids[:-1]).all():
        return np.arange(len(ids))
    _, reversed_indexes = np.unique(ids[::-1], return_index=True)
    return np.sort(len(ids) - 1 - reversed_indexes)


def _count_useful_streams(write: Write) -> int:
    payload_bytes = 0 if write.payload_sizes is None else int(write.payload_sizes.sum())
    row_share = len(write.ids) / min(write.batch_size, _MIN_ROWS_PER_STREAM)
    return math.ceil(max(row_share, payload_bytes / _MAX_PAYLOAD_BYTES_PER_BATCH))


def _divide_rows(ids: NDArray[np.uint64], rows: NDArray[np.intp], pool_count: int) -> list[NDArray[np.intp]]:
    """Returns the rows of each pool, by the hashes of their ids."""
    if pool_count == 1:
        return [rows]
    pieces_by_pool: list[list[NDArray[np.intp]]] = [[rows[:0]] for _ in range(pool_count)]
    for start in range(0, len(rows), _ROWS_PER_CHECK):
        get_scope().check_deadline()
        piece = rows[start : start + _ROWS_PER_CHECK]
        pool_indexes = ((ids[piece] * _HASH_MULTIPLIER) >> np.uint64(32)) % np.uint64(pool_count)
        for index, pieces in enumerate(pieces_by_pool):
            pieces.append(piece[pool_indexes == index])
    return [np.concatenate(pieces) for pieces in pieces_by_pool]


def _split_rows(write: Write, rows: NDArray[np.intp]) -> Iterator[tuple[int, int]]:
    """Yields the start and end of each batch, as indexes into `rows`."""
    end_offsets = None if write.payload_sizes is None else np.cumsum(write.payload_sizes[rows])
    start = 0
    while start < len(rows):
        end = start + write.batch_size
        if end_offsets is not None:
            end = min(end, int(np.searchsorted(end_offsets, end_offsets[start] + _MAX_PAYLOAD_BYTES_PER_BATCH)))
        yield start, end
        start = end


def _combine_outcomes(id_count: int, outcomes: list[_Incomplete]) -> CoppiceError:
    # The failure that has ended the call comes first.
    outcomes = sorted(outcomes, key=lambda outcome: outcome.allows_further_batches)
    error = next(outcome.error for outcome in outcomes if outcome.error)
    # No id has two outcomes.
    unknown_ids = np.concatenate([outcome.unknown_ids for outcome in outcomes])
    refused_ids = np.concatenate([outcome.refused_ids for outcome in outcomes])
    if error.code not in TRANSIENT_CODES and len(refused_ids) == id_count:
        return error
    return WriteError(
        f"{len(refused_ids)} ids were refused and {len(unknown_ids)} have an unknown outcome; "
        f"the last error was {error}",
        "OUTCOME_UNKNOWN" if len(unknown_ids) else error.code,
        refused_ids,
        unknown_ids,
    )
