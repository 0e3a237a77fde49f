# console-10: a blotter's row was not checked for a slip

**Found by** a model that used the console of 0.8.0 in a browser.

**How it showed.** A purchase at $24,105, with the index at $2,400, imported as "0 bad". The seller approved it by hand, and the buyer was down all its
collateral. A dry run also passed a misspelt index and a wrong unit.

**Cause.** The import relied on the other desk's row to catch a slip, but that desk can approve without one.

**Fix.** An import asks `ForwardDoubts.ofOpen`, as a new trade does. A doubted row is bad until its id is confirmed. One switch for the whole file would have
ended up in daily scripts.

**Test.** `BlotterImportTest.aRowThatLooksLikeASlipIsBadUntilItsIdIsConfirmed`, and a step of the browser check.

**Found with it.** Notices between blotters filled the list of contracts, and are now listed only by name, or to one who asks for failed contracts. A cancelled row that was imported again counted as
unchanged, and has its own count. A reference in use was `ALREADY_DONE`, which a program could take for success, and is `WRONG_STATE`.
