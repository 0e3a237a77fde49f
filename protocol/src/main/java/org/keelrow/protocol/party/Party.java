package org.keelrow.protocol.party;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.message.ChannelMessage;
import org.keelrow.protocol.message.ContractMessage;
import org.keelrow.protocol.message.CreditMessage;
import org.keelrow.protocol.message.LeaseMessage;
import org.keelrow.protocol.message.Message;
import org.keelrow.protocol.party.account.Bookings;
import org.keelrow.protocol.party.account.Errands;
import org.keelrow.protocol.party.channel.ChannelState;
import org.keelrow.protocol.party.channel.ChannelVersions;
import org.keelrow.protocol.party.channel.Channels;
import org.keelrow.protocol.party.channel.SilentHubs;
import org.keelrow.protocol.party.core.Credit;
import org.keelrow.protocol.party.core.LedgerTime;
import org.keelrow.protocol.party.lease.LeaseState;
import org.keelrow.protocol.party.lease.Leases;
import org.keelrow.protocol.party.lease.Repayments;
import org.keelrow.protocol.store.Write;

/**
 * One hub or trader, as a pure state machine. Events go in through the {@code on} methods, which
 * sign nothing; {@link #flush} does the work and gives back its effects. One thread at a time.
 *
 * <p>The first event must be a snapshot block, which the directory has already applied.
 */
public final class Party {
  /** Commands beyond this many are refused, and messages beyond this weight are dropped. */
  private static final int MOST_WAITING = 200_000;

  /** A sweep reads this many records in the time of one that is due. */
  private static final int READS_A_STEP = 8;

  private static final int MOST_STIRRED = 8192;

  private sealed interface Input {}

  private record Delivery(int from, Message message) implements Input {}

  private record Order(long ticket, String requestId, Command command) implements Input {}

  private final LedgerTime time = new LedgerTime();
  private final Context c;
  private final Deque<Input> inbox = new ArrayDeque<>(2);

  /** Apart, so that messages for a far block cannot crowd out those that are due. */
  private final EarlyMail early = new EarlyMail();

  private final SilentHubs silentHubs = new SilentHubs();

  private final Sweep sweep = new Sweep();

  private int inboxWeight;

  /** Tickets that wait for a summary of what a flush leaves. */
  private final List<Long> summaries = new ArrayList<>();

  private boolean blockIsNew;

  /** Reads the party's records from the store, to rebuild its Merkle trees and its agenda. */
  public Party(Setup setup) {
    c = new Context(setup, time);
    Housekeeping.restore(c);
  }

  /** Every block, in order, with the statuses whose accounts include this party. */
  public void onBlock(long height, List<Status> statuses) {
    c.height = height;
    if (time.onBlock(height)) {
      c.startedAt = height;
      sweep.start(c);
    }
    for (Status status : statuses) {
      switch (status) {
        case Status.Balance balance -> Bookings.onBalance(c, balance, statuses);
        case Status.Channel channel -> c.unseenChannels.put(channel.id(), channel);
        case Status.Lease lease -> c.unseen.add(lease);
        case Status.Contract contract -> c.contracts.onStatus(contract.address(), contract);
        default -> {}
      }
    }
    Channels.takeStatuses(c);
    early.takeDue(
        height,
        (from, message) -> {
          inbox.addFirst(new Delivery(from, message));
          inboxWeight += message.weight();
        });
    blockIsNew |=
        !c.busyChannels.isEmpty()
            || !c.self.errands.isEmpty()
            || c.contracts.hasRecordsInMemory()
            || !c.leases.inMemory().isEmpty()
            || !c.potClaims.isIdle()
            || silentHubs.isDue(c);
  }

  /** A message, which the host has made sure is from that account's node. */
  public void onMessage(int from, Message message) {
    if (inboxWeight < MOST_WAITING) {
      inboxWeight += message.weight();
      inbox.add(new Delivery(from, message));
    }
  }

  /** A command. The reply, with the same ticket, may be long in coming. */
  public void onCommand(long ticket, String requestId, Command command) {
    if (command instanceof Command.Summarise(boolean saved)) {
      if (saved) {
        summaries.add(ticket);
      } else {
        c.outbox.reply(ticket, c.tally.summary(c), true);
      }
    } else if (inbox.size() < MOST_WAITING) {
      inbox.add(new Order(ticket, requestId, command));
    } else {
      // An earlier try of it may have been taken, so this is no refusal.
      c.outbox.reply(ticket, new Reply.Pending("room in the party's queue"), true);
    }
  }

