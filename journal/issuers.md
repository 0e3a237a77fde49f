# Payments, issuers and redemptions

The ledger's money was fixed at genesis, and fees burnt it, so no newcomer could bring any. A block also showed only balances. A payee saw two transfers
in one block as one row, with no payer.

None of the losing options below was built, so they have no measurements.

## How a party learns of a payment

| option | verdict |
|---|---|
| Keep an account's last few payments in its balance | A node that was off for more than those merges them again. |
| Keep every payment as an object, like a lease | Every start's snapshot would grow for ever. |
| Show a payment only in its block and in that block's postings | Chosen. A starting node already reads its postings from the archive, and the ledger's state does not grow. |

A start reads the last booked block again. Until now an equal balance showed that it had been booked, but a completed redemption changes no free
balance, and nor does any at the issuer. So the party's record notes the last block whose payments have events.

A full block can hold about a million small transfers, and each would now be an event in one write of the payee's. A limit for each payee would let an
attacker shut others' payments out. The limit is therefore 16 for each payer and payee, which bounds a payee at 4,800 a block.

## How signatures are gathered

| option | verdict |
|---|---|
| Signers' own keys, and a file that they pass round | The ledger holds nothing, but there is a new kind of key to keep, and nothing is in a token's role or the audit trail. The second signer signs what the first typed. |
| Signers are parties, and each sends its own item | Chosen. The transaction's signature is the signer's, so `ledger verify` needed no change. Each signer enters the order from the bank's own statement. |

The price is that a signer needs a node, and signs one order a block at most, since its items share the sequence of its transfers. That sequence is how a
node that was off knows whether its item acted.

A block never says why it dropped an item, so a reused reference would have failed only by expiring. The node first asks a replica to rehearse the
item. The answer goes to the party inside the command, and counts only if the request has not begun. A refusal of its own would have failed the repeat of
an order that had just been carried out.

When three signers sign at once, the third's item comes after the order is done. Refusing it would block that signer's sequence until it expired, so the
ledger takes it and does nothing.

## A silent issuer

A redemption goes back by itself after three lease lengths. A member cannot cancel one, so the issuer knows how long it has. A step in which the issuer
accepts a redemption and stops that clock was rejected, since an issuer that then fell silent would keep the money.

## References that act once

A used reference is a finished record of a third table, so it leaves the heap with [finished leases](ledger-memory.md). It concerns no account, so no
snapshot has it. After 1,000 issues have moved there, the image of a ledger of five accounts is under 1,500 bytes.

## Mutations

Two schedules in thirteen have an issuer, and a cheating signer who signs twice and has a stranger sign. `one-signer-issues`, `signer-counts-twice` and
`stranger-signs` fail at seed 110, which is the first such schedule, and `reference-acts-again` at 111. Scripted tests catch `silent-issuer-keeps` and
`payment-booked-again`.
