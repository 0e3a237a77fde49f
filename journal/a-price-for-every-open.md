# A price for every open

**Problem.** An open that named no price [kept a height](rates-that-were-shown.md), and used no hub that had raised its rate since. That bounded no
price. Rows paid 16% for 8% when a hub was busy ([firm-1](bugs/firm-1.md)), and 40.5% to avoid 24.01% ([firm-4](bugs/firm-4.md)). One was refused at 23%
though its import had seen 24% ([firm-3](bugs/firm-3.md)).

The options were weighed on paper, and only the chosen ones were built.

| limit | verdict |
|---|---|
| The height, and each hub's rate then | Mends only firm-3. A hub that was always dear has not risen. |
| A quote's price and a margin | Whatever margin lets an open go round a hub can also be collected by the owner of two hubs. |
| **The price that a quote would give** | Chosen. The party sets it when it takes an open, and a row stores it at its import. |

We had turned a price down because a hub that offers 0% and carries nothing would stop every row. That was the wrong thing to fear more: it costs a
second import with `--accept-rate`, and the height cost interest for a contract's life.

**The trade-off.** An open that names no price no longer goes round a dead or full hub by itself, if that costs more. It fails with `RATE_TOO_LOW` and the
other price. Once the hub is known to be silent, the next open is priced without it. A program that wants the detour names its limit, as the simulator's
tests of dead hubs now do. An open that names neither a price nor a path also costs one more search for a path.

## An open that has no price

There may be no path at the import, and 0.8.0 stored no price.

| option | verdict |
|---|---|
| The cheapest path when it is next looked at | A hub can raise its rate first. |
| The same, if none of that path's hubs has risen | That is firm-4 again: a large rise makes the dear path the cheapest. |
| Wait for another import | Safe, but an upgrade would stop every standing row. |
| **The cheapest path, if no hub at all has raised its rate since** | Chosen. The directory keeps one height in place of one for each hub. After a rise the desk names a price. |

## A busy hub

An open has four tries. While a cheaper path was only busy, it waits and asks that one again, and takes a dearer path within its limit only on the last try.
A move may have a deadline, so it waits only if the other path is over its limit. A row whose four tries fail is offered again.
