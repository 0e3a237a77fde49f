# known-12: a stranger's free requests to open put a node over its quota

**Found by** a model that tested 0.5.0's admitted limits on real processes.

**How it showed.** With a quota of 4 MB, 8,000 requests that expired unanswered took 6 MB at the keepers, and the node's own opens were then
`OVERLOADED`.

**Cause.** Requests to open were bounded for each party and not for the node, by numbers that did not depend on its quota. One that fails is kept for
90 days like any contract, with two events. A node learned of its quota only once it was over it.

**Fix.** Each keeper tells its node once a second how much room is left, and the node takes the middle of the three figures. `InvitationRoom` counts
the waiting and failed requests of all the node's parties against that, at 4 kB each. A sender gets a quarter of the places that are left, and none
when there are none. An account that the party trusts by name is not held to it. All requests are set against the room, also those that the keepers
have counted, since a keeper counts only its files and can be far behind.

**Test.** `SafeDefaultsTest.aStrangersInvitationsTakeOnlyAShareOfTheNodesRoom` gives the node a room of 4 MB, and restarts it.
It is narrower than the test that it replaced, which set no quota and would still fail.
`manyStrangersCannotTakeMoreRoomThanThereIsNorKeepATrustedSenderOut` and `KeeperServerTest.anIdleNodeIsToldHowMuchRoomItHasLeft` hold the rest.
`RoomOnNetworkTest` follows a quota from real keepers to a party, and failed when the node did not pass its room on.

**Cost.** With 500 MB of room, one account that is not trusted by name can have about 24,000 requests waiting or failed, where it could have 100,000
failed. Many accounts can still use up the places, and so keep out other strangers for 90 days. The limit holds from a second or two after a start, and
only once two keepers run 0.6.0. The new message has the bytes of one that a node of 0.5.0 ignores, and a node of 0.4.0 is not sent it.

**A wrong guess.** Dropping the expired records is not enough: by the sizes in the report, the events alone would come near that quota.
