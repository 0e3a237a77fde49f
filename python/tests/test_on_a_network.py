"""The installed package, against a local network whose node has a standby."""

import json
import os
import signal
import socket
import subprocess
import sys
import tempfile
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from datetime import date, timedelta
from itertools import islice
from pathlib import Path

from keelrow import CallFailed, Client, new_request_id
from keelrow.v1.commands_pb2 import Request, Result, TransferFunds
from keelrow.v1.common_pb2 import ErrorCode
from keelrow.v1.queries_pb2 import ContractQuery, EventQuery, PartyQuery

ROOT = Path(__file__).resolve().parents[2]
COPIES = ("west-desks", "west-desks-standby")
PATIENCE_S = 120


def payment(cents: int) -> Request:
    transfer = TransferFunds(to="miller", amount=cents)
    return Request(party="charterer", request_id=new_request_id(), transfer=transfer)


def free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as taken:
        return int(taken.getsockname()[1])


class OnANetwork(unittest.TestCase):
    folder: Path
    token: str
    urls: str
    node: Client

    @classmethod
    def setUpClass(cls) -> None:
        cls.folder = Path(cls.enterClassContext(tempfile.TemporaryDirectory()), "network")
        cls.addClassCleanup(cls.keelrow, "down")
        cls.keelrow("up --new")
        cls.keelrow(
            f"standby west-desks --listen 127.0.0.1:{free_port()} --api 127.0.0.1:{free_port()}"
        )
        cls.await_standby()
        cls.token = (cls.folder / "west-desks/operator.token").read_text()
        cls.urls = ",".join((cls.folder / copy / "api.url").read_text() for copy in COPIES)
        cls.node = cls.enterClassContext(Client(cls.urls, cls.token))

    @classmethod
    def keelrow(cls, line: str, *, check: bool = True) -> str:
        command = [str(ROOT / "keelrow"), *line.split(), "--dir", str(cls.folder)]
        return subprocess.run(command, check=check, stdout=subprocess.PIPE, text=True).stdout

    @classmethod
    def await_standby(cls) -> str:
        """Gives the copy that serves."""
        give_up = time.monotonic() + PATIENCE_S
        while time.monotonic() < give_up:
            lines = cls.keelrow("status", check=False).splitlines()
            for standby, serving in (COPIES, COPIES[::-1]):
                if any(line.startswith(f"{standby} is the standby, and ready") for line in lines):
                    return serving
        raise AssertionError("no standby is ready")

    def balance(self) -> int:
        query = PartyQuery(party="miller")
        return int(self.node.read(lambda calls: calls.GetSummary(query), PATIENCE_S).ledger.free)

    def buy(self, reference: str) -> None:
        month = f"{date.today() + timedelta(days=40):%Y-%m}"
        self.keelrow(
            f"contract open buy --with shipowner --index MADE-UP --month {month}"
            " --publisher publisher --lots 3 --unit tonne --price 20"
            " --collateral 1000"
            f" --ref {reference} --confirm --wait 2m --as charterer"
        )

    def sell_in_a_portfolio(self) -> None:
        month = f"{date.today() + timedelta(days=40):%Y-%m}"
        curve = self.folder.parent / "curve.csv"
        curve.write_text(f"index,month,price,unit\nMADE-UP,{month},20,tonne\n")
        yesterday = date.today() - timedelta(days=1)
        self.keelrow(f"fixings post-curve {curve} --date {yesterday} --as publisher")
        self.agree(
            "portfolio open shipowner --ref P --publisher publisher --index MADE-UP:tonne"
            " --limit 100,000 --least-stake 30,000 --day 30s --confirm --request-id open",
            "--confirm --limit 100,000",
        )
        self.agree(f"portfolio trade P sell 4 MADE-UP {month} 20 --id T --request-id trade", "")

    def agree(self, line: str, approval: str) -> None:
        """An open is refused until a curve counts, and is then left waiting for the shipowner."""
        give_up = time.monotonic() + PATIENCE_S
        query = ContractQuery(party="shipowner", needs_decision=True)
        east = self.folder / "east-desks"
        with Client((east / "api.url").read_text(), (east / "operator.token").read_text()) as other:
            while not (waiting := list(other.contracts(query))):
                self.assertLess(time.monotonic(), give_up)
                self.keelrow(f"{line} --wait 1s --as charterer", check=False)
        ask = waiting[0].asks[-1].id
        self.keelrow(f"contract approve P --ask={ask} {approval} --wait 2m --as shipowner")

    def test_payments_and_their_events_come_once_through_a_freeze_and_a_kill(self) -> None:
        height = self.node.read(lambda calls: calls.GetSummary(PartyQuery(party="miller"))).height
        query = EventQuery(party="miller", from_height=height + 1, payments_only=True)
        before = self.balance()
        reader = ThreadPoolExecutor()
        self.addCleanup(reader.shutdown, wait=False)
        heard = reader.submit(lambda: [e.change for e in islice(self.node.events(query), 4)])

        requests = [payment(cents) for cents in (1, 20, 300, 4000)]
        faults = (signal.SIGCONT, signal.SIGSTOP, signal.SIGKILL, signal.SIGCONT)
        for request, fault in zip(requests, faults, strict=True):
            pid = int((self.folder / self.await_standby() / "pid").read_text().split()[0])
            self.node.execute(request, patience_s=0.05)  # It is under way as the fault comes.
            os.kill(pid, fault)
            try:
                self.assertEqual(self.node.execute(request, PATIENCE_S).outcome, Result.DONE)
            finally:
                if fault == signal.SIGSTOP:
                    os.kill(pid, signal.SIGCONT)
        for request in requests:
            self.assertEqual(self.node.execute(request, PATIENCE_S).outcome, Result.DONE)

        self.assertEqual(heard.result(PATIENCE_S), [1, 20, 300, 4000])
        self.assertEqual(self.balance() - before, 4321)

    def test_a_refusal_is_a_result_and_a_bad_token_is_an_error(self) -> None:
        refused = self.node.execute(payment(10**13), PATIENCE_S)
        self.assertEqual(refused.outcome, Result.FAILED)
        self.assertEqual(refused.code, ErrorCode.INSUFFICIENT_FUNDS)
        with Client(self.urls, "wrong") as stranger, self.assertRaises(CallFailed) as raised:
            stranger.read(lambda calls: calls.GetSummary(PartyQuery(party="miller")), PATIENCE_S)
        self.assertEqual(raised.exception.code, ErrorCode.UNAUTHENTICATED)

    def test_a_command_for_a_node_that_is_away_is_pending(self) -> None:
        with socket.socket() as closed:
            closed.bind(("127.0.0.1", 0))
            with Client(f"http://127.0.0.1:{closed.getsockname()[1]}", self.token) as away:
                result = away.execute(payment(1), patience_s=0.5)
        self.assertEqual((result.outcome, result.code), (Result.PENDING, ErrorCode.UNREACHABLE))

    def test_bad_arguments_are_refused_before_anything_is_sent(self) -> None:
        with self.assertRaisesRegex(ValueError, "not an address"):
            Client("localhost:7000", self.token)
        with self.assertRaisesRegex(ValueError, "an id"):
            self.node.execute(Request(party="charterer"))

    def test_the_example_reports_trades_and_a_list_has_every_page(self) -> None:
        values = self.folder.parent / "values.csv"
        values.write_text("index,date,value,unit\nMADE-UP,2026-03-02,20,tonne\n")
        self.keelrow(f"fixings post {values} --as publisher")
        self.keelrow(
            "policy --trust charterer --trust-limit 250,000 --trust-publishers publisher"
            " --as shipowner"
        )
        example = [sys.executable, str(ROOT / "examples/risk_feed.py"), self.urls, "charterer"]
        environment = {**os.environ, "KEELROW_TOKEN": self.token}
        with subprocess.Popen(example, env=environment, stdout=subprocess.PIPE) as feed:
            try:
                assert feed.stdout is not None
                self.assertEqual(json.loads(feed.stdout.readline()), [])
                self.buy("A")
                self.buy("B")
                reports = (json.loads(line) for line in feed.stdout)
                self.assertIn([6], ([row["net_lots"] for row in rows] for rows in reports))
                self.sell_in_a_portfolio()
                self.assertIn([2], ([row["net_lots"] for row in rows] for rows in reports))
            finally:
                feed.kill()
        listed = self.node.contracts(ContractQuery(party="charterer", page_size=1))
        self.assertCountEqual([contract.reference for contract in listed], ["A", "B", "P"])
