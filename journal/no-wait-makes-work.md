# No wait makes work

**Problem.** A node that had not finished an exit after 20 s reread its waiting leases, wrote them, pinged their channels and proposed from both sides. Its neighbours repeated their proposals,
because an ask for credit passed the queue of repayments and was answered at once. One slow machine received 22,281 messages, and needed 2,249.

**Choice.** `Delays` holds the rule: nothing is repeated, reread or rewritten because of a delay that this node or a working peer is already serving. `SlowExitTest` counts the work.
