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
