# retest-4: an import that was cut short counted whole against its token

**Found by** a model that tried to break the fixes for 0.6.0 on real processes.

**How it showed.** Two keepers paused while a trading token imported 40,000 rows. 2,000 were entered, but all had counted, so the repeat did not fit
the token's limit.

**Cause.** The count for the whole file was saved before its rows, which go 2,000 at a time.

**Fix.** The party first checks that the whole file fits, and counts nothing. It then saves each part in one batch with that part's count. If another
deal takes the room in between, the import says that it may have taken effect.

**Tests.** `BlotterTokensTest.anImportThatIsCutShortCountsOnlyTheRowsThatWereSaved` failed without the fix.
`TokenUsesTest.rowsAreSavedAndCountedTogetherOrNotAtAll` holds the party's side.

**Cost.** Each part is one of the token's 50,000 deals in a day. The audit entry is still written first, and so gives the whole file. A repeat that
gives a lifetime renews the rows that were entered, and they count again.

**Wrong guesses.** Giving back the count of the unsent parts would not have survived a kill.
