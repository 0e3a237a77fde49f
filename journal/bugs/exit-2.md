# exit-2: a first deposit spent its own channel's fee reserve

**Found by** a model that tested hubs and exits of 0.5.0 on real processes.

**How it showed.** A newcomer put all that it was told it could into its first channel. Its account then had $0.00, a withdrawal expired, and a close
stayed pending for good.

**Cause.** The reserve counted only channels that already held the party's money, and not the one being funded.

**Fix.** A request that funds a channel must leave that channel's $5.01, and requests under way count it too. A withdrawal or a close that the account
cannot pay for is refused with the amount that it needs. A new offer must leave the reserve. Withdrawing an offer and publishing an address may still
spend from it, since they protect the party. A withdrawal pays more into the account than its fee.

**Test.** `HubLimitsTest.aFirstDepositLeavesTheReserveForItsChannel` and `aWithdrawalOrCloseThatTheAccountCannotPayForIsRefused`.

**Cost.** A first deposit can be $5.01 smaller. An account that 0.5.0 emptied still needs a transfer of one cent to withdraw, since the ledger takes a
fee before it pays.
