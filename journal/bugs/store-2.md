# store-2: a leader's slow disk shut out every client while blocks went on

A model that tested that part of 0.5.0 found it. With 3.1 s a sync at the leader, nodes and keepers fell behind, and a hub lost $50,000 to a stale claim.

**Cause.** Ratis commits nothing before the leader's own sync. Clients' appends gave up after 3 s, but the leader gave way only after 5 s with no sync, and
its ticks committed all the same.

**Fix.** No block is made unless a majority serves clients in good time, which is the rule of [store-5](store-5.md). `Watch` also compares the leader's disk
with the others'. If for two seconds of eight it lacks entries that a majority of the others had half a second before, the leader gives way. The measure is
relative, so replicas that are all slow keep their leader.

**Tests.** `BlockProducerTest.noBlockIsMadeWhileTheLogIsTooSlowForClientsToStayCurrent` and `SlowDiskTest.aLeaderGivesWayIfItsDiskIsSlowerThanTheOthers`
fail on the old code. The script holds, and so does its control.

**Cost.** One stall of about 2.5 s at the leader's disk now costs an election.

**Wrong guess.** My first version gave way without reporting `disk_stalled`, which an older test caught. The system was changed, and not the test.
