# twin-13: a node that got its standby while it was down refilled keepers from its old disk

**Found by** a model that tested 0.7.0. The standby confirmed $5,000, the keepers lost their disks, and the first copy served without that payment.

**Cause.** Whether a stop was the log's last was decided at the stop, by the config of that time.

**Fix.** A node that reads of another copy in its config first rewrites such a note as an ordinary one, so it stays so if the standby is removed
again. `recover` reads the note in the same way. Having `keelrow standby` rewrite it would have missed a config that was edited by hand.
See [the decision](../what-a-note-proves.md).

**Test.** `WaitingNodeOnNetworkTest.aNodeThatGotAStandbyWhileItWasDownRefillsNoKeepersUnasked` fails without the fix.

**Cost.** One read of a small file at each start and each change of the config.
