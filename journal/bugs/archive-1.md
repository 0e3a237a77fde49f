# archive-1: a member could fill the replicas' disks for no fee

**Found by** the model that wrote [the archive](../ledger-archive.md). Another model, testing it, found that answers did the same. No release had it.

**How it showed.** A transaction that is queued and then fails in its block pays no fee, but a replay needs it, so it is archived. Transfers with later
sequence numbers are an example. Answers are free too, and whoever holds both ends of a dispute can sign ever higher ones. A replica whose disk is
full exits.

| option | why it lost |
|---|---|
| Charge for queueing | It changes the rules, so it protects nobody until an edition is adopted. An honest hub would pay for each race that it lost, and answers have no sender. |
| Archive only what succeeds | What fails still takes turns and evicts, so a replay would give other blocks. |
| A rate for each account | A rate that lets a hub exit fills a disk in days. Even a trickle adds up over many accounts, and is paid for once. |
| Refuse a dispute's later answers | A cheat could use them up with old versions, and shut out the true one. |
| Delete old history when the disk is low | A flood would then erase the evidence. |

These lost by reasoning, and were not built.

**The fix** is at each replica's door, before the log, so no rule and no old block changes. [The package's comment](../../ledger/src/main/java/org/keelrow/ledger/package-info.java) has the numbers.

- `SenderQuotas` gives an account room by the fees that it has paid. Hand-offs have a reserve of a whole queue that no other lane can use up.
- My first design counted only the sender's own fees. But a neighbour that handed off first could then use up a hub's room, and make it miss other
  deadlines. So a paid change to a lease earns room for all on its path.
- Past its quota an account still gets one transaction that can succeed into each lane of each block. Its fee earns room for more, so nobody is locked out.
- `AnswerThrottle` shuts out no answer. After many in one dispute it replicates only the highest of each quarter of a block.

**What remains.** A flood now costs money, but less than the cent for 16 KiB that a full block costs. Each replica counts alone and forgets at a restart.
By arithmetic, a new account's $5 buys about 64 MiB at each replica's door, so a terabyte costs about $25,000 with three. Long paths and many
disputes of one's own may be a few times cheaper.

**Tests.** `UnpaidArchiveTest` floods a replica with each kind, and `SenderQuotasTest` checks the room that an honest hub keeps.
