# teller-5: A node without a rules jar says "Your node collects at maturity", gives block 0 for it, and does not collect

**Found by** a model that tested real processes. It is open, and has no test yet.

**Severity:** wrong answer, and money stays locked. **Takes:** an operator's slip (a lost jar), with the other end off.

**Promise:** `contract settle-alone` "pays at maturity", and G1. writing-rules.md allows a freeze without the jar and admits the zeros in listings, but not that the pot is never collected.

**Steps.** Open a `deposit.1` of $60,000. Stop the other end. Restart this node without the jar, and run `keelrow contract settle-alone`. Wait until 50 s (about seven windows) past maturity.

**Got.** It exits with 0, and says that the node collects at maturity, at block 0. Nothing is collected. In the control the node keeps its jar.

**Cause.** `ViewMapping.show` gives a maturity of 0 without the rules, which `ContractCommands.settleAlone` prints as a time. `ContractReading.isMature` is false without them (ADMITTED.md), so the node never asks the ledger, which has the jar, to pay.

**Runs.** It showed in 2 of 2, and the control held.
