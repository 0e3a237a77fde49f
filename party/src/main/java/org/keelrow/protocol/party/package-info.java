/**
 * One party, as four state machines that docs/internals/architecture.md describes.
 *
 * <h2>Where each rule lives</h2>
 *
 * <p>The numbers are those of docs/protocol.md#what-an-honest-party-does.
 *
 * <ul>
 *   <li>Rule 1, save before a signature leaves: {@code engine.CommitBarrier}, {@code
 *       ImpliedSignatures}.
 *   <li>Rule 1, show keepers only saved signatures: {@code Defended}.
 *   <li>Rule 1, sign once under a number: {@code Versions}, {@code LeaseChecks.maySign}.
 *   <li>Rule 2, sign only what may stand: {@code ChannelVersions}, which asks {@code
 *       LeaseProxies.check}, {@code LeaseChecks.maySign}, {@code ContractSteps}.
 *   <li>Rule 3, act only on what counts: {@code Defended.isSaved}, {@code ChannelVersions.advance},
 *       {@code Grounds.counts}, {@code ContractState.counts}, {@code ContractOutcomes.confirm}.
 *   <li>Rule 4, remove a proxy only on a certain verdict: {@code Grounds.toRemove}.
 *   <li>Rule 5, sign one CLOSED, and keep to deadlines: {@code LeaseChecks}, {@code
 *       LeaseProxies.mayAdd}.
 *   <li>Rule 6, name, close and release only the right lease: {@code Grounds.mayBack}, {@code
 *       Endings}, {@code HeldProposals}.
 *   <li>Rule 7, sign nothing after a claim, or on a stale view: {@code Party.flush}, {@code
 *       ChannelState.isUsable}, {@code ContractState.maySign}.
 *   <li>Rule 8, answer every claim: {@code ChannelClaims.answer}, {@code LeaseClaims.answer},
 *       {@code ContractClaims.answer}.
 *   <li>Rule 8, keep leases, and close on a cheat: {@code Leases.forgetInTime}, {@code
 *       LeaseClaims.catchCheat}.
 * </ul>
 *
 * <p>A saved lease that has all of the party's proxies stands for its signature on the first term.
 *
 * <h2>How a machine is built</h2>
 *
 * <p>The contract, lease and channel machines are built alike. {@code LeaseMachine} is the only way
 * in. {@code LeaseState} holds one lease's fields, and checks its invariants before every write.
 * {@code LeaseRecord} reads and writes the stored form. {@code LeaseContext} is all that the rules
 * can reach, and the rules are the package's other classes. A party drops a lease or contract from
 * memory once it is saved and at rest.
 *
 * <p>A few invariants say that a record must never be saved, and breaking one ends the node. A
 * record that breaks any other is saved and reported, but {@code Breaches} holds back all mail
 * about it until it is whole again. So a breach costs one channel, lease or contract its
 * cooperative path, and whatever caused it cannot keep the node down. Those are checked at every
 * start too.
 *
 * <h2>Agreeing on versions</h2>
 *
 * <p>A channel or contract has two parties. One proposes a signed version with up to 1,024 changes,
 * and the other signs or refuses it. The first party's numbers are odd and the second's even, and
 * version 0 is unsigned. If two proposals cross, the higher wins, and the loser skips a number so
 * that it wins the next time.
 *
 * <p>A party that refuses a version still holds the proposer's signature on it. So the proposer
 * signs a higher version to replace it, and its client hears "pending" until that one is complete.
 *
 * <p>A proposal names its <i>base</i>, the version that it builds on. By signing, the proposer
 * revokes every version below the base, and the acceptor every one below the proposal.
 *
 * <h2>Records that complete each other</h2>
 *
 * <p>A contract's terms and reference never change, so they have a record of their own, which is
 * written once. The contract's record also leaves out the address, which is in its key. A record in
 * format 1 has all of these, and is split in two when it is next written.
 *
 * <p>Two more writes are left out to save work, so whatever reads a saved lease or channel must
 * read the other too.
 *
 * <ul>
 *   <li>After a fast hand-off, removing a proxy does not write its lease. The channel's record
 *       notes the removal, for up to 2,048 leases, until the claim on the pot writes the lease
 *       anyway. An end's claimed channel notes its leases' pots in the same way, with a mark that
 *       the proxy stays.
 *   <li>A channel is not written when a version of up to 16 changes comes to count. That version
 *       counts if its leases' records already have its changes.
 * </ul>
 *
 * <h2>Records of earlier releases</h2>
 *
 * <p>A record that lacks a later field reads as follows. Other missing fields read as 0 or as
 * absent.
 *
 * <ul>
 *   <li>Lease: its mandates, which a bit in the middle announces. Without it, it has signed none.
 *   <li>Lease: the reserve that a short mandate wants, which a bit in the middle announces. Without
 *       it, it wants none until its next renewal.
 *   <li>Lease: at a hub, the start of a renewal that an extension has outranked, which another bit
 *       announces. Without it, it knows of none.
 *   <li>Lease: its unfinished renewals. Without it, the list starts with the one that the record
 *       already holds.
 *   <li>Lease: the channel version that added each proxy. Without it, after a stale close, the
 *       proxy ends only once nothing more can be paid.
 *   <li>Lease: its contract's reference. Without it, it is read from the contract.
 *   <li>Lease: the overtaken channel versions that added its proxy. Without it, the channel's
 *       record says up to which version any proxy may have been offered.
 *   <li>Lease: the one such version for its left proxy. Without it, it has proposed none.
 *   <li>Channel: the block of its last status, once it is closed. Without it, the wait for a
 *       write-off starts when the node does.
 *   <li>Channel: what its hub has withdrawn alone, and for which slots. Without it, it has
 *       withdrawn nothing.
 *   <li>Channel: whether it is matched or refilled, and why it closed. Without it, its owner funds
 *       it, and its close had no known cause.
 *   <li>Contract: when an undecided step was first signed. Without it, the wait starts when the
 *       node does.
 *   <li>Contract: the accepted price. Without it, it is that of the lease's present term.
 *   <li>Contract: the last version that changed more than marks and the path. Without it, open asks
 *       fail as stale, other than an open or a re-route.
 *   <li>Contract: when its owner asked for the open. Without it, an open with no price takes that
 *       of its first path, even if a hub has raised its rate since.
 *   <li>Contract: the prices that its re-routes name. Without it, a re-route keeps to the accepted
 *       price.
 *   <li>Contract: the search for a smaller lease. Without it, the first end looks at its next
 *       start, and moves a contract that is on hubs with more than it needs.
 *   <li>Contract: the digests of its recent marks. Without it, another mark on that contract under
 *       such an id gets the first one's result. Any other request on it is refused.
 *   <li>Contract: the heights of its recent marks. Without it, each was filed as a request at the
 *       contract's ninth step, or will be.
 *   <li>Contract: when a mark first gave an age that only its client knew. Without it, none has.
 *   <li>Request: the hubs' price that an open or a re-route named. Without it, a repeat may name
 *       any.
 *   <li>Request: since when it has had no work under way, which its kind of reply announces.
 *       Without it, if it has no outcome, it is kept until it gets one.
 *   <li>Request: the request for which it keeps a name's meaning, announced likewise. Without it,
 *       it is kept for 90 days from its first try.
 *   <li>Request: the state and stakes that an agreed operation met, announced likewise. Without it,
 *       its result does not say what stayed locked, or what a cap cut.
 *   <li>Contract: the events of steps that do not count yet. Without it, there are none.
 *   <li>Contract: a portfolio's limit, and how its margin steps have fared. Without it, it is no
 *       portfolio.
 *   <li>Contract: the other end's draft that this end has signed. Without it, it has signed none.
 *   <li>Contract: the time by which its open must be signed. Without it, the open ends at its
 *       height alone.
 *   <li>Contract: what each ask could cost when it was taken. Without it, one that waits for this
 *       end is weighed at the next start. Any other is not weighed again, and as an unwind restarts
 *       no interest.
 *   <li>Events: a 0 in place of their count, after which each leaves out what the earlier ones have
 *       said. Without it, they are a plain list.
 *   <li>Party: a 255 before all else, the height up to which it knows that it ran, its last waking
 *       and up to 256 absences. Without it, it has been absent until this start.
 *   <li>Party: a 0 before its balance, and the last block whose payments it has booked. Without it,
 *       it has booked none.
 *   <li>Event: the payment that it books. Without it, it names no payer.
 *   <li>Event: what a contract was before its step or its end. Without it, a report of an earlier
 *       day counts that contract as in doubt.
 *   <li>Contract: the state before a step that does not count yet, in the place of its event's
 *       empty text. Without it, its event does not have it.
 *   <li>Event: the trade that it books to. Without it, it names no trade.
 *   <li>Policy: the fields of layouts 2 and 3. Without it, each has its default.
 *   <li>Blotter row: the expiry of format 2. Without it, it gets one day when it is next looked at.
 *   <li>Blotter row: the cancelled terms of format 3. Without it, a cancelled row stops only its
 *       own terms.
 *   <li>Blotter row: the notices that it owes, of format 4. Without it, it owes none.
 *   <li>Blotter row: the price and the confirmation of format 5. Without it, it is not confirmed. A
 *       purchase takes the present price only if no hub has raised its rate since its import.
 * </ul>
 *
 * <p>An older ask reads as made on version 0. Release 0.4.0 saved a mark's first try as a refused
 * request, which now reads as one that is done. What a trading token used under an earlier release
 * is read from the audit trail, until it is 24 hours old.
 *
 * <p>The text of a {@code LEDGER_BALANCE} event is a format too, since {@code LedgerCharges} reads
 * its fees and bonds back from it.
 *
 * <h2>Bounds</h2>
 *
 * <p>docs/reference/bounds.md has those that users meet. The others are:
 *
 * <ul>
 *   <li>Others' channels: those that a lease could cross. Beyond that: not kept.
 *   <li>Repayments that wait for their turn in a mass exit: one message a channel, with no more
 *       changes than it has proxies. Beyond that: it is read at once.
 *   <li>Larger leases: the hub's money, and what the ledger could hand off in time. Beyond that:
 *       {@code NO_CAPACITY} or {@code INSUFFICIENT_FUNDS}.
 *   <li>Refused or crossed proposals that add one lease's proxy: 128. Beyond that: it is not
 *       offered again, so the lease does not arm.
 *   <li>Renewals of one lease: 64, and one for each minute of its age, with 16 unfinished. Beyond
 *       that: ignored.
 *   <li>Extensions of one lease: each gains at least a minute, and ends within 48 hours. Beyond
 *       that: ignored.
 *   <li>A party's claims on pots that are not in a block yet: 3,000. Beyond that: the rest wait.
 *   <li>The other side's proposals on a channel or contract: one, with 1,024 changes. Beyond that:
 *       the newer replaces it.
 *   <li>The other end's unsigned drafts that a party signs: one for each complete version of the
 *       contract. Beyond that: ignored.
 *   <li>Requests to open that wait: 100,000. An account gets a quarter of the places left, and
 *       always 16. Beyond that: {@code OVERLOADED}.
 *   <li>Requests to open that have failed: 500,000 in 90 days. An account gets a quarter of the
 *       places left, and always 256. Beyond that: {@code OVERLOADED}.
 *   <li>Both of those, at all of a node's parties together: one for each 4 kB of room that its
 *       keepers have left for it. An account gets a quarter of the places left, unless the party
 *       trusts it by name. Beyond that: {@code OVERLOADED}.
 *   <li>Messages about a block that the node has not seen: 16 from a neighbour, and one for each
 *       $100 in its channel. 200,000 in all. Beyond that: dropped, and repeated later.
 *   <li>Messages that wait to be read: 200,000 a party. Beyond that: dropped, and repeated later.
 *   <li>The paths on which a party's own leases failed to arm: those of the last 10 windows, and
 *       for 60 the hubs of those that went silent. Beyond that: forgotten, so the path can be tried
 *       again.
 *   <li>Hubs that a node pings: those that it quoted or chose in the last window, or in the last 60
 *       if they are silent. Beyond that: forgotten.
 *   <li>Mail in one frame: no message starts after its first 64 KB. Beyond that: the connection
 *       closes.
 *   <li>Mail that waits for a shard: 8 MB for each of four classes, with 64 bytes added for each
 *       decoded message or change. A sender under its equal part is still heard. Beyond that: a
 *       sender is paused for its own mail about channels and leases. Its other mail is dropped, and
 *       repeated later.
 *   <li>Mail that waits for all shards: a quarter of the heap. Beyond that: dropped, and repeated
 *       later.
 *   <li>A keeper's reply: 8 KB. A copy of the records has the size that the node signed, and 32 MB
 *       of later entries. Beyond that: the connection closes.
 * </ul>
 *
 * <p>Some things grow only as others pay for them:
 *
 * <ul>
 *   <li>Each fixing on the ledger takes about 15 bytes at every node, each claim on a contract of
 *       its parties about 80, and each account one address.
 *   <li>Each payment leaves an event, and pays the party at least a cent. A mark leaves none, and
 *       nor does a change to a proxy that moves none of its money.
 *   <li>A party keeps each lease that has an unjudged pot, and the address of each unknown pot that
 *       draws on its channel. Each holds a bond of $5 until it is claimed.
 * </ul>
 */
package org.keelrow.protocol.party;
