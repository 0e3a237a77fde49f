package org.keelrow.protocol.party.channel;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Signature;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.ChannelVersion;
import org.keelrow.protocol.doc.Cosigned;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.doc.Withdrawal;
import org.keelrow.protocol.message.Change;
import org.keelrow.protocol.message.Proposal;
import org.keelrow.protocol.party.core.Stored;
import org.keelrow.protocol.party.core.Versions;
import org.keelrow.protocol.party.seam.ChannelFacts;
import org.keelrow.protocol.store.Records;

/** One party's record of a channel. Its proxies are in their leases' records. Always in memory. */
public final class ChannelState extends Stored implements ChannelFacts {
  static final int MAX_REASON = 400;

  public final Side side;
  public final Versions<ChannelVersion, Change> versions;
  public Status.Channel status;

  /** The last version that counts. The leases' records and the tree show this one. */
  public ChannelVersion applied;

  /** What leads from there to the held version. Its removal signatures are the neighbour's. */
  List<Change> unapplied = List.of();

  /** This party's proposals below the held version. Until that counts, any of them could stand. */
  List<Proposal<ChannelVersion, Change>> overtaken = List.of();

  /** The highest such proposal below the version that counts, or 0. */
  long lastOvertaken;

  /** The removal signatures that went with this party's acceptance of the held version. */
  List<Signature> removalsGiven = List.of();

  /** Withdrawals that this party has signed and that may still land. */
  @Nullable Withdrawal ownWithdrawal;

  @Nullable Withdrawal peerWithdrawal;
  long withdrawalRequest;

  /** Whether this party has decided to claim it. */
  boolean claimed;

  /** When this party decided to claim it or first saw a claim; 0 if neither. */
  public long troubleAt;

  public String reason = "";

  /** How many proxies have been neither removed nor paid. */
  public int proxies;

  /** How much of what the ledger says it owes this party will never come. */
  long writtenOff;

  /** The last height at which a hand-off that this party sent from it could still land. */
  public long handOffUntil;

  public final UnwrittenRemovals unwritten = new UnwrittenRemovals();

  // Not saved.
  public final ProxySlots slots = new ProxySlots();

  /** The status whose money was last counted against the proxies. */
  public Status.@Nullable Channel audited;

  /** Leases that may want a change in the next version. */
  public final Set<Hash> wishes = new LinkedHashSet<>();

  /** A proposal that came while the version before it did not count yet. */
  @Nullable Proposal<ChannelVersion, Change> parked;

  /** The sum of its proxies' totals. */
  public long carried;

  /** The last block that had its status. */
  long heardAt;

  long pingedAt;
  long repeatAt;

  private ChannelState(Status.Channel status, Versions<ChannelVersion, Change> versions) {
    this.status = status;
    this.versions = versions;
    side = versions.side;
    applied = versions.held();
  }

  /** A channel as it was before the first deposit. */
  static ChannelState empty(int account, Status.Channel seen) {
    Status.Channel status =
        new Status.Channel(
            seen.id(),
            seen.first(),
            seen.second(),
            seen.nonce(),
            Amounts.NONE,
            Amounts.NONE,
            0,
            0,
            null,
            false,
            0,
            Amounts.NONE);
    return new ChannelState(
        status, new Versions<>(seen.sideOf(account), ChannelVersion.initial(seen.id()), null));
  }

  public static ChannelState decode(int account, byte[] value) {
    In in = new In(value);
    Answer.OnChannel answer = Records.answer(in, Answer.OnChannel.class);
    Status.Channel status = Status.read(in, Status.Channel.class);
    Cosigned<ChannelVersion> complete = answer == null ? null : answer.version();
    ChannelState channel =
        new ChannelState(
            status,
            Versions.read(
                in, status.sideOf(account), complete, ChannelVersion::read, Change::read));
    if (in.flag()) {
      channel.applied = ChannelVersion.read(in);
      channel.unapplied = in.list(Proposal.MAX_CHANGES, Change::read);
      channel.overtaken =
          in.list(Integer.MAX_VALUE, i -> Proposal.read(i, ChannelVersion::read, Change::read));
    }
    channel.removalsGiven = in.list(Proposal.MAX_CHANGES, Signature::read);
    channel.ownWithdrawal = in.maybe(Withdrawal::read);
    channel.peerWithdrawal = in.maybe(Withdrawal::read);
    channel.withdrawalRequest = in.signed();
    channel.claimed = in.flag();
    channel.troubleAt = in.count();
    channel.reason = in.text(MAX_REASON);
    channel.proxies = in.id();
    if (!in.isDone()) {
      channel.lastOvertaken = in.count();
      channel.writtenOff = in.cents();
    }
    channel.handOffUntil = in.isDone() ? 0 : in.count();
    if (!in.isDone()) {
      channel.unwritten.read(in);
    }
    return channel;
  }

