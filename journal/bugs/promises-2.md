# A request that waited for admission was answered `FAILED`, and then paid

A model found it on running processes, before admission was released. A payment waited behind 70 others for a node that was off. Its repeat under a read-only
token got `FAILED` with `FORBIDDEN`, and the first try paid when that node came back.

**Cause.** The API asked only the party's records whether it knew the id. Admission broke the older assumption that a try reaches its party at once.

**Three more places** made the same assumption. Each was then shown against a scripted host that holds a try back.

| place | what a client was told while its first try waited |
|---|---|
| `OtherParties` | An operator's repeat that names no party was `FAILED`, if the node had gained a second party meanwhile. |
| `KeptChoices` | The id was not `known`, so the command line took its run for the first. |
| `RequestDoubts` | The repeat was doubtful, so the command line held it back as if nothing had been sent. |

`LateOutcomes` reads only the records too, but it begins to watch a try only after its party's reply.

**Fix.** `Tries` counts the tries that have no reply yet, and all four places ask it.

**Tests.** `ResultsTest.aTryThatHasNoRecordYetIsNotFailedToATokenThatLacksTheRole`, and three in `FalseRefusalsTest` from `aTryThatWaitsIsNotFailedOnceTheNodeHasASecondParty` on.
