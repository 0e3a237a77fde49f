# retrier-2: the audit trail named whoever repeated a revoked approver's request

**Found by** a model that tried to break the fixes of 0.10.0 on real processes, before its release.

**How it showed.** Ben approved, and his token was revoked. Two others repeated his request's id, and the trail had three lines `approved`.

**Cause.** The line was written if the proposal looked unapproved before a `DONE`. Since [logbook-1](logbook-1.md), a revoked approver's proposal looks so.

**Fix.** The line is written only if the saved proposal now names that very token, or has been taken.

**Test.** `SecondApprovalOnNetworkTest`.

**Cost.** None.
