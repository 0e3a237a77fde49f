# desk-5: a strip's matured month was priced again

**Found by** a model that tested a desk's work of 0.5.0 on real processes.

**How it showed.** On a handed-off strip January had matured at a gain of $30,000. A later unwind of every month made it pay $10,000, and a top-up
made a capped January pay $90,000 in place of $60,000.

**Cause.** A month keeps its lots until the nodes free it, and `strip.1` lets an unwind or a top-up act on any month with lots. A handed-off strip's
months were never freed, and others were open to this for up to three hours.

**Fix.** Two parts, both in the party, so `strip.1` is unchanged. Neither end asks for, approves by trust or signs a step that changes what a matured
month pays: `StripRules.reopened` compares each such month's payout before and after, and `ContractSteps` asks it for every step that it applies. And
a handed-off strip's months are now freed like any other's, without going back to hubs, so that it can still be unwound and topped up.

**Test.** `StripsTest.noStepChangesWhatAnEndedMonthPays`, `anUnwindThatWasAskedBeforeAMonthEndedIsNotSignedAfterIt` and
`aHandedOffStripFreesAnEndedMonthAndStaysOnTheLedger`. The first replaces a test which expected such an unwind to wait for a person.
Since [caller-3](caller-3.md), the tester's script needs `--confirm`. A second model read that copy, and found it as strict.

**Cost.** For up to three hours after a month matures, or while the other end is away, such a step is refused and must be asked again. A step on later
months alone, and a settlement, are still taken.

**Wrong guesses.** Refusing alone would have barred every top-up of a handed-off strip with a capped month for the rest of its life. Freeing the month
inside the owner's request was dropped, because a top-up names the collateral of the lots that its maker saw.
