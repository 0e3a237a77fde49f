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

# Review of the changes since 0.1.0

Another model, which wrote none of them, read the changes as they landed. What the promise check found at the same
time is in [promise-check.md](promise-check.md).

## Fixed

| what could happen | fix | evidence |
|---|---|---|
| A `set_policy` or `publish` under a used id was answered as done, and changed nothing. 0.1.0 had run it. | The id is tied to what the client sent (`Command.Derived`). | by reading; `OutcomesTest` |
| A repeat of a change that was done could fail, because it was checked against the policy as it had since become. | The party looks the id up first (`Command.Refuse`). | by reading; `OutcomesTest` |
| A request that named an unknown party or channel failed with no record, so a late try could act once that existed. | The same, and `close_channel` is remembered. | by reading; `ResultsTest` for the party |
| `keeper serve` and `keeper replace` dropped a node's `quota_mb`. | It is kept. | by reading; `RewiringTest` |
| A node over its quota on two keepers could neither restart nor hand off. | It only opens nothing, until twice the quota. | by reading |
| The keeper's direct writes are refused by some file systems. | The log goes through the cache. | by reading |

Two constructors that only tests used, an alias and a dead method went. A search for repeated code found no logic
written twice among its first 70 pairs.

## Suspected, and found sound

These are arguments from reading.

- **The crew.** A seat is marked running before it reads its queues, so no wake-up is lost. Work that waits for a save
  or a full disk is picked up by the tick. A fenced node halts before it releases anything unsaved.
- **Held wakes and quick flushes.** A record that holds a wake is stored as due at once, and a lease's unseen status
  is applied whenever the lease is loaded.
- **Brief hand-offs.** The sender could have made the signature that it leaves out. Every ground for removing a proxy
  still defeats a hand-off from a closed channel, and the answer is kept past the greatest deadline whether or not
  the channel is open, also by 0.1.0. Old logs hold no brief item, so they replay in the same order.
- **The keeper's sorted files.** Records may be ahead of their checkpoint, but only by saved entries, which every later
  log holds. The move from the old layout deletes last, so it can be cut short.
- **Pledges and the lazy third keeper.** No way was found to save under two epochs, or with fewer than two syncs.

RocksDB's ingestion and Netty's event loop were read only from our side this time. Ratis and the signature library
are used as before.

## Tests that others changed

| test | as strict? |
|---|---|
| `LeasesTest.refusesAnIncompleteVersion` | Yes. Its old case is now the brief form, and a new test tries each other omission. |
| Three in `KeeperServerTest` and `WatchTest`, which now wait for a pledge or start both peers | In what must never happen, yes. They ask for less availability: of two keepers that stop together, both must return. |

## Left

- After a stop of everything with one keeper still down, a save that only it and one other held is not shown by the
  watchtower. The lazy third keeper, which widened that to the last 20 ms, has [since gone](short-waits.md).
- A mark that is repeated after 15 minutes with no `age_ms` is applied again, and `TOO_OLD` is a failure that says
  nothing about the first try. The id of a mark that is not filed can be used again unnoticed.
- A 0.1.0 ledger with a stranger's bare hand-off still open does not start under the new rules. It stops, changes
  nothing and gives the steps.

# Review after 0.2.0

A third model, which wrote none of the code, read the keeper, the transport, the replica's log and feed, the watchtower and the
ledger's rules for channels, leases, contracts, payouts and answers. It found no mismatch between those rules and docs/. It did not
reread `check/`, the ledger's queue and lanes, or most of the party.

## Fixed

