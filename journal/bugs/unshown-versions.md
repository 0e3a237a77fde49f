# The audit took a version that had never counted for one that should have won

**Found by** two full-size runs of `naps.toml`, in which a node of traders is paused among 300 resizes a second. **Both times we changed the audit, and not the protocol.**

**How it showed.** In the first run, nine leases were "decided on less than their first end holds". A shorter run with a fuller message showed one more: a lease voided
on an empty claim, whose first end held its first term. In the second, six leases were handed off although their first ends held complete closes. No money was lost, and no contract was killed.

**Cause.** The first end signs every version last, and its signature may not leave before it is saved. If it is paused in between, nobody else can have the version. The hubs rightly
void the lease or hand it off, and the end finishes its writes when it wakes. It never relies on that version, and signed it only because it was content for either to stand.
But the audit compared the verdict with whatever the first end exports. No protocol can close this gap, since somebody must sign last.

**Evidence.** The nodes' records of those runs were gone, so their cause is inferred. We repeated the second failure in a smaller drill, with a log line at each step. All three of its
violations had this course.

| step | when |
|---|---|
| The first end signs the close. | At block 80, in the last second before its pause of 90 s |
| It makes the write that shows the close to its keepers. | Just after the pause |
| Its hub gets the close. | Just after the pause, at block 275 or 276, when the hand-off had been judged |

**Wrong guesses.** For first terms we blamed a pause between [a sealed write and a showing write](unsaved-signatures.md), but in the simulator a first term took one write. We then
excused first terms alone, and did not ask what else the first end signs last. For the closes we blamed the waking rule and queued moves, which had changed since the last clean
run. Neither has a part in it. The clean runs were overloaded, with resizes taking 3 to 8 s against 0.45 s, so probably no close was at that step when the pause came.

**Options.**

| option | why not, or why |
|---|---|
| A node forgets a version that has lost. | That would blind the audit to keepers that really failed to answer. |
| A node records whether each version counted. | That is one more write for each close, only for the audit, which would have to take the node's word. |
| The audit goes by its own record of faults and blocks. | Chosen. |

**Fix.** `UnshownVersions` has one rule for first terms, renewals and closes, and [the audit's comment](../../lab/src/main/java/org/keelrow/drill/audit/package-info.java) gives its limits. It is stricter than the old one for first terms, since
the outage must be unbroken, no cheat may have made the claim, and the hub must have been up.

**It is looser for closes and renewals, which had no excuse before.** It would miss keepers that fail to show a version if the end went down within three windows of the draft, stayed down, and its
running hub did not answer either. An end sends a version to its hub before it shows it to its keepers, so that takes a lost message or a second bug. Every party's money is still checked against the verdict.

**Made stricter in 0.9.0.** That argument needs an honest hub, so a cheating hub's silence now counts as an absent one's. And a renewal is not excused if the
end's own event shows that it had the term a third of a window and 5 s before it went down. A close has no such event, so it keeps the three windows.

One wrong answer of the node came to light beside it. After a lost renewal, `GetLease` gave that renewal's rates with the verdict's interest, so the interest could not be recomputed. It now gives the term that stood.

**Why the simulator was silent.** Its checks go by what keepers could read, so they rightly pass this case. But it had no pause either, and faults at random moments seldom hit a gap of a few ticks.
Even a first try at aimed pauses lost no close in 300 stormy seeds. `Pauses` now favours closes and renewals, and long pauses. Two of those seeds reach the case, and the suite requires that some do.

**Tests.** `UnshownFirstTermsTest` and `UnshownClosesTest` stop the first end at each point, and audit the money. A close loses exactly when neither the hub nor a keeper has it.
`UnshownVersionsTest` and `PlantedErrorsTest` check the excuse's limits, and `ViewMappingTest` the term that is shown.
