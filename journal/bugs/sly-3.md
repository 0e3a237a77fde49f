# sly-3: a hub that kept a trader's mail old could withhold its payout

**Found by** a model that tested 0.9.0 on real processes.

**How it showed.** The channel was still open long after `back_by`. The money came once the mail ended.

**Cause.** `Party.hasWorkFrom` took any sender's old mail for the party's own backlog. Mail of an hour then counted as a new sleep at every block, and mail of 22 s held `waitUntil` for ever.

**Fix.** Old mail is no absence. It puts off a wait only through `MachineContext.afterCatchingUp`, as a late agenda does, and for six hours at most. [The design](../bounded-patience.md) has the rest.

**What stays.** Those six hours, which 0.9.0 documented, are not part of `back_by`, and by reading each of several waits in a row can get its own. `OldMailTest.andAsSoonAsWithoutThatMail` is expected to fail.

**Tests.** `OldMailTest.evenIfThatHubKeepsTheTradersMailOld` and `oldMailPutsOffTheClaimForAnUnansweredPaymentBySixHoursAtMost`. One ping that stays unread stands for the flood.