| what could happen | fix | evidence |
|---|---|---|
| A keeper ran out of heap, or copied a node again and again. | [keeper-heap.md](keeper-heap.md) | the first reproduced; `SmallHeapTest`, `VaultTest` |
| After an I/O error in its log, a replica ran on for good and took no entry. We had assumed that Ratis shuts down. It does so only for other exceptions. | `Applier.notifyLogFailed` ends the process. | reproduced on a leader and a follower; `ReplicatedLogTest` |
| Ratis replaces its snapshots with one from the leader, and purges its log, with no sync. A power cut would then spoil that disk. Broken transfers stayed on it. | `ReceivedSnapshots` | the missing sync reproduced, by recording the syncs; no power was cut |
| A frame that found no direct memory was dropped, and later ones followed it. Netty only logs an exception in a task. | The connection closes. | reproduced; `ConnectionTest` |
| One node could blind a keeper's watchtower for all its nodes, or fill its heap, with records of made-up accounts. | It notes 200,000 a node, and follows all accounts when a request cannot name them. | by reading; `VaultTest`, `ServingTest` |
| A hub over its quota went on lending. A stranger could invite and withdraw without end. | Both are refused. | by reading; `SafeDefaultsTest` |
| An index's name with a control character in it was posted as another index. | The row is refused. | found with altered sample files; `SheetTest` |

A search for repeated code listed 195 pairs, all but six alike only in shape. Two cost tests now share their loop, and an answer's rank is written once.

## Libraries

| library | read | result |
|---|---|---|
| Ratis 3.3.0 | its source: the log's worker, the updater, snapshots' storage and transfer | The two faults above. It syncs no folder after a rename; docs/ledger.md says what that needs. |
| Amazon Corretto Crypto Provider 2.5.0 | its Java source for Ed25519, not the native part | An engine is reset after every call, also a failed one. |
| Netty 4.2.21 | how it runs tasks, from public copies of unknown versions; this release's TLS and codec source was not to be had | The fault above. |
| RocksDB 11.8.1 | excerpts of its ingestion and that code's tests, from public copies of unknown versions | Ingestion syncs the file and its folder, as we assume. |

## Left

- **`trust_anyone`.** It is off unless asked for. A band would not make it safe, since whoever opens a contract names its publisher.
- **A cheat who gives up 10,000 bonds a block.** Hand-offs cannot be rationed without slowing an honest exit as much. Rationing only senders
  who have lost a bond is undone by a fresh account for each block. Holding blocks back while answers wait needs measuring under overload.
- **Strangers' channels** leave a record each, as they do on the ledger itself.
- A name in a sheet that is spelled with combining accents differs from the same name without. Joining them would change the ids of rows already imported.

# Review of packed hand-offs and pacing

A fourth model, which wrote none of the code, read the code of the commits after a6272b1 up to c593d11, the ledger's queue, lanes, admission and
answers, and the party against docs/protocol.md and docs/ledger-rules.md. Of the party it did not read `Commands`, `Journal`, `Paths`, `PartyState`,
`Places`, `RequestState`, `SettlementPace`, `Tally` or most of `Views`. It ran no drill and no real keeper or node.

## Fixed

| what could happen | fix | evidence |
|---|---|---|
| A party whose backlog never emptied sent no claim, hand-off or payout until 4,096 had gathered. They waited for company, past any deadline. Paced statuses make a lasting backlog likelier. | Items wait two blocks at most. | reproduced, with a claim still held after 200 blocks; `BacklogTest` |
| A quota that was set by 0.2.0's advice could be passed, since twice as many old values now wait for a merge. | The changelog says to raise it. | by reading |

## Suspected, and found sound

- **Old logs.** A scratch program gave 0.2.0 and this code the same 300 random histories of 40 crowded blocks, with brief and complete hand-offs.
  By the old rule every block and image was equal. `EntryTest` now ties the log's tags to the rules.
- **A restore in mid-queue.** A remainder's new deadline is in the image. In the same histories, packed, a ledger restored before each block made the same block and image. `QueueTest` has one case.

The rest are arguments from reading.

- **One place's work.** Each step drops a transaction, fills the place or sets a line aside. A place may refuse all that its sender has queued, as a block always could, but each item once.
- **Paced statuses.** `Sentry` answers claims unpaced, and a lease takes in its status whenever it is loaded. The pace ends by the clock, and the 10 ms tick wakes the shard.
- **Paced reviews.** The gap between two is at most three eighths of a block, and none is set once a window is half over. A wait that has run out always leads to a review.
- **Merges.** RocksDB's rate limiter may be changed while it is in use, and the triggers that slow and stop writes are as before. The first is from public copies of its source, of unknown versions.

