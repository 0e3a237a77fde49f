# A request that waited for admission was answered `FAILED`, and then paid

A model found it on running processes, before admission was released. A payment waited behind 70 others for a node that was off. Its repeat under a read-only
token got `FAILED` with `FORBIDDEN`, and the first try paid when that node came back.

**Cause.** The API asked only the party's records whether it knew the id. Admission broke the older assumption that a try reaches its party at once.

**Fix.** `Commands` also counts the tries that have no reply yet.

**Left open.** By reading, `OtherParties`, `KeptChoices` and `RequestDoubts` make the same assumption. Nothing has been shown there.

**Test.** `ResultsTest.aTryThatHasNoRecordYetIsNotFailedToATokenThatLacksTheRole`.
