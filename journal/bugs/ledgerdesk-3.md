# A hub never listed a channel that was opened and claimed while it was away

**Found by** a model, in [the outside check](../promises-of-0.9.0.md).

**Cause.** A party recorded a channel that it had not chosen only if that was still usable when it first saw it. So its list depended on when it had run.

**Fix.** It records any such channel, within the same bound of 10,000. One that is claimed already does not count as the successor of a lost channel,
or the neighbour's next channel would not be refilled.

**Test.** `ReportsTest.aHubListsAChannelThatWasOpenedAndClaimedWhileItWasAway` failed before the fix, with the window open and with it over.

**Cost.** A node that missed such channels under an earlier release lists them at its next start, with events that move no money.
