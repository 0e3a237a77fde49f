# A hub used up a sleeper's notice, and a settled lease earned for 16 more days

**Found by** a model that tested 0.8.0.

**How it showed.** Two desks settled and switched off. Their hub emptied each channel into an invented lease's pot while that desk's notice was open.

**Cause.** The ledger counted a notice as given when its window opened, and did nothing if it could draw no pot at the end. Three more ways led there:

- A hub shortens a term, and keeps its extension back until the notice has ended.
- The other end chains notices on a channel that is short, which keeps the sleeper's out.
- A hub hands off fast just after a short term's deadline. That pot keeps the notice out until it expires, and then goes back.

**Fix.** From edition 5, such a notice or pot [stops the interest](../stopped-interest.md), and the notice is taken again once it can hand off.

**Tests.** `SpoiltNoticesTest` has all four ways. On real processes the interest stopped 984 blocks after the settlement, against a bound of 1,080.

**Seed 7263069** showed a spent notice, but failed for another reason. Its end sent the hand-off at block 116, nine before the deadline. That waited
behind dozens of others on a ledger with three places a block, so the end had to close its channel. `OptionAudit` counted that as idleness. It now leaves
out each full block while the end's hand-off of that lease is good.

**A wrong guess** was that this end had waited past the deadline for a close. It had not, but an end could, as a directed test showed. An end now hands
off a spare lease a third of a window before its deadline.

**Left.** A ledger has the bug until it moves to edition 5.
