# Once a member behind a router had changed its address, its hub's mail to it stayed relayed

A model that tested 0.7.0 found it. After a laptop's private address had changed, five opens sent 5 to 15 KB through relays, against none before.

**Cause.** After a move, `SinglePeer` ignored every connection that the member made, since it might be the old copy's. The hub's own dial could never succeed.

**Fix.** A node names its own address on each connection or tunnel that it makes. A moved peer's connection counts if it names the listed one. The report
suggested epochs, but a hub that has not yet heard the new copy's epoch could not tell that the old copy's is old.

**Test.** `PeersTest.mailForANodeThatHasMovedBehindARouterTakesItsOwnConnection`.

**Cost.** One small frame for each connection.
