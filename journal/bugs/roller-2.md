# roller-2: a mark paid $60,000, with no approval and past a token's limit

**Found by** a model that tested the second approval on real processes, before release 0.9.0.

**How it showed.** A contract had added rules, which wrote a payment as a zero and an amount. A trading token with a limit of $1 sent `mark: 6000000`, under a
policy that lets nothing pass alone. That paid the party's whole stake. The same bytes as `raw` were refused. On a portfolio, `mark: 0` asked to go on
at the latest curve, which can raise a stake.

**Cause.** The API lets a mark past the role of admin, a token's limit and the second approval, by the field that the request uses. But it gives the party only
a forward's bytes for it, and the contract's own rules say what those mean.

**Fix.** The command says that it was let in as a mark, and the party refuses it with `INVALID` unless the rules take it as one. Reading the contract's rules
in the API would have cost every mark a look at the store.

**Test.** `SecondApprovalOnNetworkTest.aPortfolioAndItsLimitWaitWhateverTheAmount`.

**Cost.** None. Operations of added rules go as `raw`, as their manual has always said.
