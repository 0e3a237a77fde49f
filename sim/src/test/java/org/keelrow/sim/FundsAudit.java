package org.keelrow.sim;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Posting;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.doc.Side;

/**
 * Holds what the ledger moved between one honest party and one channel against what its clients
 * were told. Their amounts are random, so a request is known by its amount.
 */
final class FundsAudit {
  private final World world;
  private final List<Clients.Request> requests;
  private final int account;
  private final Status.Channel channel;

  /** What each block moved, after the one that opened the channel. */
  private final List<Long> deposits = new ArrayList<>();

  private final List<Long> withdrawals = new ArrayList<>();

  /** The withdrawals that the ledger paid at the end of a window, and that no client asked for. */
  private final List<Long> alone = new ArrayList<>();

  /** Each movement whose amount a client had asked for by then. */
  private final List<Command> made = new ArrayList<>();

  /** The last lone withdrawal that this party began, by the totals withdrawn before and after. */
  private long loneFrom;

  private long loneTo;

  /** What is left of its lone withdrawals, and whether a sweep has left the account with less. */
  private long toPutBack;

  private boolean isSwept;
  private boolean wasShort;
  private boolean fellShortByASweep;

  FundsAudit(World world, List<Clients.Request> requests, int account, Status.Channel channel) {
    this.world = world;
    this.requests = requests;
    this.account = account;
    this.channel = channel;
  }

  /** For a party that swept its account in these blocks. */
  void run(List<Long> sweeps) {
    readTheLedger(sweeps);
    for (Clients.Request request : requests) {
      if (request.command instanceof Command.Deposit(int id, long cents) && id == channel.id()) {
        checkCount(request.command, "deposits of " + cents);
      } else if (request.command instanceof Command.Withdraw(int id, long cents)
          && id == channel.id()) {
        checkCount(request.command, "withdrawals of " + cents);
      }
    }
    if (!isFundedByPolicy()) {
      checkTotals();
    }
  }

  private void readTheLedger(List<Long> sweeps) {
    Side side = channel.sideOf(account);
    long deposited =
        isFromGenesis() ? world.genesis.channels().get(channel.id()).deposits().of(side) : -1;
    long withdrawn = 0;
    long askedAlone = 0;
    for (var encoded : world.chain.postings.after(account, 0)) {
      Posting posting = In.decode(encoded.bytes(), Posting::read);
      for (Status.Channel now : posting.channels()) {
        if (now.id() != channel.id()) {
          continue;
        }
        if (deposited >= 0 && now.deposited().of(side) > deposited) {
          deposits.add(now.deposited().of(side) - deposited);
          if (!noteIfAsked(
              new Command.Deposit(channel.id(), deposits.getLast()), posting.height())) {
            onPutBack(deposits.getLast(), posting.balance());
          }
        }
        long paid = now.withdrawn().of(side) - withdrawn;
        deposited = now.deposited().of(side);
        withdrawn += paid;
        if (paid > 0) {
          withdrawals.add(paid);
          if (!noteIfAsked(new Command.Withdraw(channel.id(), paid), posting.height())
              && now.lone().count() > askedAlone) {
            alone.add(paid);
            toPutBack += paid;
            askedAlone = now.lone().count();
          }
        }
        if (now.lone().window() instanceof Status.Window window
            && window.sender() == account
            && now.lone().total() != loneTo) {
          loneFrom = withdrawn;
          loneTo = now.lone().total();
        }
      }
      if (toPutBack > 0 && posting.balance() instanceof Status.Balance balance) {
        isSwept |= sweeps.contains(posting.height()) && balance.free() < toPutBack;
        wasShort |= isShort(balance) && !isSwept;
      }
    }
  }

  /** A hub that is short gives up the rest, and may sweep again. */
  private void onPutBack(long cents, Status.@Nullable Balance after) {
    toPutBack = Math.max(0, toPutBack - cents);
    fellShortByASweep |= isSwept && toPutBack > 0;
    isSwept = false;
    if (toPutBack > 0 && after != null && isShort(after)) {
      wasShort = true;
      toPutBack = 0;
    }
  }