A search for repeated code found none that these commits added. Of 19 pairs in `protocol`, 18 are alike only in shape, and the other is accessors.

## Tests that others changed

| test | as strict? |
|---|---|
| `Claims.collect`, bounded to eight sweeps a block | Not quite. The test was wrong: in seed 52,046,596 the cheats made all 20,000 submissions. But the bound also dropped sweeps in 2 of 1,000 schedules with cheats that had passed. Now every sweep runs, and those after the eighth do not count towards a storm. |
| `RandomValues` | Yes. It makes one more form, and no check changed. |
| `SafeDefaultsTest` | Yes. Only `OVERLOADED` gives the new words. |
| `ReleasedDataTest` | Yes. It has the same hashes, by the rule that such a log's entries name. |
| `QueueTest`, `WatchtowerTest`, `MergedHandOffsTest`, `OnANetworkTest`, `ReleaseIT` | They only gained checks. |

## Left

- The pace holds back a shard's whole backlog, so records that fall due move only in step with the statuses for up to three quarters of a block. A hand-off can leave that much later.
- Only the arithmetic of the two paces has tests. `Shard`'s and `Watch`'s use of it has none of its own, and the simulator has neither.

# Review after 0.3.0

A fifth model, which wrote none of the code, read the replica, its client, the keeper's server, the command line outside `cli.client`, and each
use of RocksDB, Ratis and Netty that had changed since b14c01b. It ran the commands in the README and most of the docs, but no full-size benchmark.

## Libraries

| library | read | result |
|---|---|---|
| RocksDB 11.8.1 | its options and file writer, from public copies of unknown versions; its pull requests 7701 and 13226 | We had assumed that recovery keeps a prefix of unsynced writes. By default it does not: if a log file has lost its end at a record's edge, recovery goes on with the next file. A node's cache then has a watermark that is ahead of its records. Reproduced by cutting a log file; no power was cut. That is now fixed: `RocksCache` sets `track_and_verify_wals`, which stops at the gap, and first makes a log file if there is none, since the option refuses such a folder. A keeper syncs every write, and is not affected. |
| Ratis 3.3.0 | its source: the default appender and the leader's commit | That appender does not announce a commit, and we turn off the entries that would. On a quiet group of three, an append took 278 ms at a follower and 16 ms at the leader (means of 20). No promise depends on it. |
| Netty 4.2.21 | our side only; its source was not to be had | Nothing found. |

## Left

- A heartbeat after each commit would end that lag. But Ratis sends no entries with a triggered heartbeat, so a follower whose round trip is longer than the gap
  between commits would get none. That is from reading; it was not built.

A search for repeated code listed 198 pairs, all but seven alike only in shape, and none of the seven is logic that the product has twice. The command line's root
lost its value parsers and its error handling to files of their own, and a keeper's server its metrics.

# Review of write-offs, paces and the cache

A sixth model, which wrote none of the code, read the product's changes from a5004b6 to a09c2a0. It ran no drill and no real node.

## Fixed

| what could happen | fix | evidence |
|---|---|---|
| An open that was withdrawn while it waited stayed in `OpenPace`'s line, later took a place, and made its hub look late. Each 1,000 of them would hold up the node's opens through that hub for about 250 blocks, each for three windows. | One that stops asking is forgotten. | reproduced in `OpenPaceTest`; the 250 by arithmetic |
| Opens that their own node refused did the same. | Its author freed their places at the same time. | reproduced; `SafeDefaultsTest` |

## Suspected, and found sound

- **The cache after a gap.** A scratch program copied a running cache five times in a row, in 60 histories, and cut, emptied or deleted log files at random. A third began with a folder
  written without the new option. All 300 opened, with exactly the records up to their watermark. With 0.3.0's class, 39 histories failed. No power was cut.

The rest are arguments from reading.

- **The request filter.** A key is in the filter before it leaves the heap, and the first filter is filled only after the restore.
- **Write-offs.** A restart begins with every channel's status, so the two windows start again. A block's channels are taken in before its leases.
- **The spared keeper.** Sparing changes only when an entry is sent, and each tick ends it.
- **Paced renewals** stop waiting a window or more before the deadline. **The shard's split** keeps the order and limits of its work.

