# screen-9: figures on the desk disagreed with no reason given

**Found by** a model that used the console of 0.9.0 in a browser.

**How it showed.** Today's result was $604,250, and the contracts' rows added up to $456,200. The tile Realised had $0, and the column of that name $749,250.

**Cause.** They answer different questions. The column includes what closed today, and a portfolio's row is capped by its stakes.

**Fix.** The column is headed "Realised, with closed". A row that its stakes cap also shows its value without the cap, and a note under the rows says how they differ from the result. No figure changed.

**Test.** The browser check's `margin-call.mjs`.

**Cost.** None.
