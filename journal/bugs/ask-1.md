# ask-1: a request that was refused for reusing a mark's id happened on a later repeat

**Found by** a model that read the code. The simulator then showed it.

**How it showed.** A settlement under the id of a mark that was under way got `REQUEST_REUSED`. Its repeat was carried out once the mark had been
forgotten, 15 minutes later.

**Cause.** Such a refusal has no record of its own, and rests on the mark's, which is then kept for 90 days. Two things undid that. Filing the
finished mark wrote a brief record over the kept one. And the sweep went by the saved record, so it deleted one whose keeping was still being saved.

**Fix.** Filing completes a record that is there, and the sweep passes over any that is in memory.

**Tests.** `ReusedIdsTest.aRequestThatWasRefusedWhileAMarkWasUnderWayStaysRefused` and `soDoesOneWhoseRefusalIsBeingSavedAsTheMarkIsSweptOut`. Both
failed without the fix.

**Cost.** A mark that needed approval, or that went through on a second try, is remembered for 90 days in place of 15 minutes.

**Wrong guesses.** None.
