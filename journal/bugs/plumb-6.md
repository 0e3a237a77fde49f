# The other end chained inquiries, and kept a sleeper's spare lease earning

**Found by** a model that tested leads on real processes. No release had it.

**How it showed.** A desk was killed with four re-routes armed and unsigned. The two that were left alone were handed off two windows after their notices fell
due. For the other two, the other end offered an inquiry at every block, and they were still earning after eight.

**Cause.** A notice on a lease needed its contract to have no open window, so a new inquiry hid the result of one that had ended.

**Fix.** It goes by the last inquiry that ran to its end. [The page of that fix](inquiry-cut-short.md) has the options and the cost.

**Test.** `NoticesTest.aChainOfInquiriesKeepsOutNoNoticeOnALease` failed before the fix. In one run of the tester's script with the fix, all four leases were
handed off.