  private boolean noteIfAsked(Command command, long height) {
    return requests.stream().anyMatch(one -> one.command.equals(command) && one.sentIn < height)
        && made.add(command);
  }

  /** A close pays the rest of a client's lone withdrawal, if the ledger has paid a part of it. */
  private long restPaidByTheClose() {
    long paid = sum(withdrawals);
    Command whole = new Command.Withdraw(channel.id(), loneTo - loneFrom);
    return paid > loneFrom
            && paid < loneTo
            && channel.closed()
            && channel.owed().of(channel.sideOf(account)) == 0
            && requests.stream().anyMatch(one -> one.isDone() && one.command.equals(whole))
        ? loneTo - paid
        : 0;
  }

  /** A withdrawal can be paid in parts, so only the totals show one that is missing. */
  private void checkCount(Command command, String what) {
    long times = Collections.frequency(made, command);
    long reported =
        requests.stream().filter(one -> one.isDone() && one.command.equals(command)).count();
    Check.REPLIES_TRUE.that(
        times == reported || (times < reported && command instanceof Command.Withdraw),
        "%s reported %d %s in channel %d, and made %d",
        world.host(account),
        reported,
        what,
        channel.id(),
        times);
  }

  private void checkTotals() {
    long putBack = sum(deposits);
    long unasked = sum(withdrawals) + restPaidByTheClose();
    for (Clients.Request request : requests.stream().filter(Clients.Request::isDone).toList()) {
      switch (request.command) {
        case Command.Deposit(int id, long cents) when id == channel.id() -> putBack -= cents;
        case Command.Withdraw(int id, long cents) when id == channel.id() -> unasked -= cents;
        default -> {}
      }
    }
    Check.REPLIES_TRUE.that(
        unasked == world.host(account).withdrawnAlone(channel.id())
            && unasked <= sum(alone)
            && putBack >= 0
            && putBack <= unasked
            && (isSumOfSome(putBack, alone) || (wasShort && !fellShortByASweep)),
        "%s withdrew %d and deposited %d unasked, with lone withdrawals of %s%s: %s",
        world.host(account),
        unasked,
        putBack,
        alone,
        fellShortByASweep ? " after sweeping them" : "",
        channel);
  }

  /** A lone withdrawal is put back whole, or not at all by a hub that is draining. */
  private static boolean isSumOfSome(long cents, List<Long> parts) {
    if (cents <= 0 || cents > sum(parts)) {
      return cents == 0;
    }
    List<Long> rest = parts.subList(1, parts.size());
    return isSumOfSome(cents - parts.getFirst(), rest) || isSumOfSome(cents, rest);
  }

  /**
   * A hub puts back only what its account can spare. It keeps twice the reserve for its leases and
   * channels, and room for a hundred more.
   */
  private boolean isShort(Status.Balance balance) {
    long leases =
        world.archive.leases.values().stream().filter(it -> it.parties().contains(account)).count();
    long channels =
        world.chain.channels().stream().filter(it -> it.accounts().contains(account)).count();
    return balance.free() <= (2 * (leases + channels) + 100) * Plan.RESERVE;
  }

  /** The policy moves money that no client asked for. */
  private boolean isFundedByPolicy() {
    return !isFromGenesis()
        || asked(
            command ->
                command instanceof Command.SetPolicy set && set.policy().rebalancing().high() > 0);
  }

  private boolean isFromGenesis() {
    return channel.id() < world.genesis.channels().size();
  }

  private boolean asked(Predicate<Command> which) {
    return requests.stream().map(request -> request.command).anyMatch(which);
  }

  private static long sum(List<Long> cents) {
    return cents.stream().mapToLong(Long::longValue).sum();
  }
}
