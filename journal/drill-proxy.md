# How the drill cuts and delays traffic

**Problem.** A drill isolates processes, silences a hub and adds a round trip, without root and
without a fault switch in the node.

**Options.**

1. Firewall rules or network namespaces need privileges. Not built.
2. A proxy in front of each listener cannot tell who is calling, so it cannot cut what one process
   sends. Not built.
3. A SOCKS5 proxy for each process knows both ends of every connection, and is a setting that an
   operator may want anyway. It is used only if the scenario needs it.

We built the third twice, and ran `scenarios/faults.toml` (200 updates a second, 4 ms round trip)
once with each, on a busy 32-core machine. The figure is the whole driver in the first phase.

| proxy | driver | update p50 |
|---|---|---|
| blocking sockets, a reader and a writer on virtual threads for each direction ([source](alternatives/drill-proxy/SocksProxy.java)) | 1.5 cores | 60 ms |
| Netty, two event loops for all connections | 0.6 cores | 61 ms |

We had guessed that virtual threads would be cheap enough. Each chunk there wakes a thread when it
is read, when it is queued and when its delay is over. We kept Netty.

A cut holds bytes and closes nothing, as a real partition does, so each process must notice the
silence by itself.
