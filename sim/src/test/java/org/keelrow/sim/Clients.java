package org.keelrow.sim;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.ContractTerms;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.rules.Refusal;

/**
 * The parties' owners. Each repeats a command, under the same id, until it hears how it ended. Some
 * lose that answer and repeat it again, however long after.
 */
final class Clients {
  /** A command and, once known, its outcome. */
  static final class Request {
    final int account;
    final String id;
    final Command command;
    final long sentAt;

    /** The ledger's height then. */
    final long sentIn;

    @Nullable Reply outcome;
    long endedAt;

    /** For an update, whether it is sent as one of many. */
    boolean bulk;

    /** For a decision, what its owner had read. */
    DealAudit.@Nullable Shown shown;

    /** For a withdrawal, whose ask its owner means. The two ends' ids may collide. */
    @Nullable Side asker;

    /** For a withdrawal, the version held when that ask last came, as of the outcome. */
    long heldWhenAsked;

    Request(int account, String id, Command command, long sentAt, long sentIn) {
      this.sentAt = sentAt;
      this.sentIn = sentIn;
      this.account = account;
      this.id = id;
      this.command = command;
    }

    boolean isDone() {
      return outcome instanceof Reply.Done;
    }

    boolean hasEnded() {
      return outcome != null;
    }

    /** The address of the contract that an open makes. */
    Hash contract() {
      return ((Command.Open) command).terms(account, id).address();
    }

    @Override
    public String toString() {
      return id + " of " + account + " " + command + " => " + outcome;
    }
  }

  private static final long PATIENCE = 4 * Clock.BLOCK;

  final List<Request> requests = new ArrayList<>();

  private final World world;
  private final List<Request> byTicket = new ArrayList<>();
  private final Dice dice;
  private final int forgetPercent;

  Clients(World world) {
    this.world = world;
    dice = world.dice.fork();
    forgetPercent = world.plan.commands() == 0 ? 0 : dice.oneOf(0, 20, 60);
    world.hosts.forEach(host -> host.onReply = this::onReply);
  }

  Request ask(int account, Command command) {
    return ask(account, command, false);
  }

  Request ask(int account, Command command, boolean bulk) {
    Request request =
        new Request(account, "r" + requests.size(), command, world.clock.now(), world.height());
    request.bulk = bulk;
    requests.add(request);
    if (command instanceof Command.Open open) {
      world.archive.note(open.terms(account, request.id));
    }
    world.trace.log(world.host(account), "is asked", request);
    send(request);
    world.clock.every(PATIENCE, () -> send(request));
    return request;
  }

  Request withdraw(int account, Hash contract, Step step) {
    Request request = ask(account, new Command.WithdrawAsk(contract, step.id()));
    request.asker = step.by();
    return request;
  }

  /** The highest version of a contract that was confirmed to one of its ends. */
  long confirmed(int account, Hash contract) {
    long highest = 0;
    for (Request request : requests) {
      if (request.account == account
          && request.outcome instanceof Reply.Done done
          && done.version() != null
          && done.version().contract().equals(contract)) {
        highest = Math.max(highest, done.version().number());
      }
    }
    return highest;
  }

  private boolean send(Request request) {
    if (!request.hasEnded()) {
      repeat(request);
    }
    return !request.hasEnded();
  }

  private void repeat(Request request) {
    byTicket.add(request);
    long ageMs = (world.clock.now() - request.sentAt) * Plan.BLOCK_MS / Clock.BLOCK;
    Command command =
        request.command instanceof Command.Update update ? update.aged(ageMs) : request.command;
    Host host = world.host(request.account);
    if (request.bulk && command instanceof Command.Update update) {
      host.bulkUpdate(byTicket.size(), request.id, update);
    } else {
      host.command(byTicket.size(), request.id, command);
    }
  }

  private void repeatLater(Request request) {
    long at = world.clock.now() + dice.between(1, dice.oneOf(1, 6, 40, 150) * Clock.BLOCK);
    // Anything but an update could move money while the cash-out counts it.
    if (at < world.plan.blocks() * Clock.BLOCK || request.command instanceof Command.Update) {
      world.clock.at(at, () -> repeat(request));
    }
  }

  private void onReply(long ticket, Reply reply) {
    Request request = byTicket.get((int) ticket - 1);
    world.trace.log(world.host(request.account), "replies to " + request.id, reply);
    if (reply instanceof Reply.Pending
        || (reply instanceof Reply.Failed failed && failed.code().isTransient())) {
      return;
    }
    if (!request.hasEnded()) {
      request.outcome = reply;
      request.endedAt = world.clock.now();
      checkBothEndsHold(request);
      if (request.command instanceof Command.WithdrawAsk(Hash contract, long ask, _, _)) {
        request.heldWhenAsked = world.defences.heldWhenAsked(request.account, contract, ask);
      }
    }
    if (isTooOld(reply) || isTooOld(request.outcome)) {
      return;
    }
    if (request.command instanceof Command.Once && world.plan.isHonest(request.account)) {
      Check.REPLIES_TRUE.that(agrees(request, reply), "%s, and later %s", request, reply);
      if (dice.percent(forgetPercent)) {
        repeatLater(request);
      }
    }
  }

  /** A joint version is saved at the other end before it is confirmed, as any other is. */
  private void checkBothEndsHold(Request request) {
    if (request.outcome
            instanceof Reply.Done(Hash contract, long number, ContractVersion version, _, _)
        && version != null
        && version.joint()
        && world.archive.contracts.get(contract) instanceof ContractTerms terms
        && world.plan.isHonest(terms.first())
        && world.plan.isHonest(terms.second())
        && world.chain.claimOn(contract) == null) {
      int other = terms.first() + terms.second() - request.account;
      ContractView view = world.host(other).views().contract(contract);
      Check.REPLIES_TRUE.that(
          view != null && view.version().number() >= number, "the other end lacks %s", request);
    }
  }

  /** The one failure that says nothing about an earlier try. */
  static boolean isTooOld(@Nullable Reply reply) {
    return reply instanceof Reply.Failed failed && failed.code() == Refusal.TOO_OLD;
  }

  private static boolean agrees(Request request, Reply later) {
    return request.outcome instanceof Reply.Done first
        ? later instanceof Reply.Done done && done.subject().equals(first.subject())
        : later instanceof Reply.Failed;
  }
}
