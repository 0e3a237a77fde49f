# file-6: the audit trail gave the whole of an import that was cut short

**Found by** a model that read the code while it fixed [retest-4](retest-4.md). A test with a scripted party then showed it.

**How it showed.** 2,000 of 2,500 rows were saved. The trail said `DONE`, with "2500 rows changed".

**Cause.** The only entry was written before the rows were saved.

**Fix.** That entry has no outcome, like that of a command that is asked for. Each part gets a `DONE` entry, with its rows and its `at_risk`, once it is saved.

**Test.** `BlotterTokensTest.anImportThatIsCutShortCountsOnlyTheRowsThatWereSaved` now reads the trail too, and failed without the fix.

**Cost.** An import has one more entry for each 2,000 rows.

**Wrong guesses.** With entries only after the saves, a kill could have left rows that the trail does not mention.
