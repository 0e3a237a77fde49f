# read-6: leases that never armed kept newcomers out, and a restart forgot what a neighbour had cost

**Found by** a model that read 0.5.0's documents. Both halves were shown in the simulator, and not on real processes.

**How it showed.** A neighbour that first failed with large opens and then filled half of a hub's onward channel with small ones had a newcomer's open
refused as "too busy", with 60% of the channel free. It paid nothing. And with one restart, torn opens cost a hub 130 cents where the bound is 64.

**Cause.** All neighbours that borrow nothing yet shared one half of the channel, and one rest after large leases had failed. The fees that a neighbour
had cost were kept only in memory.

**Fix.** A neighbour whose lease has failed to arm is *failing* on that channel for a lease length. Its unarmed leases, and the rest that they bring,
count only against other failing neighbours. I did not give each neighbour a rest of its own, since ten accounts could then hold the channel all the
time. Each whole fee that a neighbour costs is saved in a record of its own, in the batch that learns of it.

**Test.** `TornOpensTest.opensThatNeverArmDoNotKeepANewcomerOut` and `aRestartDoesNotRenewWhatTornOpensMayCostAHub`, which failed before.

**Cost.** A hub has a new kind of record, one for each neighbour that has cost it a fee. A restart still forgets less than a cent, and who is failing,
which the next failure shows again. An honest neighbour whose lease has failed shares with the failing, as all did before. A fresh account, at $6, can
still take the newcomers' half until its first lease fails. While it does, unarmed leases can hold more of a channel than before.
