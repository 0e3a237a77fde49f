package org.keelrow.protocol.party.lease;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.ChannelView;
import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.Proxy;
import org.keelrow.protocol.doc.SignedLease;
import org.keelrow.protocol.doc.Verdict;
import org.keelrow.protocol.party.core.Margins;
import org.keelrow.protocol.party.core.PartyState;
import org.keelrow.protocol.party.core.Uptime;
import org.keelrow.protocol.party.seam.ChannelFacts;
import org.keelrow.protocol.party.seam.LeaseFacts;
import org.keelrow.protocol.party.seam.Removals;
import org.keelrow.protocol.party.seam.SavedProxies;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Store;

/**
 * Shows saved leases, with what their channels' records say of them, for one view or listing. The
 * party may be saving meanwhile.
 */
public final class LeaseViews implements SavedProxies {
  private final int account;
  private final Params params;
  private final Store store;
  private final Margins margins;
  private final IntFunction<ChannelFacts> channels;
  private final Int2ObjectMap<ChannelFacts> byChannel = new Int2ObjectOpenHashMap<>();
  private @Nullable Uptime uptime;

  /**
   * Reads from the store.
   *
   * @param channels gives the stored channel with an id
   */
  public LeaseViews(int account, Params params, Store store, IntFunction<ChannelFacts> channels) {
    this.channels = channels;
    margins = new Margins(params);
    this.account = account;
    this.params = params;
    this.store = store;
  }

  /** Null if the lease has been deleted since its record was read. */
  public @Nullable LeaseView view(Hash address, byte[] record) {
    LeaseState lease = read(address, record);
    return lease == null ? null : view(lease);
  }

  /** Of the record as it is, which is enough for its terms and its rate. */
  public @Nullable LeaseFacts facts(Hash address) {
    LeaseState lease = LeaseRecord.load(store, account, address, params);
    return lease == null ? null : new LeaseReading(lease, params, false);
  }

  @Override
  public @Nullable Saved of(Hash address, int channel) {
    LeaseState lease = LeaseRecord.load(store, account, address, params);
    Placed placed = lease == null ? null : lease.proxies.on(lease.hopIn(channel));
    return placed == null ? null : new Saved(placed.proxy(), placed.addedIn());
  }

  /**
   * A hub closes no channel on a neighbour that is merely away, for as long as it keeps records. An
   * end's hub may sign just before the wait is over, and then has time to pay.
   */
  public long halfSignedBackBy(Hash address) {
    byte[] record = store.get(Records.key(account, Records.Kind.LEASE, address));
    LeaseState lease = record == null ? null : read(address, record);
    return lease == null
        ? 0
        : backBy(lease) + (lease.isHub() ? margins.retention() : margins.leastPatience());
  }

  /**
   * What a lease's view gives as withdrawn from one channel, and when the ledger will have paid it.
   */
  public ChannelView.Due withdrawnFrom(int id, Hash address, byte[] record) {
    LeaseState lease = read(address, record);
    long cents = lease == null || lease.hopIn(id) < 0 ? 0 : withdrawnOn(lease, lease.hopIn(id));
    return new ChannelView.Due(cents, lease == null || cents == 0 ? 0 : backBy(lease));
  }

  private long withdrawnOn(LeaseState lease, int hop) {
    long locked = lockedOn(lease, hop);
    return locked > 0 && Arrears.isWithdrawn(channel(lease.terms.channels().get(hop)), lease, hop)
        ? locked
        : 0;
  }

  private long lockedOn(LeaseState lease, int hop) {
    return lease.proxy(hop) instanceof Proxy proxy
            && !WriteOffs.mayHaveComeBack(channel(lease.terms.channels().get(hop)), lease, hop)
        ? ProxyMoney.lockedIn(proxy, lease, hop, Grounds.likelyVerdict(lease, params))
        : 0;
  }

  private Uptime uptime() {
    if (uptime == null) {
      uptime = PartyState.load(store, account).uptime;
    }
    return uptime;
  }

  private @Nullable LeaseState read(Hash address, byte[] record) {
    LeaseState lease = LeaseRecord.decode(account, address, record, params);
    if (mayHaveBeenRewritten(lease)) {
      lease = LeaseRecord.load(store, account, address, params);
    }
    if (lease != null) {
      Repayments.onLoad(lease, this::removalsOf, params);
    }
    return lease;
  }

