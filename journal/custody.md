# Custody by two people

## The problem

A backup was one file under one passphrase. In a trial, a leaver with a copy of both took $4 million in 19 s. No rule of the ledger can stop that. Whoever
has a trading key can lose its money to an accomplice through honest hubs, with deals that look like any others.

| option | why not |
|---|---|
| An owner's key that lists the payees | The thief trades with an accomplice instead. |
| A key that can be replaced | It changes how versions rank, and acts only after the theft. |
| The key in a hardware module | It stops copying but not use, and every update would wait for the device. |
| One command that moves everything to safety | The thief moves first, and contracts need their other ends. |
| **No single person holds the key, and the key holds little** | Chosen. It changes no signed document and no rule of the ledger. |

These were weighed by argument. None of the losers was built.

## Two of three

| option | why not |
|---|---|
| A passphrase in two halves | Whoever makes the backup types both, and the loss of either loses all. |
| Shamir's scheme | The JDK has none, and the project writes no primitive. With three people it saves about 250 bytes. |
| Three copies, each under two people's passphrases | Every new backup needs all three people at the node's machine. |
| **A random key, split by XOR for each pair, with each half encrypted to a public key** | Chosen. A backup needs only the cards. |

Each half is under DHKEM with X25519, HKDF-SHA256 and AES-GCM, all from the JDK. The body's tag covers all six halves and the three cards. So a rehearsal
by two people also shows that the third's halves are as they were written. It cannot show that the third still has their key, so the manual has each rehearse.

A card ends in a checksum. Any 32 bytes are an X25519 key, so a slip in copying one would otherwise go unnoticed until the day of the restore.

A custodian's key is under a passphrase of its own, since the two key files meet on one machine and may be left there.

## Paying once from the treasury

A command that was cut short must be safe to run again, perhaps on another machine with another copy of the file.

| option | why not |
|---|---|
| Keep only the transfer that is under way | A rerun after a success whose report was lost pays again. |
| Take a used sequence number as proof | Another copy may have used that number for another payment. |
| **A reference for each payment, looked up in the ledger's postings, with every signed transfer kept** | Chosen. The number stops a double payment, and the postings say which payment took it. |

The balance is read before the postings. So a payment that lands between the two reads has the number under which the rerun signs, and only one acts.

## Sweeping

The first design swept only while no channel wanted a deposit. A hub nearly always has a newcomer whose match waits for room in its share, so a stranger
could have stopped its sweeps for good. A sweep now leaves what the channels want, and takes the rest. It works that out from the channels each time. The
rebalancer's own list would be cheaper, but is empty after a start.

A sweep is an ordinary request to the ledger, saved with its sequence number before it is sent, so a restart cannot repeat it. It runs once a window,
since an account has one transfer under way at a time and the owner needs a turn.

## A second approval

| where it is decided | why not |
|---|---|
| In the API, before the party sees the request | The API cannot weigh a deal on the state on which it will be signed, nor tell a repeat from a new try. Trading tokens' limits began there, and had to move. |
| On the ledger, with two signatures | Every update would need both people. |
| **In the party, at the moment that it would take the request** | Chosen. The approval is used up in the batch that saves the request, so no crash or takeover separates them. |

**The amount is for a day, and for all tokens together.** A limit for each request stops nothing, since a program can send thousands of smaller ones.

**The approval starts the request**, under the token that asked. Leaving that to the asker's next repeat was simpler, but a command line gives up after
30 s. A token's secret and a blotter's file cannot be kept in a proposal, so those two are asked for again.

**What has no measure always waits.** A portfolio's trade can give away its whole limit, and added rules can do anything.

**A near miss.** The first draft told the party who asked at the one place where the API hands over a command. A raw operation with no age takes another
way, since it may be a mark, and it can also be a running balance's payment. It would have passed unweighed. A test now sends one.

**Revocations do not wait.** A stolen token must stop at once, even while the keepers are away. So the operator can revoke every approver, and a recovery does.

| way out of that | why not |
|---|---|
| None | The policy could never change, and the money could leave only at the day's amount. |
| A change passes after a week with no rejection | The operator's token alone could then end the guard, by revoking the approvers and waiting. |
| **A file in the node's folder, named for one proposal** | Chosen. Whoever can write there already has the key. |
