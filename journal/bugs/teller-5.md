# teller-5: a node without a contract's rules never collected its pot

**Found by** a model that tested real processes. With the other end off and the jar lost, `contract settle-alone` said that the node collects at
maturity, at block 0. Nothing was collected.

**Cause.** A node asks the ledger to pay a frozen contract's pot once the contract is mature, and without the rules it never was. The command printed the
API's 0 for an unknown maturity as a time.

**Fix.** A node that cannot tell asks the ledger, which has the rules, and repeats that once a window. An early request is refused and costs nothing.
The command line no longer prints a height of 0 as a time.

**Test.** `MissingRulesTest.itCollectsAloneAtMaturity`.

**Cost.** One refused item a window for each such contract, until it matures or the jar is back.
