package org.keelrow.protocol.party.channel;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.command.ChannelView;
import org.keelrow.protocol.crypto.Signature;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.ChannelVersion;
import org.keelrow.protocol.doc.Withdrawal;
import org.keelrow.protocol.message.Change;
import org.keelrow.protocol.message.Proposal;
import org.keelrow.protocol.party.core.Heights;
import org.keelrow.protocol.party.core.Versions;
import org.keelrow.protocol.party.seam.ChannelFacts;
import org.keelrow.protocol.party.seam.SavedProxies;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Store;
import org.keelrow.protocol.store.Unshown;

/**
 * A channel's stored form. Later releases added fields at the end, and only this class knows what a
 * record without them means; docs/reference/formats.md has the list.
 */
public final class ChannelRecord {
  private static final int MAX_REASON = 400;

  private ChannelRecord() {}

  /** What its owner sees of a stored channel. */
  public static ChannelView view(int account, byte[] value, Store store, SavedProxies leases) {
    ChannelState channel = decode(account, value);
    OptionalInt applied = proxiesIfApplied(channel, leases);
    if (applied.isEmpty() && channel.mayCountUnwritten()) {
      // A listing's record may be so old that the leases have since moved on.
      channel = decode(account, requireNonNull(store.get(channel.key(account))));
      applied = proxiesIfApplied(channel, leases);
    }
    ChannelVersion counted =
        applied.isPresent() ? channel.versions.held() : channel.counted.version();
    Amounts free = channel.status().closed() ? Amounts.NONE : channel.free(counted);
    Withdrawal own = channel.withdrawals.isPaidInPart() ? null : channel.withdrawals.own();
    Advances.Request alone = channel.advances.request();
    return new ChannelView(
        channel.status(),
        channel.side,
        channel.peer(),
        counted,
        channel.versions.complete(),
        free.of(channel.side),
        free.of(channel.side.other()),
        applied.isPresent()
            ? channel.halfSigned(counted, channel.versions.pending())
            : channel.halfSigned(),
        Stream.concat(
                channel.counted.unapplied().stream(),
                Stream.concat(
                        channel.counted.overtaken().stream(), channel.versions.pending().stream())
                    .flatMap(proposal -> proposal.changes().stream()))
            .map(Change::lease)
            .distinct()
            .toList(),
        channel.owed(),
        channel.withdrawing(),
        own != null ? own.expiry() : alone != null ? alone.expiry() : 0,
        applied.orElse(channel.proxies()),
        channel.versions.pending().size(),
        channel.phase() instanceof ChannelPhase.Claiming,
        channel.reason());
  }

  /** A stored channel, for what it adds to its leases' records. */
  public static ChannelFacts facts(int account, byte[] value) {
    return decode(account, value);
  }

  /** How many proxies the held version has, if the leases' records show that it counts. */
  private static OptionalInt proxiesIfApplied(ChannelState channel, SavedProxies leases) {
    if (!channel.mayCountUnwritten()) {
      return OptionalInt.empty();
    }
    int proxies = channel.proxies();
    for (Change change : channel.counted.unapplied()) {
      SavedProxies.Saved saved = leases.of(change.lease(), channel.id());
      if (change.pays() != null && saved == null) {
        proxies--;
      } else if (change.pays() == null && saved != null && saved.proxy().equals(change.proxy())) {
        proxies += saved.addedIn() == channel.versions.held().number() ? 1 : 0;
      } else {
        return OptionalInt.empty();
      }
    }
    return OptionalInt.of(proxies);
  }