  /**
   * A channel drops a removal after its lease is written, so the lease must be read after the
   * channel. Most channels have never had one, and need no second read.
   */
  private boolean mayHaveBeenRewritten(LeaseState lease) {
    boolean may = false;
    for (int hop : lease.hops()) {
      Placed placed = lease.proxies.on(hop);
      may |=
          placed != null
              && removalsOf(lease.terms.channels().get(hop)).hadAnyAfter(placed.addedIn());
    }
    return may;
  }

  private Removals removalsOf(int channel) {
    return channel(channel).removals();
  }

  private ChannelFacts channel(int id) {
    return byChannel.computeIfAbsent(id, _ -> channels.apply(id));
  }

  private LeaseView view(LeaseState lease) {
    Verdict verdict = Grounds.likelyVerdict(lease, params);
    long locked = 0;
    long withdrawn = 0;
    for (int hop : lease.hops()) {
      locked += lockedOn(lease, hop);
      withdrawn += withdrawnOn(lease, hop);
    }

    LeaseView.Stage stage = lease.inFlight.counted.stage();
    boolean advanced = locked > 0 && withdrawn == locked;
    return new LeaseView(
        lease.address,
        lease.terms,
        lease.position,
        stage,
        lease.agreement().term(),
        lease.agreement().closed(),
        lease.incomplete() instanceof SignedLease half && !half.signatures().isEmpty()
            ? half
            : null,
        !lease.isFirst() ? lease.proxy(lease.position - 1) : null,
        lease.isLast() ? null : lease.proxy(lease.position),
        lease.status(),
        verdict,
        locked,
        withdrawn,
        lease.status() == null || lease.status().potPaid() == null
            ? lease.inFlight.counted.inPot()
            : 0,
        advanced ? LeaseView.WITHDRAWN_ALONE : waitingFor(lease),
        advanced || stage == LeaseView.Stage.ENDED ? 0 : backBy(lease),
        Math.max(lease.since(), lease.ending.closingSince().orElse(lease.terms.armBy())),
        lease.reason());
  }

  private static String waitingFor(LeaseState lease) {
    if (lease.unjudged() != null && lease.inFlight.counted.stage() != LeaseView.Stage.ENDED) {
      return "the unjudged pot to be judged, unless the neighbour pays out the proxy first";
    }
    return switch (lease.inFlight.counted.stage()) {
      case INSTALLING -> "everyone's signature, or else a refund after arm-by";
      case ACTIVE -> "the contract to end, or else a hand-off by the deadline";
      case LEAVING ->
          lease.ending.isClosing() ? "everyone's signature on the close" : "its hand-off";
      case RECOVERING ->
          lease.window() != null
              ? "the neighbour to pay out the proxy, or else the end of the dispute window"
              : "the neighbour to pay out the proxy, or else its channel to close";
      case ENDED -> "";
    };
  }

  /** A party locks its money before it signs, and may then sign any term until arm-by. */
  private long latestDeadline(LeaseState lease) {
    LeaseVersion.Active term = lease.active();
    long signed = Math.max(lease.round.greatestDeadline(), term == null ? 0 : term.deadline());
    return signed > 0 ? signed : lease.terms.armBy() + params.lease();
  }

  /**
   * At worst: the lease's verdict, then a silent neighbour. Then a window each for a restart just
   * before that wait ends, the claim on the channel and the neighbour's turn to send the payout,
   * and one to spare.
   */
  private long backBy(LeaseState lease) {
    Status.Window window = lease.window();
    long decided =
        switch (lease.inFlight.counted.stage()) {
          case INSTALLING, ACTIVE, LEAVING ->
              Math.max(
                      latestDeadline(lease),
                      uptime().resumedAt() + EndMandates.catchUpWait(margins))
                  + 3L * params.window();
          case RECOVERING, ENDED ->
              Math.max(window == null ? lease.since() : window.end(), lease.terms.armBy());
        };
    Verdict verdict = Grounds.likelyVerdict(lease, params);
    // A hub sends a refund's payout without waiting for its neighbour.
    long turn = lease.isHub() && verdict instanceof Verdict.Voided ? 0 : params.window();
    long claimed = Arrears.latestClaim(lease, decided, uptime(), margins);
    for (int hop : lease.hops()) {
      int id = lease.terms.channels().get(hop);
      // A party that was held up has claimed later than it meant to.
      if (lease.proxy(hop) != null && !channel(id).isUsable()) {
        Status.Window claim = channel(id).status().window();
        long at = claim == null ? channel(id).claimedAt() : claim.opened();
        // A proxy that first counts as its channel closes needs another window for its verdict.
        claimed = Math.max(claimed, lease.verdict() == null ? at : at - params.window());
      }
    }
    return claimed + turn + 3L * params.window();
  }
}
