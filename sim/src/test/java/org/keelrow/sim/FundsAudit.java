package org.keelrow.sim;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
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

  FundsAudit(World world, List<Clients.Request> requests, int account, Status.Channel channel) {
    this.world = world;
    this.requests = requests;
    this.account = account;
    this.channel = channel;
  }

  void run() {
    readTheLedger();
    for (Clients.Request request : requests) {
      if (request.command instanceof Command.Deposit(int id, long cents) && id == channel.id()) {
        checkCount(request.command, "deposits of " + cents, Collections.frequency(deposits, cents));
      } else if (request.command instanceof Command.Withdraw(int id, long cents)
          && id == channel.id()) {
        checkCount(
            request.command, "withdrawals of " + cents, Collections.frequency(withdrawals, cents));
      }
    }
    if (!isFundedByPolicy()) {
      checkTotals();
    }
  }

  private void readTheLedger() {
    Side side = channel.sideOf(account);
    long deposited =
        isFromGenesis() ? world.genesis.channels().get(channel.id()).deposits().of(side) : -1;
    long withdrawn = 0;
    long askedAlone = 0;
    for (var posting : world.chain.postings.after(account, 0)) {
      for (Status.Channel now : In.decode(posting.bytes(), Posting::read).channels()) {
        if (now.id() != channel.id()) {
          continue;
        }
        if (deposited >= 0 && now.deposited().of(side) > deposited) {
          deposits.add(now.deposited().of(side) - deposited);
        }
        long paid = now.withdrawn().of(side) - withdrawn;
        deposited = now.deposited().of(side);
        withdrawn += paid;
        if (paid > 0) {
          withdrawals.add(paid);
          if (now.lone().count() > askedAlone
              && !asked(new Command.Withdraw(channel.id(), paid)::equals)) {
            alone.add(paid);
            askedAlone = now.lone().count();
          }
        }
      }
    }
  }

  /** A withdrawal can be paid in parts, so only the totals show one that is missing. */
  private void checkCount(Command command, String what, long made) {
    long reported =
        requests.stream().filter(one -> one.isDone() && one.command.equals(command)).count();
    Check.REPLIES_TRUE.that(
        made == reported || (made < reported && command instanceof Command.Withdraw),
        "%s reported %d %s in channel %d, and made %d",
        world.host(account),
        reported,
        what,
        channel.id(),
        made);
  }

  private void checkTotals() {
    long putBack = sum(deposits);
    long unasked = sum(withdrawals);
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
            && (isSumOfSome(putBack, alone) || world.plan.isPoor(account)),
        "%s withdrew %d and deposited %d unasked, with lone withdrawals of %s: %s",
        world.host(account),
        unasked,
        putBack,
        alone,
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
