# Relays for members behind NAT

**Problem.** A node that nobody could dial got no offers, and said that it was ready. Most members have a laptop behind a router, and do not know what NAT is.
Only the last row of each table was built, so the others' costs are argued and not measured.

## What crosses the relay

| option | why not, or why |
|---|---|
| Sealed envelopes that a relay stores and forwards | It needs a second cryptographic protocol, with its own keys and protection against replays, and a disk quota at the relay. Parties repeat their mail anyway, so storing it gains nothing. |
| Punching holes | It fails on routers that choose ports at random, so it needs a relay too. |
| **The usual mutual TLS, inside a tunnel** | `Tunnel` is a Netty channel, so the handshake, framing, admission and rules for silence are the very code that sockets use. |

A window of 512 KB from end to end is the only flow control. It lets one paused reader hold up its writer and not the relay's connection, and it is also the relay's bound.
Tunnels have connections of their own, since a connection with mail is paused when a shard is full.

## Who the relays are

| option | why not, or why |
|---|---|
| The member's keepers | They have no directory by which to admit callers, and would have to be published. |
| The member's own hubs | Most members have one. The ends must still talk when it has died, which is when they re-route. |
| Any that the member publishes | Each change costs a fee and a block, and a member of an earlier release has published none. |
| A hash over all hubs | Anyone can register a thousand hubs that never answer. |
| **A hash over the 64 oldest hubs' addresses** | Both ends work it out, and new accounts change nothing. The rank depends on the hub's account number, which it cannot choose. |

We first meant to have a node find out whether it is behind NAT. It cannot: its own network may dial it while the rest cannot, and a probe of itself proves nothing. So every node attaches.

## Figures

On three crowded cores, over loopback, in the last three of four rounds: a round trip of 300 bytes took 334 to 601 µs through a relay, and 223 to 436 directly. The relay spent 49 to 109 µs of CPU on each lone frame.
One tunnel carried about 220 to 290 MB a second.

`system/nat-check` puts two members behind routers with random ports, which forget a connection after 10 s. Times are of whole commands, which take about 1.2 s by themselves. Each column is one run.

| step | first run | with keep-alives every 4 s |
|---|---|---|
| A mark between the two | 1.4 s | 1.7 s |
| The same after 45 s of quiet | 1.3 s | 1.2 s |
| The hub calls a member after that quiet | **19.7 s** | 2.5 s, with a block |
| A mark while one hub's node is frozen, and then the other's | 11.5 and 8.0 s | 8.9 and 12.0 s |
| A mark as a router comes back at a new address | 1.6 s | 1.9 s |

**Our wrong guess** was that the attachments were all that had to stay alive. The hub still had a direct connection that the member had dialled, preferred it, and took two frames and 8 s to find it dead.
TCP's keep-alives came only after 20 s. They now come after 4 s on a connection that leaves a private network.

## When many nodes are down

A node that is down looks like one behind NAT, so its callers tried its eight relays, and again a second later. That grows with the square of the network. Among 1,000 machines, with 50 down, 750 callers
would each have mail for about 25 of them. At a call every 2 s that is 1,200 frames a second for each of the 64 oldest hubs, whose single cores are full at about 5,000 packets. A first dial that takes over half a second
starts a call too. We found this by reading, and those figures are arithmetic.

| option | why not, or why |
|---|---|
| Back off for each peer | The first rounds are the worst, and it does nothing about them. |
| Never relay to a peer that was once dialled | A laptop leaves the office. |
| A fixed rate for each node | One with hundreds of live peers behind NAT would take minutes to reach them. |
| **Two calls at a time, and a failure keeps its slot for 4 s** | Live peers go at the speed of their handshakes, and those hubs get at most 47 frames a second. A peer with port 0 needs no slot. |

The price falls on a member that lists a private address and comes back: a caller may need 2 s more for each other such peer that is down.

## What is left

- Failing over waits for the usual 8 s of silence, and then for the party's next repeat. Sending over two relays at once would cut that, for twice the traffic.
- A relay that delays each frame by just under 8 s is never given up.
- Mail to a node with a standby behind NAT stays relayed, since such a peer is known by the greeting on a connection that the sender made.
- No run had more than six nodes. The 1,400 attachments at 30,000 nodes are arithmetic.

## The details in 0.7.0

| the node's listed address | how mail reaches it |
|---|---|
| One that the sender can dial | Directly. |
| One that does not answer within half a second, such as `192.168.1.2:7400` | Through a relay. The sender tries the address again every 30 s. |
| Any with port 0, as `join` gives a member with no `--listen` | Through a relay, at once. |

A node that gets mail through a relay dials the sender when it replies. If that works, both use the direct connection from then on, unless either
has a `proxy`, or the one behind NAT has a standby. So a member's traffic with its hub is direct, and only that between two members behind NAT stays
relayed.

A node and its callers work out the same list of eight relays from the directory. They are drawn, by a hash of the node's identity, from the 64
longest-listed addresses of hubs. Where hubs have fewer than eight, other nodes fill the list. Since 0.8.0 [the list goes on](bugs/wild-1.md) past
relays that do not answer.

- Every serving node stays *attached* to the first three that answer. It writes to each every 4 s, so that no router takes those connections for idle.
- A caller tries the relays in turn, a quarter of a second apart, until the node proves its identity through one.
- A tunnel that goes silent is given up like any connection, in about 8 s. Its relay is then tried last.
- Of two copies of a node, the one that started to serve later gets the calls.

A node with a private address or none that reaches no relay has [the problem](../docs/runbook.md#problems) `relays`.