  /** The writes of this batch and all before it are saved. */
  public void onSaved(long batch) {
    c.batches.onSaved(batch);
    c.channels.saved(batch, c.stirredChannels::add);
    c.leases.saved(batch, lease -> c.stirredLeases.add(lease.address));
    c.contracts.onSaved(batch);
    c.requests.table.saved(batch, _ -> {});
  }

  /** A record that was refused {@link Credit} may ask again. */
  public void onCredit(Credit.Subject subject) {
    if (subject.isLease()) {
      c.leaseAgenda.add(c.height, subject.address());
    } else {
      c.contracts.wakeNow(subject.address());
    }
  }

  /** The other end of a contract, or -1 if it has no such contract. */
  public int peerOf(Hash contract) {
    return c.contracts.peerOf(contract);
  }

  /** How many renewals it has completed as a first end since it started. */
  public long renewals() {
    return c.tally.renewals;
  }

  /** How many statuses of leases and contracts it has yet to take in. */
  public int statusesWaiting() {
    return c.unseen.size() + c.contracts.statusesWaiting();
  }

  /** The weight of the messages that the next flushes will read. */
  public int mailWaiting() {
    return inboxWeight;
  }

  /** Whether a flush with a fresh view would do something. */
  public boolean hasWork() {
    return hasInput() || hasBackgroundWork();
  }

  /**
   * Whether it has work that blocks have brought or made due, which takes a full {@link #flush}.
   */
  public boolean hasBackgroundWork() {
    return hasLedgerWork() || hasBacklog() || sweep.isDue(c);
  }

  /** Whether that work may hold a hand-off, a repayment, a claim or an answer to one. */
  public boolean hasLedgerWork() {
    return blockIsNew
        || c.hasUnseen()
        || c.leaseAgenda.hasDue(c.height)
        || c.potClaims.isDue(c)
        || !c.outbox.isEmpty();
  }

  /**
   * Whether it has work that somebody waits for, and not only what blocks have brought or made due.
   */
  public boolean hasInput() {
    return !inbox.isEmpty()
        || !summaries.isEmpty()
        || isStirred()
        || !c.postponedChannels.isEmpty()
        || c.outbox.hasReplies()
        || c.self.dirty
        || c.channels.hasChanges()
        || c.leases.hasChanges()
        || c.contracts.hasChanges();
  }

  /**
   * Does a bounded amount of work; call it again while {@link #hasWork}.
   *
   * @param fresh whether the blocks given to this party were all that there were less than {@link
   *     Params#staleAfterMs} ago, judged after the events were given. If not, the party signs
   *     nothing and lets nothing count.
   * @param mostInputs how many messages and commands it may read
   * @param mostDue how many statuses, and records that are due, it may deal with of each kind
   */
  public Effects flush(boolean fresh, int mostInputs, int mostDue) {
    if (!Channels.takeStatuses(c)) {
      return effects();
    }
    c.contracts.takeStatuses(mostDue);
    takeLeaseStatuses(mostDue);
    if (fresh) {
      work(mostInputs, mostDue);
      // In an exit statuses keep coming, and hand-offs must not wait for the last of them.
      c.outbox.pack(
          c.height, c.outbox.holdsFastHandOffs() ? c.leaseAgenda.hasDue(c.height) : hasBacklog());
    }
    return effects();
  }

  /** It goes on to the end of a channel's statuses, so that they share a version. */
  private void takeLeaseStatuses(int most) {
    int taken = 0;
    while (!c.unseen.isEmpty() && taken++ < (c.unseen.isMidTurn() ? 8 * most : most)) {
      c.lease(c.unseen.next());
    }
  }

  private void work(int mostInputs, int mostDue) {
    // Statuses stir leases even while the view is stale, and all of them may not fit in one batch.
    if (c.stirredLeases.size() > MOST_STIRRED) {
      take(c.stirredLeases).forEach(lease -> c.leaseAgenda.add(c.height, lease));
    }
    long longAgo = c.height - c.params.window() / 3 - 1;
    if (c.leaseAgenda.hasDue(longAgo) || c.contracts.hasDue(longAgo)) {
      time.fellBehind();
    }
    c.stirredChannels.addAll(take(c.postponedChannels));
    // What was just saved counts before any new message is read, since messages build on it.
    settle(false);
    if (blockIsNew) {
      blockIsNew = false;
      atBlock();
    }
    for (int i = 0; i < mostInputs && !inbox.isEmpty() && c.batches.hasRoomForInput(); i++) {
      switch (inbox.remove()) {
        case Order order -> Commands.run(c, order.ticket, order.requestId, order.command);
        case Delivery delivery -> deliver(delivery);
      }
    }
    for (int i = 0; i < mostDue && c.leaseAgenda.hasDue(c.height); i++) {
      advanceLease(c.leaseAgenda.take(), true);
    }
    c.contracts.advanceDue(mostDue);
    settle(true);
    if (mostDue > 0 && c.potClaims.isDue(c)) {
      c.potClaims.send(c);
    }
    if (mostDue > 0 && sweep.isDue(c)) {
      sweep.run(c, READS_A_STEP * mostDue);
    }
  }

