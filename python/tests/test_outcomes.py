"""What `execute` makes of several tries, against a mock node on loopback."""

import unittest
from concurrent.futures import ThreadPoolExecutor

import grpc

from keelrow import CallFailed, Client
from keelrow.v1.commands_pb2 import Request, Result
from keelrow.v1.common_pb2 import ErrorCode

_REQUEST = Request(request_id="pay")


class Outcomes(unittest.TestCase):
    def setUp(self) -> None:
        self.answers: list[Result | str] = []
        node = grpc.server(self.enterContext(ThreadPoolExecutor(1)))
        calls = {"Execute": grpc.unary_unary_rpc_method_handler(self.answer)}
        node.add_generic_rpc_handlers(
            [grpc.method_handlers_generic_handler("keelrow.v1.Keelrow", calls)]
        )
        url = f"http://127.0.0.1:{node.add_insecure_port('127.0.0.1:0')}"
        node.start()
        self.addCleanup(node.stop, None)
        self.client = self.enterContext(Client(url, "secret"))

    def answer(self, _: bytes, context: grpc.ServicerContext) -> bytes:
        answer = self.answers.pop(0)
        if isinstance(answer, Result):
            return answer.SerializeToString()
        context.set_code(grpc.StatusCode.UNIMPLEMENTED)
        context.set_details(answer)
        return b""

    def test_a_proxys_own_404_is_no_refusal(self) -> None:
        self.answers = ["Received http2 header with status: 404", Result(outcome=Result.DONE)]
        self.assertEqual(self.client.execute(_REQUEST).outcome, Result.DONE)

    def test_a_call_that_the_node_lacks_is_refused(self) -> None:
        self.answers = ["Method not found: keelrow.v1.Keelrow/Execute"]
        self.assertRaisesRegex(CallFailed, "INVALID", self.client.execute, _REQUEST)

    def test_only_a_request_that_was_never_taken_may_be_dropped(self) -> None:
        busy = Result(outcome=Result.PENDING, code=ErrorCode.OVERLOADED, retry_after_ms=100_000)
        self.answers = [busy, Result(outcome=Result.PENDING), busy]
        self.assertEqual(self.client.execute(_REQUEST).retry_after_ms, 100_000)
        self.assertEqual(self.client.execute(_REQUEST).retry_after_ms, 0)