## Tests that others changed

| test | as strict? |
|---|---|
| `StaleCloseTest`, `EmptyChannelTest` | Yes, and they check amounts against the ledger. The old test had a proxy that the stale version lacked wait for an empty channel, which was wrong. That wait is still tested for 0.3.0's records. |
| `TornRenewalsTest`, `MailboxTest` | Yes. The first makes its old record in two steps, and the second gained the limit on unread mail. |
| The promise check's judge | Stricter in all four. A statement must list exactly the events that moved money, which implies the old sum. |
| The drill | With one driver the rates, random draws and probes are unchanged, and `age_ms` 0 is what a stream assumed. The audit takes either text as a write-off, on the same conditions. With several drivers the load is easier, since no two marks cross, so those figures do not compare with earlier ones. |

## Left

- A mark with no `age_ms` can be overtaken on its stream by another kind of request, or by a mark that gives one. No order was promised, and docs/api.md now says so.
- If a neighbour has a proxy paid from a spent channel after it was written off, a second `CHANNEL_CLOSED` writes it off again. No balance or `payout` changes.
- After an outage that outlasts a renewal's time, a lease whose hand-off slot comes before its turn is handed off. That costs fees and no principal.

A test of a replica's unwritable log failed on two cores while it set up its fault, because a second election had already made a file that it meant to block. It now leaves that
file alone. Another model read the change, and found the test wrong before and as strict now.

# Libraries in the code that is new in 0.5.0

A model that wrote none of that code read the parts that call a library or the file system.

## Fixed

| what could happen | fix | evidence |
|---|---|---|
| The launcher's ahead-of-time cache held machine code, which JDK 25 does not check against the processor (JDK-8388703). A copy of `lib` on an older processor could crash every command, `keelrow run` too. The servers' cache already left it out. | `-XX:-AOTAdapterCaching`, and a sync before the file is named. | The JVM's log showed 378 adapters, and now none; `ReleaseIT`. The crash is from others' reports. |
| A node deleted its spooled full copy while RocksDB had the records unsynced. A power cut then left its disk empty, and only the keepers had them. | `Cache.sync` comes first. | by reading; `RestoreTest` |
| Protobuf's `parseDelimitedFrom` takes zeros for empty messages, and one that is cut between two fields for whole. After a power cut the audit trail could show part of an entry. | An entry is read by its length, or not at all. | reproduced; `AuditLogTest` |
| New data folders were not synced in their parents, so a file system could lose one with its synced files. | `PlainFiles.createFolder` makes them all. | by reading; no test |

## Found sound

| library | what was checked | against |
|---|---|---|
| The JDK's ciphers | Sealing has separate HKDF keys, an unambiguous tag input, a constant-time comparison and a cipher for each thread. Encrypted keys get a new salt and nonce at each write. LtHash has the published sizes. | The constructions, and part of `KeyWrapCipher`'s source |
| RocksDB | Options, iterators and writers are closed, iterators' statuses are read, no call follows a close, and a merge takes neighbouring files of level 0. | The file writer's JNI source, of an unknown version, and maintainers' threads on `CompactFiles` |
| Ratis | Snapshots and their names are synced before the log is purged. | Our side only; [ratis-faults](ratis-faults.md) read its source |
| Netty, Armeria and gRPC | Buffers are released on failure, and the budget's two locks are taken in one order. Streams are used from one thread at a time. | Our side only |
| Bouncy Castle, FastCSV, Jackson and picocli | Identities, strict CSV, TOML and JSON, and the new key and bulk commands. | Our side only |

## Left

- Sealing is SIV built from HMAC and AES-CTR, and not a library's AES-SIV, since the JDK has none and a record has a part in clear.
- A keeper or cache that fails to open leaves its native options unclosed. The process then stops.
- The drill, the check and most commands were not read.

The last changes before the release were read in the same way, and nothing was found. They include the digest's sums in four lanes to a word, saved quotes, and the watchtower's wait for a reply, which the ledger client's time limit ends.