  private void atBlock() {
    c.scheduleHeld();
    silentHubs.atBlock(c);
    Channels.atBlock(c);
    c.contracts.atBlock();
    Errands.atBlock(c);
    c.potClaims.atBlock(c);
  }

  private void deliver(Delivery delivery) {
    inboxWeight -= delivery.message.weight();
    if (delivery.message.height() > c.height) {
      early.offer(c, delivery.from, delivery.message);
      return;
    }
    switch (delivery.message) {
      case ChannelMessage message -> Channels.onMessage(c, delivery.from, message);
      case LeaseMessage message -> Leases.onMessage(c, delivery.from, message);
      case ContractMessage message -> c.contracts.onMessage(delivery.from, message);
      case CreditMessage _ -> {} // Its engine reads those.
    }
  }

  /**
   * Advances every record that something has happened to. Contracts and channels propose only at
   * the end of a flush, so that one version carries all that the flush brought.
   */
  private void settle(boolean propose) {
    Set<ChannelState> channels = new LinkedHashSet<>();
    do {
      for (ChannelState channel : take(c.stirredChannels)) {
        if (!postpone(channel)) {
          ChannelVersions.advance(c, channel);
          channels.add(channel);
        }
      }
      if (!propose) {
        c.stirredChannels.addAll(channels);
        return;
      }
      take(c.stirredLeases).forEach(lease -> advanceLease(lease, false));
      c.contracts.advanceReady();
      if (!isStirred()) {
        for (ChannelState channel : take(channels)) {
          if (!postpone(channel)) {
            ChannelVersions.propose(c, channel);
          }
          if (c.policy().rebalancing().high() > 0) {
            c.busyChannels.add(channel);
          }
        }
      }
    } while (isStirred());
  }

  private boolean postpone(ChannelState channel) {
    if (c.batches.isFull()) {
      c.postponedChannels.add(channel);
    }
    return c.batches.isFull();
  }

  private void advanceLease(Hash address, boolean repeat) {
    LeaseState lease = c.lease(address);
    if (lease != null) {
      Leases.advance(c, lease, repeat);
    }
  }

  private Effects effects() {
    long batch = c.batches.close();
    List<Write> writes = new ArrayList<>(c.looseWrites);
    c.looseWrites.clear();
    c.channels.flush(c.account, batch, writes, _ -> {});
    c.leases.flush(c.account, batch, writes, this::beforeWrite);
    c.tally.noteIfComplete(c);
    c.contracts.flush(batch, writes);
    c.requests.table.flush(c.account, batch, writes, _ -> {});
    c.journal.flush(c.account, writes);
    if (c.self.dirty) {
      c.self.dirty = false;
      writes.add(new Write(c.self.key(c.account), c.self.encode()));
    }
    if (!summaries.isEmpty() && c.tally.hasCountedABlock()) {
      summaries.forEach(ticket -> c.outbox.reply(ticket, c.tally.summary(c), false));
      summaries.clear();
    }
    return c.outbox.drain(batch, writes, c.journal.last());
  }

  private void beforeWrite(LeaseState lease) {
    c.tally.update(lease, c.params);
    if (lease.dirty) {
      Repayments.onWrite(c, lease);
    }
  }

  private boolean hasBacklog() {
    return c.hasUnseen() || c.leaseAgenda.hasDue(c.height) || c.contracts.hasDue(c.height);
  }

  private boolean isStirred() {
    return !(c.stirredChannels.isEmpty() && c.stirredLeases.isEmpty() && !c.contracts.hasReady());
  }

  /** Empties a set. Removing one at a time costs nothing for the capacity that a burst left. */
  private static <T> List<T> take(Set<T> set) {
    if (set.isEmpty()) {
      return List.of();
    }
    List<T> taken = new ArrayList<>(set);
    taken.forEach(set::remove);
    return taken;
  }
}
