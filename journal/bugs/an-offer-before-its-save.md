# A killed first end can forget a lease that its hubs have begun

**This is open.** A model found it in one run of a drill that kills the traders' node under load, on a very busy machine. The audit reported a hub's proxy that
the first end did not know of. It found no money lost.

**Cause,** by reading and by the run's times. A first end's offer leaves before its save, as in 0.7.0 ([saves in a row](../saves-in-a-row.md)). The kill tore a
lease that the end then forgot. The hubs should take such a lease out at its arm-by, which was about three seconds after the audit gave up. So that refund was
not seen.

**Not tried.** The first end could wait for its save before it offers, at the cost of a round trip for each open. There is no test yet.
