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

## What is left

- Failing over waits for the usual 8 s of silence, and then for the party's next repeat. Sending over two relays at once would cut that, for twice the traffic.
- A relay that delays each frame by just under 8 s is never given up.
- Mail to a node with a standby behind NAT stays relayed, since such a peer is known by the greeting on a connection that the sender made.
- No run had more than six nodes. The 1,400 attachments at 30,000 nodes are arithmetic.
