# hold-2: a node whose keepers were away blamed the other end for its own unsent mail

**Found by** a model that tested waits on real processes, before 0.6.0 was released.

**How it showed.** Two of a node's keepers were paused for 260 s as it paid $1. When they resumed, it froze the contract, whose other end had never been
away.

**Cause.** A party runs on while its mail waits for a save. Its waits gave grace after a start or a pause, but knew nothing of saves. So the claim was
decided during the outage, and left together with the mail that it was waiting on.

**Fix.** In each block in which a batch has been unsaved for over a window, the party counts as having just resumed (`LedgerTime.cannotSave`). Every
wait that uses `waitUntil`, `outOfTime` or `resumedAt` then lasts a window beyond the save. The party does all its other work as before, so its
answers to claims and its hand-offs before a deadline are not put off.

**Test.** `UnsavedWaitsTest`.

**Cost.** After such an outage, a claim on a party that really is silent comes a window later.

**Wrong guesses.** `fellBehind` looked like the call to use, but it gives `outOfTime` one window from the start of a spell, which a long outage uses
up. The first test stopped the keepers before the payment's ping had left, so nothing was signed, and it passed without the fix.
