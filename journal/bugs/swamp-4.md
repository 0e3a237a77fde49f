# A burst of marks closed honest channels

A model that tested 0.8.0 found it. After 40 s of too many marks on leases of 150 s, all 1,500 leases were handed off and 86 channels closed.

**Cause.** Renewals and payouts [waited behind marks](swamp-1.md) in a node that [had almost stopped](swamp-2.md). A party judged whether it was behind by its agenda
alone. So one with minutes of unread mail closed channels on hubs whose payouts were in that mail. k1-9, in which waking ends closed channels on overloaded cores, had that
symptom too, but was never traced.

**Fix.** Those two bugs' fixes keep the queue short. Beyond them, each block tells a party how long answers have lain unread in its node. Over a third of a window counts as
being behind, and no wait for a neighbour then ends until a window after that mail is read. A neighbour can keep sending, so this adds six hours at most.

**Wrong guesses.** We first took it to be enough that old mail counts as being behind. But an overload gives each wait its grace only once, so a node that had never slept
still closed its channel, with the payout unread. We also first told a party the mail's age when it was flushed. One with no other work would not hear of it until the mail had been read.

**Test.** Three cases of `WakingEndTest` hold an end's mail in its node. They replace one that was expected to fail, in which that mail was lost for six windows. No end can tell
that from a hub that will not pay.
