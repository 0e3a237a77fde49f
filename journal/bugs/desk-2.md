# desk-2: posting an unchanged value again restarted its correction time

**Found by** a model that tested a desk's work of 0.5.0 on real processes.

**How it showed.** A publisher's job posted the same file every 96 minutes. No value ever stood for four hours, so a forward that was due $40,000
settled at its own price from no fixings.

**Cause.** `LedgerRequests.postFixings` gave every value a new revision, and the rules take any later posting as a revision.

**Fix.** In the publisher's node, so that signed contracts pay as they did. `FixingRevisions` gives a value the revision from which contracts already
read it, whether that is on the ledger or on its way. Nothing is sent or paid for one that the ledger has. A request that shares a revision with
another sends it too, so it does not depend on the other's success. A value that a later row of the same request replaces is left out, since a file
with a slip and its correction would otherwise still revise the date at every run.

**Test.** `MaturityTest.valuesThatArePostedAgainUnchangedCountFromTheirFirstPosting` and `aValueIsPostedAgainIfAnotherHasComeBetweenOrIsOnItsWay`.

**Cost.** A post reads the revisions of each of its dates. A publisher whose node still runs 0.5.0 has the old fault until it is upgraded.

**Wrong guesses.** Comparing with the date's last posting looked enough. It is not: `forward.2` reads the last in its unit and `forward.1` the last
with its spelling, so a file with two units for one date would have been posted again every time.