  static ChannelState decode(int account, byte[] value) {
    In in = new In(value);
    Unshown unshown = Unshown.read(in, null);
    Answer.OnChannel answer = Records.answer(in, Answer.OnChannel.class);
    Status.Channel status = Status.read(in, Status.Channel.class);
    Versions<ChannelVersion, Change> versions =
        Versions.read(
            in,
            status.sideOf(account),
            answer == null ? null : answer.version(),
            ChannelVersion::read,
            Change::read);
    boolean behind = in.flag();
    ChannelVersion counted = behind ? ChannelVersion.read(in) : versions.held();
    List<Change> unapplied = behind ? in.list(Proposal.MAX_CHANGES, Change::read) : List.of();
    List<Proposal<ChannelVersion, Change>> overtaken =
        behind
            ? in.list(Integer.MAX_VALUE, i -> Proposal.read(i, ChannelVersion::read, Change::read))
            : List.of();
    List<Signature> removalsGiven = in.list(Proposal.MAX_CHANGES, Signature::read);
    Withdrawals withdrawals =
        new Withdrawals(in.maybe(Withdrawal::read), in.maybe(Withdrawal::read), in.signed());
    boolean claimedHere = in.flag();
    long claimedAt = in.count();
    String reason = in.text(MAX_REASON);
    int proxies = in.id();

    boolean more = !in.isDone();
    long lastOvertaken = more ? in.count() : 0;
    long writtenOff = more ? in.cents() : 0;
    OptionalLong handOffUntil = in.isDone() ? OptionalLong.empty() : Heights.read(in);
    UnwrittenRemovals unwritten =
        in.isDone() ? UnwrittenRemovals.none() : UnwrittenRemovals.read(in);
    long heardAt = in.isDone() ? 0 : in.count();
    Advances advances = in.isDone() ? Advances.none() : Advances.read(in);
    FundingState funding = in.isDone() ? FundingState.byOwner() : FundingState.read(in);

    boolean open = claimedAt == 0 && !claimedHere && status.isUsable();
    ChannelState channel =
        new ChannelState(
            status,
            open ? ChannelPhase.Open.NOW : ChannelPhase.claimed(status, claimedAt, claimedHere),
            versions,
            new Counted(counted, unapplied, overtaken, lastOvertaken, removalsGiven),
            withdrawals,
            advances,
            funding,
            unwritten,
            reason,
            proxies,
            writtenOff,
            handOffUntil,
            heardAt);
    channel.restore(unshown);
    return channel;
  }

  static byte[] encode(ChannelState channel) {
    Counted counted = channel.counted;
    Out out = Records.begin(channel.answer()).put(channel.status());
    channel.versions.write(out);
    out.flag(!channel.isCurrent());
    if (!channel.isCurrent()) {
      out.put(counted.version()).list(counted.unapplied()).list(counted.overtaken());
    }
    out.list(counted.removalsGiven());
    Withdrawals withdrawals = channel.withdrawals;
    out.maybe(withdrawals.own()).maybe(withdrawals.neighbours()).signed(withdrawals.request());
    switch (channel.phase()) {
      case ChannelPhase.Open _ -> out.flag(false).count(0);
      case ChannelPhase.Claimed claimed -> out.flag(claimed.claimedHere()).count(claimed.since());
    }
    out.text(channel.reason()).count(channel.proxies());

    boolean hasFunding = !channel.funding.is(FundingState.Mode.BY_OWNER);
    boolean hasAdvances = hasFunding || !channel.advances.isEmpty();
    boolean hasTheRest =
        hasAdvances
            || channel.handOffUntil().isPresent()
            || channel.unwritten.hadAnyAfter(0)
            || channel.heardAt() > 0;
    if (counted.lastOvertaken() > 0 || channel.writtenOff() > 0 || hasTheRest) {
      out.count(counted.lastOvertaken()).count(channel.writtenOff());
    }
    if (hasTheRest) {
      out.count(Heights.stored(channel.handOffUntil())).put(channel.unwritten);
    }
    if (channel.heardAt() > 0 || hasAdvances) {
      out.count(channel.heardAt());
    }
    if (hasAdvances) {
      out.put(channel.advances);
    }
    if (hasFunding) {
      out.put(channel.funding);
    }
    return out.toBytes();
  }
}
