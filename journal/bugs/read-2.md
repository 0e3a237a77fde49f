# read-2: a richer party's claims held up everyone else's (fixed for one account, and no ceiling is possible against many accounts)

**Found by** a model that read 0.5.0's documents. Another showed it on real processes.

**How it showed.** While a party with 1,000 times the money froze 8,000 contracts of its own, another's 100 claims took 16 blocks, against 3 with no
flood. That was in two runs of three.

**Cause.** `FairLane` gives turns by weight, so the richest sender takes the block's whole ration. Every other sender then opens one claim, and its
turn is over for that block. No answer is delayed. A single claim was not delayed by the flood that was run, but by reading it can be: a flood
that sends one claim to a transaction takes the block's places by weight. A sender with a thousandth of its money then gets about 0.3 of 300 places a
block, and a poorer one fewer.

**Why no rule gives a ceiling.** A block can open only so many windows, say R, since promise 7 needs room and time for each answer. Let a victim have
n claims waiting. A party with k times its money can keep k accounts that each look like the victim's: the same balance, age and channels, and n claims
on contracts with a counterparty of its own, sent in the same block. The ledger cannot tell which of the k + 1 is honest. Whatever order it chooses, one
of them has its last claim in only after (k + 1) n / R blocks, and that one can be the victim. Nothing bounds k but the other party's money. An auction
of places is no different, since the richer party wins it. A window that opens outside the ration gives up promise 7, which protects principal.

So the most that any rule can promise is a share of the ration in proportion to money. In the run above that share was half a claim a block, and the
victim was due one. The argument does not cover that run itself, whose flood came from one account.

**Fix for one account.** From edition 4, a tenth of the places for claims and a tenth of the ration go equally to the senders that wait (`FairLane`,
`Ration`). Shares that are not taken go to the others in a second round, so a block opens as many as before. Beside one flooding account of any size,
a sender is now due a place in every twenty, and 100 claims a block. Those figures are arithmetic, and the flood was not run again on real processes.

**Cost.** Cheap accounts can take up to a tenth from a large honest party. With half, which I first tried on paper, $5 would have doubled a hub's wait.

**Remedies that I weighed, and did not build.**

- *An equal share of the whole ration for each sender that waits.* It stops the flood that was shown, but not the same money in many accounts at $5 each. It
  also takes from a large honest party its share by weight, so that cheap accounts could hold up its claims.
- *One claim to a transaction,* which a party can do by itself, since each place may open one claim beyond the ration. The flood can do the same for a
  cent a claim, and places also go by weight.

**Test.** `FastHandOffsTest.aRicherSendersClaimsLeaveOthersAShareOfThatRation`, and the two after it.

## The known issue

A richer party floods the ledger with claims from many accounts. Until the flood ends your claims can get in at one a block, or more slowly if it also fills the blocks. Answers are not delayed.

**What to do.** Nine tenths of the claims go by money on the ledger. No rule can give more against many accounts.

**Expected to fail.** `FastHandOffsTest.aRicherPartysManyAccountsLeaveOthersAShareOfThatRation` shows what is left.
