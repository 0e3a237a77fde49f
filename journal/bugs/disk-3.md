# disk-3: a keeper counted on the head that its peer gave while that one's files were aside

**Found by** a model that tried to break the keepers' fixes for 0.6.0. It is a gap in the fix of [retry-1](retry-1.md).

**How it showed.** Two keepers held a confirmed $50,000, and set their files aside in an outage of reads. One took its files back, and its reads failed
again. The other two then counted, and a node with an empty disk started without the payment.

**Cause.** `Peer` kept the lowest head that a peer had ever given, also from a summary that said that its head proved nothing. That warning was
forgotten with the next summary, and the head was not.

**Fix.** Such a summary sets no target for a merge, unless its sender holds this keeper's idle pledge, which one that is mending cannot. It still counts
as an answer about promises, so a running node brings two such keepers back as before.

**Test.** `LyingPeerTest.theHeadThatAPeerGaveWhileItWasBlankDoesNotCountOnceItHasItsFilesBack` is the port of one that failed before.

**On processes.** That model's script then ended with no verdict, because the node waited: both keepers had caught up for other nodes, which is what is
left of [disk-1](disk-1.md). In a copy of the script the operator put their files back, and the node started with the payment.

**Cost.** A keeper that waits for a peer's pledge to end now catches up to that peer's later head.

**Not changed.** The report also names `Hearing`, which keeps a mending keeper's head, and an unreadable `last-save`, which is taken for a missing one.
By reading, neither loses a save now. A node adopts only what reaches the heads of two keepers that count, so it is no worse off than with an empty disk.
