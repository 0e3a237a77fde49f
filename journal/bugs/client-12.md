# client-12: a busy client never noticed a dead connection

**Found by** a model that tested that part of 0.5.0.

**How it showed.** A stream that sent a mark each second had not ended after 150 s.

**Cause.** Each write puts Armeria's ping off.

**Fix.** `SilenceWatch` counts only reads. It pings a connection that has been silent for 15 s, and closes it after 30 s. The Java client and the node
both use it. A plain limit on silence would also have closed healthy connections whose commands wait.

**Test.** `DeadConnectionTest`, for a dead connection and for a healthy one with no results. The node's side has no test with a busy connection.
