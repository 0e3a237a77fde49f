# client-7: one change of trust undid another

**Found by** a model that tested that part of 0.5.0.

**How it showed.** `policy --trust` beside `policy --distrust` trusted the party again.

**Cause.** The command line read the list, edited it and sent it whole.

**Fix.** It sends additions and removals, of caps too, which the node applies. A node of 0.5.0 refuses them. The console had the same mistake, and now sends the difference between what its form showed and what was typed. The list of trusted publishers is still replaced whole when it is edited.

**Test.** `ExitCodesTest.aChangeOfTrustNamesOnlyWhatItChanges`. For the console, `format.test.mjs` and the browser check, which changes each list while its form stands open.
