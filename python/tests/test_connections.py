"""Where a token goes, against a mock node and a mock proxy on loopback."""

import os
import select
import socket
import traceback
import unittest
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import grpc

from keelrow import Client
from keelrow.v1.queries_pb2 import NodeQuery


class Connections(unittest.TestCase):
    def setUp(self) -> None:
        self.headers: list[str] = []
        node = grpc.server(self.enterContext(ThreadPoolExecutor(1)))
        calls = {"GetNode": grpc.unary_unary_rpc_method_handler(self.get_node)}
        node.add_generic_rpc_handlers(
            [grpc.method_handlers_generic_handler("keelrow.v1.Keelrow", calls)]
        )
        self.url = f"http://127.0.0.1:{node.add_insecure_port('127.0.0.1:0')}"
        node.start()
        self.addCleanup(node.stop, None)

    def get_node(self, _: bytes, context: grpc.ServicerContext) -> bytes:
        self.headers.append(dict(context.invocation_metadata())["authorization"])
        return b""

    def call(self, url: str, token: str) -> None:
        with Client(url, token) as node:
            node.calls.GetNode(NodeQuery(), timeout=20)

    def test_a_token_in_clear_goes_to_no_proxy(self) -> None:
        proxy = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        address = f"http://127.0.0.1:{proxy.getsockname()[1]}"
        for variable in ("http_proxy", "https_proxy", "grpc_proxy"):
            with mock.patch.dict(os.environ, {variable: address}, clear=True):
                self.call(self.url, "secret")
        self.assertEqual(self.headers, ["Bearer secret"] * 3)
        self.assertEqual(select.select([proxy], [], [], 0)[0], [])

    def test_a_token_reads_as_it_was_saved_on_windows(self) -> None:
        self.call(self.url + "/", "\ufeffsecret\r\n")
        self.assertEqual(self.headers, ["Bearer secret"])

    def test_a_bad_token_is_not_quoted(self) -> None:
        for token in ("\xef\xbb\xbfsecret", "secret\nsecret", "s\0e\0secret"):
            with self.assertRaisesRegex(ValueError, "one line of ASCII") as refusal:
                self.call(self.url, token)
            self.assertNotIn("secret", "".join(traceback.format_exception(refusal.exception)))

    def test_an_address_with_a_path_is_refused(self) -> None:
        with self.assertRaisesRegex(ValueError, "not an address"):
            self.call(self.url + "/desk", "secret")
