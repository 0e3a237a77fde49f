# hold-4: a hub's rise in the middle of a draft was signed with no consent

**Found by** a model that tested the core of 0.6.0 on real processes.

**How it showed.** A hub went back and forth between 8% and 24% while a busy first end renewed, with short pauses. A lease got a term at 24% where 8%
was accepted, and went on renewing at that price. In one run the node died.

**Cause.** A party checked a price and then read the hubs' rates again for the draft. All parties of a node share one directory, and the ledger's feed
changes it on another thread. The same two readings were in opens and moves, and in the search for the hub that had raised its rate, which throws if
it finds none.

**Fix.** `HubOffers` gives a party one offer for each hub throughout a flush, and every price that the party checks or drafts comes from it.

**Test.** `HubPriceTest.aRateThatChangesInTheMiddleOfADraftIsNeverOffered`, which failed without it. It changes the directory from a second thread, so
it can pass by luck without the fix, and cannot fail by luck with it.

**Cost.** A small map for each party, cleared at each flush.

**Wrong guesses.** The simulator runs everything on one thread, so 200,000 seeds could not show this. [hold-5](hold-5.md) is another
such gap.
