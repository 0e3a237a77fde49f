# sly-3: a hub that keeps a trader's mail old can withhold its payout

**Open.** No fix has been tried.

**Found by** a model that tested 0.9.0 on real processes.

**How it showed.** The channel was still open long after `back_by`. The money came once the mail ended.

**Cause,** by reading. `Party.hasWorkFrom` takes any sender's old mail for the party's own backlog, and one branch that extends its waits has no bound.

**Test.** `OldMailTest.evenIfThatHubKeepsTheTradersMailOld`, which is expected to fail. One ping that stays unread stands for the flood.
