# ops-13: a node that lacks a rules jar dies once such a contract freezes or matures

**Found by** a model that tested the operator's tools of 0.5.0.

**How it showed.** The node stopped with `no contract rules are named deposit.1` at every start, and so served none of its parties. Listing contracts
failed as a whole.

**Cause.** Asking for a contract's rules throws a refusal if the jar is missing. Commands and mail turned that into a reply, but work that blocks
brought did not, and nor did the API's listings.

**Fix.** Such a contract is set aside, as `SetAside` describes. The party signs no version of it and ignores its mail, so the other end treats it as
away. Its lease is still renewed, claims are answered, a freeze hands the lease off, and a payout is booked. A command other than a freeze gets
`NOT_READY`, which ends nothing, because an earlier try may be signed. Listings show the contract with what is known, and give the missing jar as its
reason. With the jar back, the next start takes it up again.

**Tests.** `MissingRulesTest` has a freeze, a maturity and a waiting payment, each followed by the audit. It also takes all rules from an end at a
random moment of many schedules. `UnknownRulesTest` has the listing.

**Cost.** None with the jar. Without it, `back_by` is 0, which stands for not known. The node does not itself collect a frozen contract's pot at maturity, since
it cannot tell when that is.

**A later fix.** Until 0.8.0 such a contract showed a maturity of 0, and a value of 0 until it was settled. The API now leaves both out, and the command line and
the console say "not known". `UnknownRulesTest` failed without that. Those two words were not seen on a real node.

**One more case, in 0.9.0.** If a notice showed such a node a settlement that it had proposed, the event's words asked the rules whether it was due, and the node stopped. The random
schedules found that once their timing had shifted. The event now says "by agreement", since the node cannot tell.
