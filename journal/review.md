# Review before the first release

A model that wrote none of the code read it against docs/protocol.md, docs/ledger-rules.md and the
exhaustive model's notes. The simulator and the drills were passing. The simulator's cheats forge
messages at random, and had not hit on any of the combinations below.

## Fixed

"Reproduced" means that the test failed before the fix. Tests are in `CraftedMessagesTest` unless named.

| what another party could do | fix | evidence |
|---|---|---|
| Strand a hub's money for good, at no cost: offer a path that names an account which does not exist, with all the stake on the right, then close the channel. The ledger gives such a lease no verdict. | `LeaseChecks.admit` refuses it. | reproduced as far as the hub's lock |
| Make hubs close their channels with each other: announce the renewal for the deadline itself, or keep renewing to the same deadline. | A renewal starts a window before the deadline at the latest, and runs two windows at least. | both reproduced; the first closed all three channels of the path |
| Be overpaid interest: have a hub sign versions 2 and 3, the second backdated and cheaper, then complete version 2. | Interest moves only by the highest version signed. | reproduced |
| Stop a second end's process by refusing a removal with `NO_CAPACITY`. | Only a refused add declines a term. | reproduced |
| Stop a node with a run of full contract versions, whose events passed the keepers' 12 MiB batch. A dozen full channel versions at once, or a busy party's sweep after 90 days, could do it with no attacker. | A flush stops at 4,096 changes, and a sweep at 50,000 deletions. | by reading; the contract case has a test |
| As the second end, choose six dear hubs for the first end to pay, with no approval. | That needs approval. | reproduced |
| Hold an approved update until the outcome was known. | After maturity only a settlement is accepted. | reproduced |
| Walk a forward's mark to any price in steps of 10% while its index had no value. With no fixing the mark sets the payout. | The band is around the agreed price. | by reading; `ForwardRulesTest` |
| Deny a frozen contract's settlement, so that the client heard "failed", then submit the signed release. | The ask stays open until its releases expire. | by reading; has a test |
| Reopen a contract that had frozen at version 0, once its record was deleted. | It is remembered as claimed. | by reading; no test |
| Fill a party's heap, or shut out its mail, with messages for a later block. | Waiting messages are weighed, and early ones have room of their own. | by reading; no test |
| Hold any number of connections to a replica, with 8 MiB buffered on each. | 256 an address, and 2 MiB for a client. | by reading; `TransportTest` |

Also: a file of secrets was renamed into place without a sync of its folder, and keepers and replicas
each had their own watch on the config file. A search for repeated code listed 135 pairs, 133 of them alike only
in shape; none of the first 30 is logic written twice.

## Suspected, and found sound

- **Bare hand-offs.** A party repays early only if it holds, saved, the highest version that it ever
  signed, has signed no CLOSED, and the hand-off is within that version's deadline. It keeps the
  record while the window is open, so it or a keeper can always supply the proof.
- **Hand-offs with no proxy proof.** One is upheld only on a complete lease, which both parties of the
  hop signed after the proxy was in place. Every ground for removing that proxy also defeats the
  hand-off, and a CLOSED version is kept until a window past the last deadline.
- **Implicit version 0.** A claim at version 0 is answered like any other, and a claim that comes
  before the open stops the open.

These are arguments from reading. The exhaustive model covers none of the three.

## Libraries

| library | read | result |
|---|---|---|
| Ratis 3.3.0 | its source: defaults, the log's flush and loading, snapshots and their cleanup | An entry is synced before it counts, and our largest fits its buffers. A corrupt segment is cut at its first bad entry. |
| RocksDB | its wiki on recovery modes | The default, point-in-time, gives the prefix that a node's cache relies on. The keeper's use without a log was read only from our side. |
| Amazon Corretto Crypto Provider | `csrc/sign.cpp` in its repository, not checked to be release 2.5.0 | A bad signature is `false` or a `SignatureException`, and both are handled. |
| Netty 4.2.21 | `ServerBootstrap` from its source; how `SslHandler` and `ByteToMessageDecoder` read on while paused, from public copies of unknown versions | Pausing does stop the reading, because `FrameReader` overrides the decoder there. Netty limits no connections. |

## Left

- Asks, unarmed leases and strangers are now [bounded](safe-defaults.md); docs/protocol.md has what remains.
- The ledger takes any identity and rations nobody, so a flood from many addresses could keep answers
  out. It also keeps every lease and contract for good, at a cent for a transaction of claims.

