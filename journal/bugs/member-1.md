# member-1: keepers saved for a node's parties past the hundredth, and did not defend them

**Found by** a model that tested 0.7.0. A node of 110 parties moved to new keepers as the manual says. Its last party was paid $50,000 and switched off.
The payer froze the contract at an old version, and four ready keepers sent no answer.

**Cause.** The limit of a place was applied after the save. `Accounts` dropped each account past the hundredth from the list that the watchtower reads,
while the keeper went on voting for the log. `keeper serve` lifted the limit, but nothing listed the dropped accounts again. The general limit of 200,000
had the same fault.

**Fix.** A keeper defends every account that it holds, and the limit decides only what it takes. `Accounts.admit` runs before an entry joins the tail,
whether it comes from the node or a peer, and before a full copy is installed. The limit works like the quota of bytes. Past 100 accounts the node is told,
reports `quota` and opens nothing. An entry or copy that would pass 200 is refused, so the node cannot count on that keeper. A log that 0.7.0 left with
more is defended whole, and may add no account.

**Other options.** Listing the accounts again when the limit rises mends the script, but leaves a node undefended until somebody runs the command.
Refusing at 101 would stop all saves of a hundred live parties with no warning. With no limit, any member could make a keeper follow every dispute on the ledger.

**A wrong guess.** The first version only left the refused entry out. The node takes what it has sent as delivered, so it never sent that again once the
limit had risen. A keeper now answers with no match for five seconds after a refusal, as it does for a full quota.

**Tests.** `ManyPartiesTest`, and `VaultTest.aLogThatIsOverItsLimitAtTheStartIsDefendedWholeAndAddsNoAccount`.

**Cost.** The thread that saves now reads each write's account, which another thread did before. That was not measured. A guest that planted made-up
accounts under 0.7.0 has up to 200,000 of them followed.
