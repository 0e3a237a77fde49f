# record-3: a replaced node answered from its old state

**Found by** a model that checked a record of clients' requests against 0.5.0's promises.

**How it showed.** A copy that was cut off from its keepers answered `GetContract` with a balance of 0 for 31 s after its replacement had confirmed
$50,000.

**Cause.** Fencing stopped saves. A query asked only whether the node had once started to serve.

**Fix.** `Access.reader`, which every query about a party passes, waits until two keepers have answered a request that was sent after the query
arrived, with this epoch still promised (`Writer.callRoll`). Queries that arrive together share one call. It uses no clock, so a pause cannot fool it.
A lease would have saved the round trip, but every start would have had to wait it out. It uses the round number that requests already carry, so
keepers of 0.5.0 answer it.

**Test.** `NodeStartTest.aCopyKnowsItselfToBeTheLatestOnlyOnTheWordOfTwoKeepers` and
`ResultsTest.aNodeThatMayHaveBeenReplacedAnswersNoQueryAboutAParty`.

Commands need no such call. A party saves a final refusal before it gives it, so a replaced copy gives none.
`WaitingNodeOnNetworkTest.aNodeThatIsCutOffFromItsKeepersRefusesNoCommandForGood` pins that.

**Cost.** A query about a party takes a round trip to the keepers more, and is `NOT_READY` while two of them are away. `GetNode`, `/metrics` and what
is public on the ledger are as before.
