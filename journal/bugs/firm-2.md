# firm-2: a top-up that both ends had agreed failed, and neither was told

**Found by** a model that tested release 0.8.0 on real processes.

**How it showed.** A hub had no room for a top-up's new lease. `contract approve` exited with 0, the ask left `contract show`, and neither end had an event. Both
desks took a margin call as met. An ask that expired or went stale left no trace either.

**Cause.** `ContractAsks.close` booked an event only for a rejection. An approval was done when it was saved, and nothing could be asked about its step.

**Fix.** Both ends now book `ASK_FAILED`, in the one place where an ask ends undone. If an overtaken signature on the step could still stand, the event waits for the
version that kills it. The record that keeps an ask's id also keeps its success, and the query `GetAskOutcome` reads that. The command line and the console follow an
approval with that query.

| option for the approver | verdict |
|---|---|
| `decide` is done only when its step is | Programs that approve and then wait for the asker would hang, and a saved approval would have two outcomes. |
| The client searches its events | The event of a step that succeeds has a version, and no ask's id. A repeat would have to read all history. |
| **A query by the ask's id** | Chosen. It starts nothing, and a repeat gets the same answer. |

A node's own moves and a strip's due months make no such event, since it tries those again by itself. Nor does the first end's re-route at the second end, whose
owner was never asked.

**The words were wrong at first.** An approver whose step had failed read "the other end gave it up", as for a withdrawal, and was told to give
`--accept-rate`, which only the payer can. The words now follow the code that the other end sends, and the advice says which end it is for.

**Tests.** `RejectionsTest.anAskThatExpiresHasAnEventAtBothEnds`, `soHasAnApprovedTopUpThatNoHubsCarry`, `anApproverLearnsTheOutcomeThatTheAskerGets`, and a step
of the browser check.

**Cost.** One more small write at an end whose owner was shown the ask. `contract approve` now exits with 3 if the asker is off.
