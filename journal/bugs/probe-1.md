# probe-1: an approved ask that a freeze undid had no `ASK_FAILED`

**Found by** a model that tested [the fix of firm-2](firm-2.md), on real processes and with an added audit of asks in the simulator.

**How it showed.** An approver's node saved its acceptance of a settlement at its keepers, and died before it heard so. The contract froze at the version
before. The asker had `ASK_FAILED`. The approver had no event for the ask, though `GetAskOutcome` rightly said that it had failed. No money moved.

**Cause.** An ask leaves the contract once its version is complete, which is before that version counts. When a freeze killed the version, `StepEvents.tell`
dropped the step's untold event and put nothing in its place.

**Fix.** As the ask leaves, its `ASK_FAILED` joins the untold events, marked to be told only if a freeze kills the version. That holds at either end. An open has
`CONTRACT_FAILED` instead, and a node's own moves and due months still have no such event.

| option | verdict |
|---|---|
| Turn the killed event into the failure, as the report proposed | That event has neither the ask's id nor its words, and does not say whether there was an ask. |
| Look the ask up in the contract's recent steps | They are only the last eight, and have no words either. |
| Keep the failure's whole text | Built first. A close wrote 343 bytes more, which broke the budget of `LeaseWorkTest.aClose`. |
| **Keep the failure beside the step's event** | Chosen. It keeps the id and what was asked, and needs one flag in a stored `ASK_FAILED`, which no earlier release wrote. |

**Test.** `RejectionsTest.anAcceptedAskThatAFreezeUndoesHasAnEventAtBothEnds` kills the approver at each of its first twelve effects, and fails without the fix.
An asker that signs last goes through the same code, and has no test of its own.

**Cost.** Until the version counts, the contract's record has about 20 bytes more for a settlement, and the words of any other ask. The event of an undone
settlement does not give its gain. Speed was not timed.
