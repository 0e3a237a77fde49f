# limit-3: a planned folder began a second, empty log at new keepers

**Found by** a model that tested 0.7.0, from a caveat in the manual. A node was put back from its planned folder while its keepers were away, and was
given new ones. It served at once, and a repeated transfer paid $50,000 twice.

**Cause.** The note that lets a node begin its log named no keepers, so any four blank ones bore it out.

**Fix.** It names them, and counts only beside a quorum of those. [The decision](../what-a-note-proves.md) has the options, a wrong guess and the cost.

**Test.** `HiddenSaveTest.aDiskFromBeforeTheFirstStartBeginsNoSecondLogAtOtherKeepers` fails without the fix.
