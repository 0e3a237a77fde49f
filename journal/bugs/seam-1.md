# After a thaw, a copy of an end's own claim undid its payments

**Found by** a model that tested 0.7.0 on real processes.

**How it showed.** An end claimed a contract with no version. The contract thawed and took a payment of $50,000. The other end then sent a copy of the
claim, nobody answered it, and the payment was undone.

**The cause.** A claim with no version meant whatever floor the contract had. Nodes and keepers never answered a claim in their own party's name.

**The fix** has three parts.

- Nodes and keepers answer any window that shows less than they hold. A node's test is `Defended.answerTo`, for channels, leases and contracts.
- Under edition 4, `Repeats` says for every item which state it is for. A claim with no version names its floor. Reading the other items gave three more
  that could act twice, each for a fee. `ProveProxy` now names its version. `ClaimLease` and `ClaimPot` could act once before a fast hand-off's pot could be
  claimed, and then claim the pot too, so each is now refused in one of those two states.
- Edition 3 cannot change, and there an answer would save the payment but burn the end's own bond. So an end that claimed with no version signs no thaw until
  that claim has expired, which puts the thaw off by a window.

**Options.** A count of thaws in the status would have changed a stored format, and the floor's number already only grows. A set of recent transactions'
hashes would not stop an item that its sender had repeated in a second transaction.

**The tests** are `OwnClaimsTest`, and for the other three items one case of `LoneRulesTest` and two of `FastHandOffsTest`.

**What it cost.** A test that plays a cheat with an honest party's key now has that party answer the cheat's claim. Two cases of `StaleCloseTest` and one seed
changed course, so the simulator's cheats now hold those answers back.

**Expected to fail.** `FastHandOffsTest.aCopyOfAClaimCostsItsSenderNothingAtTheThirdEdition` shows what is left at edition 3. At edition 4 it passed.