  @Override
  public byte[] encode() {
    Out out = Records.begin(answer()).put(status);
    versions.write(out);
    out.flag(!isCurrent());
    if (!isCurrent()) {
      out.put(applied).list(unapplied).list(overtaken);
    }
    out.list(removalsGiven).maybe(ownWithdrawal).maybe(peerWithdrawal).signed(withdrawalRequest);
    out.flag(claimed).count(troubleAt).text(reason).count(proxies);
    boolean inAnExit = handOffUntil > 0 || unwritten.hadAnyAfter(0);
    if (lastOvertaken > 0 || writtenOff > 0 || inAnExit) {
      out.count(lastOvertaken).count(writtenOff);
    }
    if (inAnExit) {
      out.count(handOffUntil).put(unwritten);
    }
    return out.toBytes();
  }

  @Override
  public byte[] key(int account) {
    return Records.key(account, Records.Kind.CHANNEL, id());
  }

  @Override
  public boolean isPinned() {
    return true;
  }

  public int id() {
    return status.id();
  }

  public int peer() {
    return side == Side.FIRST ? status.second() : status.first();
  }

  @Nullable Answer answer() {
    return versions.complete() == null ? null : new Answer.OnChannel(versions.complete());
  }

  /** Rule 7: whether this party has neither made nor seen a claim. */
  @Override
  public boolean isUsable() {
    return !claimed && status.isUsable();
  }

  /** Whether it closed at an older version than the records show. */
  public boolean closedStale() {
    return status.closed() && status.shown() < applied.number();
  }

  /** What the closed channel has been too short to pay this party, and may yet pay. */
  public long owed() {
    return status.owed().of(side) - writtenOff;
  }

  /** Whether the held version counts. */
  boolean isCurrent() {
    return applied.number() == versions.held().number();
  }

  /** Each side's free balance in a version. A withdrawal is spent from the moment it is signed. */
  public Amounts free(ChannelVersion version) {
    Amounts withdrawn =
        Amounts.seenBy(
            side, withdrawn(side, ownWithdrawal), withdrawn(side.other(), peerWithdrawal));
    return version.free(status.deposited(), withdrawn);
  }

  @Override
  public Amounts freeNow() {
    Amounts free = free(versions.held());
    return new Amounts(free.of(side), free.of(side.other()));
  }

  /** The least that a side has free in any version that could still stand. */
  long leastFree(Side of) {
    long least = Math.min(free(applied).of(of), free(versions.held()).of(of));
    for (Proposal<ChannelVersion, Change> proposal : proposalsThatCouldStand()) {
      least = Math.min(least, free(proposal.version()).of(of));
    }
    return least;
  }

  /** Whether a version that could still stand changes this lease's proxy. */
  public boolean mayChange(Hash lease) {
    return unapplied.stream().anyMatch(change -> change.lease().equals(lease))
        || proposalsThatCouldStand().stream()
            .flatMap(proposal -> proposal.changes().stream())
            .anyMatch(change -> change.lease().equals(lease));
  }

  /** What this party has proposed on top of the last version that counts. */
  List<Proposal<ChannelVersion, Change>> proposalsThatCouldStand() {
    return isCurrent() ? versions.pending() : overtaken;
  }

  private long withdrawn(Side of, @Nullable Withdrawal signed) {
    return Math.max(status.withdrawn().of(of), signed == null ? 0 : signed.total());
  }
}
