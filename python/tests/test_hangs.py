"""Uses of threads, processes and a proxy that must not hang, against mock nodes on loopback."""

import pickle
import shutil
import socket
import subprocess
import sys
import tempfile
import threading
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import grpc

from keelrow import CallFailed, Client
from keelrow.v1.common_pb2 import ErrorCode
from keelrow.v1.queries_pb2 import EventQuery, NodeQuery, NodeStatus, PartyQuery

_PATIENCE_S = 30
_WAITING_CALLS = 140
_FORKS = """
import os, signal, sys
from keelrow import Client
from keelrow.v1.queries_pb2 import NodeQuery

def ask(client):
    try:
        print(client().calls.GetNode(NodeQuery()).epoch, flush=True)
    except RuntimeError as refusal:
        print("refused" if "spawn" in str(refusal) else refusal, flush=True)

def in_a_child(client):
    if os.fork() == 0:
        signal.alarm(10)
        ask(client)
        os._exit(0)
    os.wait()

in_a_child(lambda: Client(sys.argv[1], "secret"))
with Client(sys.argv[1], "secret") as parents:
    ask(lambda: parents)
    in_a_child(lambda: parents)
    in_a_child(lambda: Client(sys.argv[1], "secret"))
in_a_child(lambda: Client(sys.argv[1], "secret"))
"""


class Hangs(unittest.TestCase):
    def setUp(self) -> None:
        self.waiting = threading.Semaphore(0)
        self.released = threading.Event()
        node = grpc.server(self.enterContext(ThreadPoolExecutor(_WAITING_CALLS + 10)))
        calls = {
            "GetNode": lambda *_: NodeStatus(epoch=2, ready=True).SerializeToString(),
            "GetSummary": lambda _, call: call.abort(grpc.StatusCode.UNKNOWN, "FORBIDDEN: no"),
            "ListEvents": self.wait,
        }
        handlers = {name: grpc.unary_unary_rpc_method_handler(c) for name, c in calls.items()}
        node.add_generic_rpc_handlers(
            [grpc.method_handlers_generic_handler("keelrow.v1.Keelrow", handlers)]
        )
        self.port = node.add_insecure_port("127.0.0.1:0")
        self.url = f"http://127.0.0.1:{self.port}"
        node.start()
        self.addCleanup(node.stop, None)
        self.addCleanup(self.released.set)

    def wait(self, *_: object) -> bytes:
        self.waiting.release()
        self.released.wait()
        return b""

    def test_a_failure_passes_between_processes(self) -> None:
        with Client(self.url, "secret") as client, self.assertRaises(CallFailed) as caught:
            client.read(lambda calls: calls.GetSummary(PartyQuery()))
        copy = pickle.loads(pickle.dumps(caught.exception))
        self.assertIsInstance(copy, CallFailed)
        self.assertEqual(
            (copy.code, copy.detail, str(copy)), (ErrorCode.FORBIDDEN, "no", "FORBIDDEN: no")
        )

    def test_a_forked_child_is_refused_once_its_parent_has_made_a_client(self) -> None:
        told = subprocess.check_output(
            [sys.executable, "-Wignore", "-c", _FORKS, self.url], text=True
        )
        self.assertEqual(told.split(), ["2", "2", "refused", "refused", "refused"])

    def test_a_callback_may_call_a_node_that_has_a_standby(self) -> None:
        off = self.enterContext(socket.socket())
        off.bind(("127.0.0.1", 0))
        standby = f"http://127.0.0.1:{off.getsockname()[1]}"
        client = self.enterContext(Client([self.url, standby], "secret"))
        answered = threading.Event()

        def call_again(_: grpc.Future) -> None:
            time.sleep(0.3)  # The choice of a copy has lapsed by then.
            client.calls.GetNode(NodeQuery())
            answered.set()

        first = client.calls.ListEvents.future(EventQuery())
        first.add_done_callback(call_again)
        self.released.set()
        self.assertTrue(answered.wait(_PATIENCE_S))

    @unittest.skipUnless(shutil.which("nginx"), "nginx is not installed")
    def test_calls_that_wait_behind_nginx_hold_up_no_other(self) -> None:
        client = self.enterContext(Client(self.start_nginx(), "secret"))
        client.read(lambda calls: calls.GetNode(NodeQuery()))
        pending = [client.calls.ListEvents.future(EventQuery()) for _ in range(_WAITING_CALLS)]
        for _ in pending:
            self.assertTrue(self.waiting.acquire(timeout=_PATIENCE_S))
        self.assertEqual(client.calls.GetNode(NodeQuery()).epoch, 2)

    def start_nginx(self) -> str:
        """With the manual's config, but for its addresses and TLS."""
        folder = self.enterContext(tempfile.TemporaryDirectory())
        with socket.create_server(("127.0.0.1", 0)) as free:
            address = f"127.0.0.1:{free.getsockname()[1]}"
        server = (
            (Path(__file__).parents[2] / "docs/nginx.conf")
            .read_text()
            .replace("443 ssl", address)
            .replace("ssl_certificate", "#")
            .replace(":7001", f":{self.port}")
        )
        kinds = ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
        paths = "".join(f"{kind}_temp_path {folder};" for kind in kinds)
        config = Path(folder, "nginx.conf")
        config.write_text(
            "daemon off; master_process off; pid pid; events {}"
            f" http {{ access_log off; {paths}\n{server} }}"
        )
        command = ["nginx", "-e", "stderr", "-p", folder, "-c", str(config)]
        self.addCleanup(self.enterContext(subprocess.Popen(command)).terminate)
        return f"http://{address}"
