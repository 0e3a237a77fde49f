# A second end that had missed a lower rate would not sign the close

**Found by** a model that tested 0.7.0.

**How it showed.** A lease was renewed at a lower rate while the second end was off. After a later settlement it did not close, and was handed off.

**Cause.** Every party took its held term as the least that each hub may get. Since mandates, the second end's term can be out of date.

**Fix.** The second end sets no lower bound. It neither pays nor receives interest, and each hub checks its own before it signs.

**Test.** `MissedMailTest.aSecondEndThatMissedALowerRateSignsTheClose`, which failed before the fix.

**Cost.** None. That end still shows the old term until it is due.

**Not chosen.** It could ask for the present term when it cannot agree. That adds a round trip for a check that protects nobody.
