# known-5: a request that reused a mark's id was DONE and never happened

It was known from the manual or the journal of 0.5.0, and a model showed it on that release.

**How it showed.** A settlement, an unwind, a top-up and a different mark were each answered with the first mark's version.

**Cause.** A mark has no request record, and the contract's list of recent steps held only ids and versions.

**Fix.** That list now has each own mark's digest. A command on the contract that meets a different mark's id, recent or under way, first gives the
mark a record (`ContractRepeats.guardMark`), and is then refused like any reuse. That record is kept for 90 days, so the refusal is final.

**Test.** `ReusedIdsTest.whateverReusesAMarksIdIsRefused` and `alsoWhileTheMarkIsUnderWay`.

**Cost.** A contract's record grows by up to 72 bytes, and each mark is hashed once more.

If a request on another contract takes a recordless mark's id, it happens once. See [audit-2](audit-2.md) for the mark's repeat.

A lead about ids was fixed with it. If the other end copied the id of one of this end's asks, `withdraw_ask` took back only this end's ask and left
the approval. It now takes back both. `ReusedIdsTest.anApprovalIsWithdrawnThoughTheOtherEndCopiedTheIdOfAnAsk` shows it.
