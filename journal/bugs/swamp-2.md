# A node with more marks than it could do almost stopped, and stayed so

A model that tested 0.8.0 found it. On a fifth of a core and at five times its capacity, a node completed 20 versions a second in place of 569. It had not recovered
two minutes after the load fell.

**Cause.** Commands went to a party without limit, while its mail was handed over 64 messages at a time. So it signed proposals and left their answers unread. Those
proposals then fell due, and looking for repeats took the thread. A stream was slowed only at a constant 4,096 commands a second, and nothing was ever refused.

**Fix.** A client's new work [waits outside its party](../overload.md#admission-and-classes-in-090) for room and credit, and a queue that keeps growing refuses the
excess. Repeats take a bounded part of a flush.

**Test.** `AdmissionTest`, and `CreditsTest.aFloodOfMarksCostsOnlyTheExcessWhichIsRefused` in the simulator.
