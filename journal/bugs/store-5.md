# store-5: a leader that nobody could dial went on making blocks

A model that tested that part of 0.5.0 found it. With the leader's port shut inbound, no client could use any replica, blocks went on, and a hub lost $50,000 to a stale claim.

**Cause.** The leader made a block whenever it led. Its heartbeats went over its own connections, and the followers' entries over theirs.

**Fix.** `BlockProducer` has one rule for this and [store-2](store-2.md). A block is made only if a majority of the replicas has each answered a client's
`Probe` in good time since the last block. A leader whose probes keep failing gives way. Replicas of 0.5.0 answer probes already, so the rule holds during
an upgrade once the leader is new. A replica whose own appends keep failing says so. Also, a replica that cannot be dialled now collects its calls over
its own connection (`Relay`).

**Tests.** Both cases of `BlockProducerTest` fail on the old code. The script holds, and so does its control. No test of its own covers the leader that
gives way after failed probes. The simulator has no replicas, so it could not have seen this.

**Cost.** Each block takes up to one more empty entry for each replica, and a ledger that is too slow for its clients now stands still. Each replica keeps
one request open at each other. There are two new requests between replicas, which an old replica refuses.

**Wrong guess.** I first thought that giving way was enough. The old leader then never heard of another block, so the ledger had lost a replica to a
firewall rule, and the script, which watches that replica, never ended. That is why `Relay` exists.
