# Dialling without the name service

## The problem

A running process needs no name service, since its connections are up. But a follower of the ledger makes a new connection whenever it changes
replicas, and each dial looked the name up again. So an outage of names that nobody noticed, with a stall of 5 s, blinded a hub's node and its three
keepers together, and a stale claim took $50,000 ([the bugs](bugs/names-and-dials.md)). A name service can fail in three ways: it says that there is
no such name, it does not answer, or it gives a wrong address. A process may also restart during any of them.

## The options

Only the last was built. The others' times are worked out from the timeouts, and were not measured.

| option | why not |
|---|---|
| Have the JVM serve stale names (`networkaddress.cache.stale.ttl`). | It is one line. But it believes a wrong answer, and forgets all at a restart. |
| Follow blocks on the standing connection, with no new dial. | It mends the first case only. A cut of 8 s closes that connection too. |
| Dial the last address if the look-up fails, as the report asked. | A look-up that hangs fails only after the resolver's timeouts, commonly 10 s. A follower gives a replica 0.75 to 3 s at first, and then starts afresh. A wrong answer never fails. |
| Try the name's addresses, and then the last one, in turn. | A silent address costs the 7.5 s of a handshake, which is again more than a follower waits. |
| Try the last address first. | It is the quickest. But after a move, an old copy that still answers would win at every dial. |
| **Race them, 250 ms apart, as RFC 8305 does for the two families of address.** | Chosen. |

`Dial` waits up to 250 ms for the name. It tries the name's first address, then the one that last worked, and then the rest. If the name still
includes the last one, that goes first. A refusal starts the next at once. The first route on which the peer proves its fingerprint wins, so a
remembered address can never lead to a stranger. An outage thus adds at most 250 ms to a direct dial. An IP address needs no look-up, timer or thread
before it is dialled.

## What follows from it

- **The book is on disk, and there is one for the process.** A process has several transports and up to three ports. A port on a name needs the book
  as much as a dial does, or a restart fails at `listen`. `monitor.url` now has an IP address, or `status` could not ask during the outage.
- **Look-ups have platform threads.** They ran on virtual threads, where a native call holds its carrier. The config's names have threads and room in
  the book of their own, since anyone can publish a name.
- **A peer that has only ever dialled in** has no address in the book, so the one that it came from is noted.
- **A node's probe of its own listing does not use the book.** Otherwise a name that was withdrawn would seem to work for ever, and the node would not
  publish its new one.
- **A failed dial is a warning.** A process does without any one peer, and a node must not stop being ready because a stranger is down.

A name that is loopback on its own machine could be made to work by listening on every address. That would open a port more widely than its operator
wrote, so it is reported instead, and is a fault once the process has reached another machine.

## What it does not cover

A process with an empty data folder knows no address. A name that only the proxy can resolve depends on the proxy's name service. A peer that moves
during an outage is found when the outage ends. Each of these shows as `cannot_dial`, or as a refusal to start that gives the name.

## The details in 0.7.0

Up to eight of a name's addresses are tried. Each process notes in `data/addresses` where every name last worked, its own and its proxy's included. It
needs the name service only for a name that it has never used, for a host that has moved, or after losing its data folder. A name that it cannot
resolve itself is left to its proxy, if it has one.
