# crossing-1: lost proposals closed an honest channel

**Found by** the simulator, in seeds 2762 and 710301. It has not been shown on real processes.

**How it showed.** `LEAVES_ALONE` failed on a lossy network with no cheat. Two proposals of a channel crossed, the winning one was lost twice, and the channel was claimed while both parties
answered pings. `SchedulesTest` ran on to the first seed, because no payment had come from a pot before it.

**Cause.** Since 0.9.0 a repeat is held back while its first try may lie unread. After a crossing both parties hold back, and only the winner's repeat can help, so few tries fit into the wait.

**Fix.** A party that gets a losing proposal does not hold its next repeat back. That keeps the usual pace, so a neighbour cannot draw more. It gives more tries, and enough losses in a row still close a channel.

I first blamed the fixes of margin steps, and took them out. The seed failed all the same.

**Test.** `SchedulesTest.aCrossedProposalGoesAgainInTime`. Any change to those seeds' course may take the case away, and no directed test has it.

**Cost.** After a crossing, a proposal that is only late may be sent once more for each of the neighbour's. An exit [has no crossings](../no-wait-makes-work.md#each-changes-gain), and so does not pay that.
