# A revoked approver's word still made a token

**Found by** a model that tested 0.9.0 on real processes.

**How it showed.** An approver approved a new admin token and an import, and was then revoked. Both went through when they were asked for again.

**The cause.** The party never looked at the approver again, and revocations are saved outside it.

**The fix.** Each token's command lets the party ask whether a token has ended. An approval by such a token is dropped when it would be used, and another approver can give it. The list shows it as unapproved.

**The test** is `ProposalsTest.anApprovalThatIsNotUsedYetEndsWithItsToken`.

**The cost.** None. A payment that is already under way goes on.
