"""Safe repeats of commands and reads, and events that go on where they left off."""

import math
import random
import time
from collections.abc import Callable, Iterator, Sequence
from typing import Self, TypeVar

import grpc

from keelrow.copies import Copies
from keelrow.errors import CallFailed
from keelrow.request_ids import age_ms
from keelrow.v1.commands_pb2 import Request, Result
from keelrow.v1.common_pb2 import ErrorCode
from keelrow.v1.keelrow_pb2_grpc import KeelrowStub
from keelrow.v1.objects_pb2 import Contract, PartyEvent
from keelrow.v1.queries_pb2 import ContractQuery, EventQuery

_Answer = TypeVar("_Answer")

_PAUSE_S = 0.2
_GRACE_S = 5
_MOST_DOUBLED_MS = 4000


class Client:
    """One node's API under one token. Any thread may use it, and it reconnects by itself.

    Give both addresses of a node that has a standby. `certificates` is the PEM text of those to
    trust for https, in place of the usual authorities.
    """

    def __init__(
        self, node: str | Sequence[str], token: str, *, certificates: bytes | None = None
    ) -> None:
        urls = node.split(",") if isinstance(node, str) else node
        self._copies = Copies(urls, token, certificates)
        # A call to a frozen copy is waited out, so with a standby each wait is short.
        self._longest_wait_ms = 30_000 if len(self._copies) == 1 else 2_000

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._copies.close()

    @property
    def calls(self) -> KeelrowStub:
        """Every call, at the copy that serves now. Each is tried once, and raises grpc.RpcError."""
        return self._copies.serving()

    def read(self, call: Callable[[KeelrowStub], _Answer], patience_s: float = 60) -> _Answer:
        """Makes a call that is safe to repeat, and repeats it while the node is away or busy."""
        give_up = time.monotonic() + patience_s
        while True:
            try:
                return call(self.calls)
            except grpc.RpcError as error:
                failure = CallFailed(error)
                if not failure.is_transient or time.monotonic() + _PAUSE_S > give_up:
                    raise failure from error
            time.sleep(_PAUSE_S)

    def execute(self, request: Request, patience_s: float = 60) -> Result:
        """Runs a command, and repeats it while it is pending or the node is away.

        If patience runs out the result is PENDING, and the same request can be given again. It
        raises CallFailed if the node turns the first try away unread, as for its token. That says
        nothing of an earlier call under the same id.
        """
        if not request.request_id:
            raise ValueError("give the request an id, such as one from new_request_id()")
        attempt = Request()
        attempt.CopyFrom(request)
        if (age := age_ms(request.request_id)) is not None:
            attempt.age_ms = max(request.age_ms, age)
        first_age_ms = attempt.age_ms
        started = time.monotonic()
        give_up = started + patience_s
        repeat, refusals, may_be_taken = False, 0, False
        while True:
            calls = self.calls
            now = time.monotonic()
            if attempt.HasField("age_ms"):
                attempt.age_ms = first_age_ms + round(1000 * (now - started))
            attempt.wait_ms = round(max(1, min(1000 * (give_up - now), self._longest_wait_ms)))
            result = _attempt(calls, attempt, repeat)
            pause_s = _pause_after(result, refusals)
            repeat, refusals = True, (refusals + 1 if result.retry_after_ms else 0)
            may_be_taken = may_be_taken or refusals == 0
            if (
                result.outcome != Result.PENDING
                or result.code == ErrorCode.UNAUTHENTICATED
                or time.monotonic() + pause_s > give_up
            ):
                if may_be_taken:  # That field lets a caller drop the request.
                    result.retry_after_ms = 0
                return result
            time.sleep(pause_s)

    def contracts(self, query: ContractQuery) -> Iterator[Contract]:
        """Every contract that the query matches, over as many pages as that takes."""
        rest = ContractQuery()
        rest.CopyFrom(query)
        while True:
            page = self.read(lambda calls: calls.ListContracts(rest))
            yield from page.contracts
            if not page.next_page_token:
                return
            rest.page_token = page.next_page_token

    def events(self, query: EventQuery) -> Iterator[PartyEvent]:
        """Each event after `query.after` once and in order, through restarts and takeovers.

        It never ends. To go on in a new process, give the number of the last event handled.
        """
        rest = EventQuery()
        rest.CopyFrom(query)
        rest.wait_ms = self._longest_wait_ms
        limit_s = rest.wait_ms / 1000 + _GRACE_S
        while True:
            page = self.read(lambda calls: calls.ListEvents(rest, timeout=limit_s), math.inf)
            yield from page.events
            rest.after = page.cursor


def _attempt(calls: KeelrowStub, request: Request, repeat: bool) -> Result:
    """A repeat that is turned away says nothing of the tries before it, so it is pending."""
    try:
        result: Result = calls.Execute(request, timeout=request.wait_ms / 1000 + _GRACE_S)
    except grpc.RpcError as error:
        failure = CallFailed(error)
        if not repeat and not failure.is_transient:
            raise failure from error
        return Result(outcome=Result.PENDING, code=failure.code, detail=failure.detail)
    return result


def _pause_after(pending: Result, earlier_refusals: int) -> float:
    """After a refusal it is the node's own time, spread so that clients fall out of step."""
    told = pending.retry_after_ms
    least_ms = max(told, min(told << min(earlier_refusals, 2), _MOST_DOUBLED_MS))
    return least_ms / 1000 * random.uniform(1, 1.5) if least_ms > 0 else _PAUSE_S
