package org.keelrow.protocol.party;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.keelrow.protocol.command.Summary;
import org.keelrow.protocol.party.core.MachineContext;
import org.keelrow.protocol.party.lease.LeaseFigures;
import org.keelrow.protocol.party.seam.ChannelFacts;

/** Sums up a party for its owner, from its machines' running totals. */
final class Summaries {
  private final MachineContext c;
  private final Router machines;

  /** Tickets that wait for a summary of what a flush leaves. */
  private final List<Long> waiting = new ArrayList<>();

  /** Tickets that wait only for the totals to add up. */
  private final List<Long> hurried = new ArrayList<>();

  /** The latest height whose statuses are all in the totals; none until the snapshot is. */
  private OptionalLong counted = OptionalLong.empty();

  Summaries(MachineContext c, Router machines) {
    this.c = c;
    this.machines = machines;
  }

  void ask(long ticket, boolean saved) {
    if (saved) {
      waiting.add(ticket);
    } else if (!addsUp()) {
      hurried.add(ticket);
    } else {
      c.outbox.reply(ticket, now(), true);
    }
  }

  boolean isAskedFor() {
    return !waiting.isEmpty() || !hurried.isEmpty();
  }

  /** At the end of a flush. */
  void answer() {
    noteIfComplete();
    if (!addsUp()) {
      return;
    }
    hurried.forEach(ticket -> c.outbox.reply(ticket, now(), true));
    hurried.clear();
    if (!waiting.isEmpty() && counted.isPresent()) {
      waiting.forEach(ticket -> c.outbox.reply(ticket, now(), false));
      waiting.clear();
    }
  }

  /** Whether all that the ledger has moved is booked both where it came from and where it went. */
  private boolean addsUp() {
    return !machines.channels.hasStatusesWaiting() && !machines.leases.hasUnbookedPayouts();
  }

  private void noteIfComplete() {
    if (counted.orElse(-1) != c.height()
        && !machines.hasStatusesWaiting()
        && !machines.leases.hasUnseenStatuses()
        && !machines.leases.hasChanges()) {
      counted = OptionalLong.of(c.height());
    }
  }

  private Summary now() {
    noteIfComplete();
    long free = 0;
    long closing = 0;
    long owed = 0;
    long halfSigned = 0;
    int open = 0;
    for (ChannelFacts channel : machines.channels.all()) {
      if (!channel.status().closed()) {
        long own = channel.ownFree();
        halfSigned += channel.halfSigned();
        free += own + channel.withdrawing();
        closing += channel.withdrawing() + (channel.isUsable() ? 0 : own);
        open++;
      }
      owed += channel.owed() - channel.status().lone().debts().of(channel.side());
    }
    LeaseFigures leases = machines.leases.figures();
    return new Summary(
        counted.orElse(0),
        c.self.balance(),
        free,
        leases.installing(),
        leases.lent(),
        leases.recovering(),
        leases.reserved(),
        machines.leases.feeReserve(),
        open,
        leases.leases(),
        leases.installingLeases(),
        leases.recoveringLeases(),
        leases.atRisk(),
        machines.contracts.live(),
        machines.contracts.invitations(),
        leases.calendar(),
        machines.leases.renewals(),
        c.journal.last(),
        c.policy(),
        machines.contracts.trustUsed(),
        closing,
        halfSigned,
        owed,
        leases.inPots(),
        leases.unjudgedPots(),
        leases.potBonds(),
        leases.inDoubt(),
        c.self.withdrawnOffer(),
        machines.contracts.stalls(),
        machines.leases.hubFigures(machines.channels.all()));
  }
}
