# known-11: replicas with slow disks or links elected nobody

It was a known fault of 0.5.0, which a model then showed on the real system. With 1.1 s a sync, no block came in 45 s, and no replica said why.

**Cause.** A vote needs a sync and a round trip, and the election timeout was fixed at 0.5 to 1 s.

**Fix.** Each replica times a sync and a round trip to each other every second, and its votes and appends too (`Delays`). The upper end of the timeout is five
times the longest, from 1 to 10 s (`ElectionTimeout`). The limits for an append and for a stalled disk grow with it. Replicas warn of `disk_slow` and `link_slow`.

Ratis reads its timeouts once, so `ElectionTimeout` replaces one private field by reflection. A release of Ratis without that field fails at the start of
every replica, and so in every test. A long fixed timeout would have slowed every failover. Growth after failed elections would have slowed the recovery from
every outage. The lower end stays, because it paces heartbeats, and a slow leader would otherwise look dead to quick followers.

**Tests.** `SlowDiskTest.replicasWhoseVotesTakeOverASecondElectALeaderAndSayWhatIsSlow` fails on the old code. The script holds, with 11 blocks in 45 s, and with 5 at 1.6 s a sync.

**Cost.** Each replica makes one more sync a second. A starting replica must outwait any election that holds its earlier vote, unless it hears from all the
others. So with one of five down, a second now takes 10 s to join, where it took 1 s. A ledger of three always hears from both others.
