"""Connections to the copies of a node, and the choice of the one that serves."""

import os
import queue
import threading
import time
from collections.abc import Callable, Sequence
from functools import cache
from types import SimpleNamespace
from typing import Any
from urllib.parse import urlsplit

import grpc

from keelrow.errors import CallFailed
from keelrow.v1.keelrow_pb2_grpc import KeelrowStub
from keelrow.v1.queries_pb2 import NodeQuery, NodeStatus

_CHOICE_LASTS_S = 0.25
_ANSWER_WITHIN_S = 3
_CALL_LIMIT_S = 90
_OPTIONS = [
    ("grpc.keepalive_time_ms", 15_000),
    ("grpc.http2.ping_timeout_ms", 15_000),
    ("grpc.http2.max_pings_without_data", 0),
    ("grpc.max_reconnect_backoff_ms", 1_000),
    ("grpc.max_receive_message_length", 64 << 20),
]


class Copies:
    def __init__(self, urls: Sequence[str], token: str, certificates: bytes | None) -> None:
        if not urls:
            raise ValueError("give the address of a node")
        _refuse_if_forked()
        bearer = _Token(token)
        self._channels = [_connect(url, certificates) for url in urls]
        self._stubs = [KeelrowStub(grpc.intercept_channel(c, bearer)) for c in self._channels]
        self._serving = self._stubs[0]
        self._chosen_at = -_CHOICE_LASTS_S

    def __len__(self) -> int:
        return len(self._stubs)

    def serving(self) -> KeelrowStub:
        _refuse_if_forked()
        if len(self) > 1 and time.monotonic() - self._chosen_at >= _CHOICE_LASTS_S:
            self._choose()
            self._chosen_at = time.monotonic()
        return self._serving

    def close(self) -> None:
        if os.getpid() == _first_process():
            for channel in self._channels:
                channel.close()

    def _choose(self) -> None:
        """Takes the first copy that serves and is ready, so one that is frozen holds nobody up."""
        answers: queue.SimpleQueue[tuple[KeelrowStub, NodeStatus]] = queue.SimpleQueue()
        for stub in self._stubs:
            # Not by futures, since the caller may be on the one thread that completes those.
            threading.Thread(
                target=lambda to: answers.put((to, _status(to))), args=[stub], daemon=True
            ).start()
        highest = 0
        for _ in self._stubs:
            stub, status = answers.get()
            if status.epoch > highest:
                self._serving, highest = stub, status.epoch
            if status.epoch > 0 and status.ready:
                self._serving = stub
                return


@cache
def _first_process() -> int:
    return os.getpid()


def _refuse_if_forked() -> None:
    """A child has none of gRPC's threads, which outlast even a closed channel for a while."""
    if os.getpid() != _first_process():
        raise RuntimeError(
            "this process was forked from one that had made a Client, so gRPC could hang here."
            " Start processes by the 'spawn' method, or before the first Client"
        )


def _status(copy: KeelrowStub) -> NodeStatus:
    """The epoch is 0 unless it serves. Only a copy that serves refuses a token for good."""
    try:
        status: NodeStatus = copy.GetNode(NodeQuery(), timeout=_ANSWER_WITHIN_S)
    except grpc.RpcError as failure:
        return NodeStatus(epoch=0 if CallFailed(failure).is_transient else 1)
    except ValueError:  # The client is closed, as the caller's own call will say.
        return NodeStatus()
    return status


def _connect(url: str, certificates: bytes | None) -> grpc.Channel:
    address = urlsplit(url.strip())
    has_more = address.path not in ("", "/") or address.query or address.fragment
    if address.scheme not in ("http", "https") or not address.hostname or has_more:
        raise ValueError(f"{url!r} is not an address such as https://host:port")
    if address.scheme == "http":
        target = address.netloc if address.port else f"{address.netloc}:80"
        # The environment's proxy would read the token. Under https it sees only TLS.
        return grpc.insecure_channel(target, [*_OPTIONS, ("grpc.enable_http_proxy", 0)])
    return grpc.secure_channel(address.netloc, grpc.ssl_channel_credentials(certificates), _OPTIONS)


class _Token(
    grpc.UnaryUnaryClientInterceptor,  # type: ignore[misc]
    grpc.UnaryStreamClientInterceptor,  # type: ignore[misc]
    grpc.StreamStreamClientInterceptor,  # type: ignore[misc]
):
    """Adds the token to every call, and a time limit to all but streams."""

    def __init__(self, token: str) -> None:
        # gRPC's own complaint would quote the token.
        token = token.removeprefix("\N{BYTE ORDER MARK}").strip()
        if not (token.isascii() and token.isprintable()):
            raise ValueError("a token is one line of ASCII; if it is from a file, read it as UTF-8")
        self._header = ("authorization", f"Bearer {token}")

    def _call(self, limit: float | None, proceed: Callable[..., object], *call: Any) -> object:  # noqa: ANN401
        details, request = call
        changed = SimpleNamespace(**details._asdict())
        changed.metadata = [*(details.metadata or ()), self._header]
        changed.timeout = limit if details.timeout is None else details.timeout
        return proceed(changed, request)

    def intercept_unary_unary(self, proceed: Callable[..., object], *call: object) -> object:
        return self._call(_CALL_LIMIT_S, proceed, *call)

    def intercept_unary_stream(self, proceed: Callable[..., object], *call: object) -> object:
        return self._call(None, proceed, *call)

    intercept_stream_stream = intercept_unary_stream
