package org.keelrow.protocol.party.account;

import java.util.NavigableMap;
import java.util.TreeMap;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.command.Summary;
import org.keelrow.protocol.party.Context;
import org.keelrow.protocol.party.channel.ChannelState;
import org.keelrow.protocol.party.core.Counts;
import org.keelrow.protocol.party.lease.LeaseState;
import org.keelrow.protocol.party.lease.UnarmedLeases;
import org.keelrow.protocol.party.lease.UnpaidWork;

/** Running totals over a party's leases and contracts, so that nothing has to scan them. */
public final class Tally {
  /** What one lease adds to the totals. */
  public record Entry(
      LeaseView.Stage stage,
      long principal,
      long reserve,
      long deadline,
      boolean atRisk,
      boolean mayNeedTheLedger,
      long inPot,
      int unjudgedPots,
      int potBonds) {
    public static final Entry NONE =
        new Entry(LeaseView.Stage.ENDED, 0, 0, 0, false, false, 0, 0, 0);

    /** An end's lease whose proxy is gone, and whose pot has yet to pay. */
    public static final Entry IN_A_POT =
        new Entry(LeaseView.Stage.ENDED, 0, 0, 0, false, true, 0, 0, 0);

    public Entry(
        LeaseView.Stage stage, long principal, long reserve, long deadline, boolean atRisk) {
      this(stage, principal, reserve, deadline, atRisk, true, 0, 0, 0);
    }

    public Entry withPot(long stake) {
      return new Entry(stage, principal, reserve, deadline, atRisk, mayNeedTheLedger, stake, 0, 0);
    }

    /** The sender's reserve stays until the pot is judged, since its bond is out until then. */
    public Entry withUnjudgedPot(boolean own) {
      return new Entry(
          stage,
          principal,
          reserve,
          deadline,
          atRisk,
          mayNeedTheLedger || own,
          inPot,
          1,
          own ? 1 : 0);
    }
  }

  private final int window;

  private final NavigableMap<Long, Integer> calendar = new TreeMap<>();
  public final FeeReserve reserve;
  public final UnarmedLeases unarmed = new UnarmedLeases();
  public final UnpaidWork unpaid;

  private long installing;
  private long lent;
  private long recovering;
  private long reserved;
  private long inPots;
  private int installingLeases;
  private int leases;
  private int recoveringLeases;
  private int atRisk;
  private int unjudgedPots;

  public long renewals;

  /** The latest height whose lease statuses are all in the totals. */
  private long height;

  private boolean counted;

  public Tally(Params params) {
    window = params.window();
    reserve = new FeeReserve(params);
    unpaid = new UnpaidWork(params);
  }

  /** Replaces what the lease added to the totals by what it adds now. */
  public void update(LeaseState lease, Params params) {
    add(lease, -1);
    lease.tallied = lease.deleted ? Entry.NONE : lease.entry(params);
    add(lease, 1);
  }

  public void add(LeaseState lease, int sign) {
    Entry entry = lease.tallied;
    reserved += sign * entry.reserve;
    inPots += sign * entry.inPot;
    unjudgedPots += sign * entry.unjudgedPots;
    reserve.add(lease, sign);
    if (lease.isHub()) {
      unarmed.add(lease, sign);
      unpaid.add(lease, sign);
    }
    switch (entry.stage) {
      case INSTALLING -> {
        installing += sign * entry.principal;
        installingLeases += sign;
      }
      case ACTIVE, LEAVING -> {
        lent += sign * entry.principal;
        leases += sign;
        atRisk += entry.atRisk ? sign : 0;
        Counts.add(calendar, span(entry.deadline), sign);
      }
      case RECOVERING -> {
        recovering += sign * entry.principal;
        recoveringLeases += sign;
      }
      case ENDED -> {}
    }
  }

  /** The principal in leases that have not ended. */
  public long committed() {
    return installing + lent;
  }

  public int openLeases() {
    return leases + installingLeases;
  }

  /** How many leases end in the same span of one window as this height. */
  public int endingAround(long deadline) {
    return calendar.getOrDefault(span(deadline), 0);
  }

  public void noteIfComplete(Context c) {
    if (!c.hasUnseen() && !c.leases.hasChanges()) {
      height = c.height;
      counted = true;
    }
  }

  /** False after a start, until the totals include the snapshot. */
  public boolean hasCountedABlock() {
    return counted;
  }

  public Summary summary(Context c) {
    noteIfComplete(c);
    long free = 0;
    long closing = 0;
    long owed = 0;
    int open = 0;
    for (ChannelState channel : c.channels.inMemory()) {
      if (!channel.status.closed()) {
        long own = channel.free(channel.applied).of(channel.side);
        free += own;
        closing += channel.isUsable() ? 0 : own;
        open++;
      }
      owed += channel.owed();
    }
    return new Summary(
        height,
        c.self.balance,
        free,
        installing,
        lent,
        recovering,
        reserved,
        reserve.total(c),
        open,
        leases,
        installingLeases,
        recoveringLeases,
        atRisk,
        c.contracts.live(),
        c.contracts.invitations(),
        new TreeMap<>(calendar),
        renewals,
        c.journal.last(),
        c.policy(),
        c.contracts.trustUsed(),
        closing,
        owed,
        inPots,
        unjudgedPots,
        reserve.potBonds());
  }

  private long span(long height) {
    return height - height % window;
  }
}
