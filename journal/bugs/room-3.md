# room-3: a stranger can keep a margin step off hubs that do not lend to its contract

**Open.** An attempt cured the case that was shown, but only by loosening a hub's bound. [The design](../protective-work.md#what-is-left) has what else was considered.

**Found by** a model, while it fixed [brink-3](brink-3.md). It was shown only in the simulator, with each of the stranger's leases counted as 65,536.

**How it showed.** A portfolio was handed off, and its only path had two hubs. A stranger's larger leases along that path never armed, and used up what the second hub lets the first one cost it in 48 hours. The
call passed with no step. While the portfolio was still on those hubs, the step was made.

**Cause.** A hub keeps a place only for a contract that pays it interest. It cannot tell any other contract's lease from a cheat's, and it cannot check who is behind its neighbour.

**What it takes.** The stranger must do this on every path between the ends, and no hub may have a channel with both. With the usual limits that is over 16,384 offers for each pair of hubs, and 256 more for each $500 that
the first borrows from the second. Leases that merely hold a channel's share only delayed the step in four trials.

**A step without hubs.** The rules allow none. An end that is short must lock more money, only a lease can do that, and a lease has at least one hub. The ledger takes no addition to a pot. A waiver needs no hub, but leaves the
other end uncovered, so only owners may agree to one.

**What was tried.** [A second hub gives each first end four tries in 48 hours](../alternatives/tries-for-first-ends.patch) beyond its neighbour's limit, if the ledger shows their channel. The test then passes. We expected four other opens of
that desk to defeat it, but a try came back within the call. It was tried only in that test, and left out for these reasons, which are by reading.

- A neighbour could cost a hub four cents more for each channel that it has, where the protocol promises 64 in all. Tries that are taken out of the 64 can be used up by fresh accounts, which a hub cannot tell from the desk.
- It does nothing at a third hub. There a cheat could name every trader of an honest hub as the first end, and take all their tries.
- A desk's other leases take the same tries, so it saves only a few of one desk's portfolios in a day.

**Test.** `KeptOutStepsTest.andReturnsToThemAfterAHandOff`, which is expected to fail.
