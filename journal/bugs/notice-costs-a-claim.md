# A notice took no bond, yet made the other end pay a fee and post one

**Found by** a model that read the fix of [caveat-1](caveat-1.md). No release had it. Another model showed it in the simulator.

**How it showed.** A cheat gave a notice that awaited a version which did not exist, and the honest end claimed the contract. An end that was paused for four
blocks also froze its contract, for a notice that lapsed. So did a stalled end that woke to its own keepers' notice.

**Cause.** An end must sign and confirm nothing while a window may freeze its contract. Its only way to stop was to decide on a claim, which cannot be undone.

**Fix.** `ContractState.isHalted` covers both a claim and an open notice that may freeze. A halted end sends no claim for that, since the notice freezes the
contract by itself, and it goes on if the notice lapses. Nothing of that is saved, because a start reads every open window before it signs.

**Other options.** A bond for notices would be burnt by stale keepers, or else never burnt at all. A saved claim that is held back until the window ends would
still freeze the contract after a lapse.

**Tests.** `NoticesTest.aNoticeThatHasNoAnswerCostsTheOtherEndNoClaim`, `anEndThatReadsALapsedNoticeLateGoesOn` and
`OptionsTest.theKeepersOfAStalledEndDecideItsStepAndItClaimsNothingMore` failed before the fix. The mutation `signs-under-notice` takes the halt out.

**Cost.** The lease is handed off at the freeze, which is up to a window later. That hand-off costs what it does after any claim.
