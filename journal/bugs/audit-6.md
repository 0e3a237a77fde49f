# audit-6: an id that was reused with another price was not refused

**Found by** a model that checked clients' records against the promises during the work on 0.6.0.

**How it showed.** An open "at no more than 10%" under the id of one at 50% was `DONE`, and paid 24%.

**Cause.** The price was in no digest, because a quote's rate may change between tries.

**Fix.** The record of an open or a re-route has the price that its first try named, or that it named none. A try that names another is refused. An
older record has no such field, and any price repeats it. The command line keeps its first price, so that its own repeats are not refused.

`seen_version`, `ask_lifetime_ms`, `confirm` and reasons still may differ, which the manual now says. They change no amount, and the command line of
0.5.0 reads a new `seen_version` at each run.

**Test.** `ReusedIdsTest.anotherNamedPriceMakesAnotherRequestButAQuotesDoesNot`.

**Cost.** Up to four bytes at the end of such a record. A program that quotes again before a repeat must not send the new price.
