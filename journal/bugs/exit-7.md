# exit-7 = stress-2: many pots pay an end together, and its node never starts again

**Found by** two models, which tested exits and heavy load on 0.5.0.

**How it showed.** When about 57,000 pots paid one end in a block, or while its node was away, the node died with `a batch of 12897000 bytes in 2
writes is over the limit`. It did so again at every start.

**Cause.** All that a party writes in one flush must be saved whole, and the node could do that only within one entry of its keepers' log, which
holds 12 MB. Nothing between the party and the log kept to that. Here one flush booked every pot, and all its events were one record.

**Fix.** A batch may now have any size. `Instalments` cuts one of over 8 MB into parts of 1 MB. It first saves each part inside a record that nothing
else reads, and the last of those decides the batch. It then writes each part, and deletes its copy in the same entry. A start finishes a batch that
was decided, and drops one that was not, before it loads any party. Every write of a node goes this way, so the other paths that the reports name
need no cap of their own: `ChannelVersions.propose`, `LeaseClaims.isOverdrawn`, a flush with a stale view and `Machine.onSaved`.

A single record must still fit an entry, so I read each kind's layout. Two could grow without bound. A flush's events are now spread over records of
1,024, and [exit-8](exit-8.md) bounds the party's own record. The largest of the others is a contract with overtaken proposals while saves stall. By
my arithmetic that stays under 5 MB, because parties wait once 32 MB are unsaved. I did not try it.

| option | why not |
|---|---|
| A cap on each path | An earlier fix did that for leases, and the reports name six more paths. |
| Entries that keepers apply only as a group | Keepers of 0.5.0 would apply a part, and their bound on unsaved entries would become the new limit. |

**Tests.** `LargeBatchesTest` crashes a batch at every point, and its recovery too. It also runs whole schedules in which nearly every batch is saved
in instalments, since keepers may then defend a part of a batch while its node is down. `LargeBatchOnNetworkTest` saves 15 MB through a real node and
keepers, and starts a node on a decided and an undecided batch.

**Cost.** A batch of over 8 MB is sent to the keepers twice, and needs several times its size in heap until it is saved. Smaller ones are as before.
There is a new kind of record, which keepers cannot tell from any other. The API can see a part of such a batch while the rest is being saved, but
only once it is decided.

**A node that was stuck.** I ran stress-2's steps on 0.5.0 until the node had died twice, and then restarted the whole network on the fixed build. The
node came back with exactly 58,000 `POT_PAID` events, and 58,000 credits from pots.
