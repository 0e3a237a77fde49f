"""Prints a desk's net positions as a line of JSON, and again after each of its events.

They cover its forwards and its portfolios.
Arguments: the node's URL, or those of both copies with a comma between them, and the party.
The token is in KEELROW_TOKEN.
"""

import json
import os
import sys

from keelrow import Client
from keelrow.v1.common_pb2 import Forward
from keelrow.v1.queries_pb2 import EventQuery, PartyQuery
from keelrow.v1.results_pb2 import BookQuery


def report(node: Client, party: str) -> None:
    book = node.read(lambda calls: calls.GetBook(BookQuery(party=party)))
    if book.portfolios_left_out:
        sys.exit("The node has lost events, so it cannot give the portfolios' positions.")
    rows = [
        {
            "index": row.index,
            "publisher": row.publisher.name,
            "unit": Forward.Unit.Name(row.unit).lower(),
            "month": row.month,
            "net_lots": row.lots_bought - row.lots_sold,
        }
        for row in book.rows
        if row.lots_bought or row.lots_sold
    ]
    print(json.dumps(rows), flush=True)


def main(url: str, party: str) -> None:
    with Client(url, os.environ["KEELROW_TOKEN"]) as node:
        # The height is read first, so that no change falls between the report and the events.
        height = node.read(lambda calls: calls.GetSummary(PartyQuery(party=party))).height
        report(node, party)
        for _ in node.events(EventQuery(party=party, from_height=height)):
            report(node, party)


if __name__ == "__main__":
    main(*sys.argv[1:])
