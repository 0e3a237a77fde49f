package org.keelrow.protocol.party;

import static java.util.Objects.requireNonNullElse;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.command.Asker;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Policy;
import org.keelrow.protocol.command.Proposal;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.TokenLimit;
import org.keelrow.protocol.command.Urgency;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.party.account.Account;
import org.keelrow.protocol.party.core.MachineContext;
import org.keelrow.protocol.party.core.RequestState;
import org.keelrow.protocol.party.core.Requests;
import org.keelrow.protocol.party.seam.ChannelFacts;
import org.keelrow.protocol.party.seam.LeaseFacts;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.rules.Refused;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Write;

/** Hands each command to the machine that carries it out, and sees that it gets one reply. */
final class Commands {
  private static final int MAX_NOTE_ID = 200;

  private final MachineContext c;
  private final Router machines;

  Commands(MachineContext c, Router machines) {
    this.c = c;
    this.machines = machines;
  }

  void run(long ticket, String requestId, Command command) {
    long id = Requests.idOf(c.account, requestId);
    Reply reply;
    try {
      if (command.asGiven() instanceof Command.Once) {
        c.saved.archive().requireRecords(); // Or a repeat could pass for a new request.
      }
      reply =
          Refused.ifMalformed(() -> Optional.ofNullable(start(id, requestId, command, null)))
              .orElse(null);
    } catch (Refused refused) {
      Reply.Failed failed = Reply.Failed.of(refused);
      if (command.asGiven() instanceof Command.Once once) {
        c.requests.refused(id, once, failed);
        c.proposals.dropIfEnded(id);
      }
      reply = failed;
    }
    if (reply == null) {
      c.requests.await(id, machines.contracts.markedBy(command.asGiven()), ticket);
    } else {
      // The mark that follows its first try is saved after it, so it need not wait to begin.
      c.outbox.reply(
          ticket, reply, command instanceof Command.FirstTry && reply instanceof Reply.Done);
    }
  }

  private @Nullable Reply start(
      long id, String requestId, Command command, @Nullable TokenLimit limit) {
    Account account = machines.account;
    return switch (command) {
      case Command.Asked(Command given, Asker asker) ->
          c.policy().guard() instanceof Policy.Guard guard
              ? c.proposals.run(
                  id,
                  asker,
                  guard,
                  () -> placeOf(given, asker),
                  () -> start(id, requestId, given, null))
              : start(id, requestId, given, null);
      case Command.Countersign decision ->
          c.requests.atOnce(id, decision, () -> c.proposals.countersign(decision));
      case Command.Permit permit -> permit(permit);
      case Command.Limited limited -> startLimited(id, requestId, limited);
      case Command.CountOpens opens -> countOpens(id, opens);
      case Command.Open open -> machines.contracts.onOpen(id, requestId, open, limit);
      case Command.WithdrawAsk withdrawal when !withdrawal.waiting().isEmpty() ->
          withdrawWaiting(id, withdrawal, limit);
      case Command.OnContract on -> machines.contracts.onCommand(id, on, limit);
      case Command.HandOff handOff -> handOff(id, handOff);
      case Command.DeclineRenewal decline ->
          c.requests.atOnce(id, decline, () -> machines.leases.onDeclineRenewal(decline.lease()));
      case Command.CloseChannel close -> machines.channels.onClose(id, close);
      case Command.Withdraw withdraw -> onLedger(id, withdraw, () -> withdraw(id, withdraw));
      case Command.Deposit deposit -> onLedger(id, deposit, () -> deposit(id, deposit));
      case Command.OpenChannel open -> onLedger(id, open, () -> account.onOpenChannel(id, open));
      case Command.Transfer transfer ->
          onLedger(
              id,
              transfer,
              () ->
                  account.onTransfer(
                      id, transfer.to(), positive(transfer.amount()), transfer.reference()));
      case Command.ToIssuer ask -> onLedger(id, ask, () -> account.onIssuerCommand(id, ask));
      case Command.PostFixings post -> onLedger(id, post, () -> account.onPostFixings(id, post));
      case Command.PostCurve post -> onLedger(id, post, () -> account.onPostCurve(id, post));
      case Command.CheckFixings check ->
          c.requests.atOnce(id, check, () -> Reply.Done.with(account.onCheckFixings(check)));
      case Command.Sponsor sponsor ->
          onLedger(id, sponsor, () -> account.onSponsor(id, sponsor.registration()));
      case Command.Publish publish -> onLedger(id, publish, () -> account.onPublish(id, publish));
      case Command.SetPolicy set -> c.requests.atOnce(id, set, () -> setPolicy(id, set.policy()));
      case Command.Refuse refuse ->
          c.requests.atOnce(
              id,
              refuse,
              () -> {
                throw refuse.why().code().because(refuse.why().detail());
              });
      case Command.FirstTry first ->
          c.requests.keepFirstTry(id, first, c.height() + c.margins.window());
      case Command.FirstMeaning first ->
          c.requests.keepMeaning(id, first, Requests.idOf(c.account, first.requestId()));
      case Command.PutNotes put -> putNotes(put.notes());
      case Command.DropPacked packed -> new PackedDrops(c, machines).drop(packed);
      case Command.Unpack packed -> new PackedDrops(c, machines).putBack(packed);
      case Command.Summarise _ -> throw new IllegalArgumentException("a summary does not queue");
    };
  }

  /** While a portfolio is called, each token has one for each kind of word that may meet that. */
  private @Nullable Object placeOf(Command command, Asker asker) {
    return Urgency.of(command) == Urgency.PROTECTIVE
            && command.asGiven() instanceof Command.OnContract on
            && machines.contracts.isCalled(on.contract())
        ? List.of(asker.token(), on.contract(), Urgency.kindOf(on))
        : null;
  }

  /** Whether a try of this would start nothing, since its request has ended or is under way. */
  boolean knows(String requestId, Command command) {
    if (!c.saved.archive().hasAllRecords()) {
      return false;
    }
    long id = Requests.idOf(c.account, requestId);
    RequestState request = c.requests.table.get(id);
    if (request != null && !request.isPending()) {
      return true;
    }
    return switch (command.asGiven()) {
      case Command.Open open ->
          request != null
              && machines.contracts.peerOf(open.terms(c.account, requestId).address()) >= 0;
      case Command.OnContract on ->
          (request != null || (on instanceof Command.Update update && update.mayBeAMark()))
              && machines.contracts.hasStep(on.contract(), id);
      default -> false;
    };
  }

  /** An ask that has not come yet fails for good, so that neither that try nor a repeat acts. */
  private @Nullable Reply withdrawWaiting(
      long id, Command.WithdrawAsk withdrawal, @Nullable TokenLimit limit) {
    if (c.requests.begin(id, withdrawal) instanceof Reply.Done done) {
      return done;
    }
    List<Command.WithdrawAsk.Waiting> meant =
        withdrawal.waiting().stream()
            .filter(one -> withdrawal.ask() == 0 || withdrawal.ask() == idOf(one))
            .toList();
    if (meant.isEmpty()) {
      return machines.contracts.onCommand(id, withdrawal, limit);
    }
    Refusal.WRONG_STATE.unless(
        meant.size() == 1,
        "several asks wait; name one, such as "
            + idOf(meant.getFirst())
            + ", which is request "
            + meant.getFirst().requestId());
    Command.WithdrawAsk.Waiting ask = meant.getFirst();
    if (knows(ask.requestId(), ask.command())) {
      machines.contracts.withdraw(withdrawal.contract(), idOf(ask), withdrawal.reason());
    } else {
      c.requests.refused(
          idOf(ask), ask.command(), new Reply.Failed(Refusal.REJECTED, withdrawal.reason()));
      c.proposals.dropIfEnded(idOf(ask));
    }
    var done = new Reply.Done(withdrawal.contract(), c.height(), null);
    c.requests.remember(id, done);
    return done;
  }

  private long idOf(Command.WithdrawAsk.Waiting ask) {
    return Requests.idOf(c.account, ask.requestId());
  }

  /** A token with a limit may start no exit, but hears how one ended that the party has taken. */
  private @Nullable Reply startLimited(long id, String requestId, Command.Limited limited) {
    Command.Once command = limited.command();
    boolean exits = command instanceof Command.Freeze || command instanceof Command.HandOff;
    Refusal.FORBIDDEN.unless(
        !exits || c.requests.find(id, command) != null, "this needs the role ADMIN, not TRADING");
    return start(id, requestId, command, limited.limit());
  }

  /** For a command that is done when the ledger shows it. */
  private @Nullable Reply onLedger(long id, Command.Once command, Runnable start) {
    Reply.Done done = c.requests.begin(id, command);
    if (done == null && !machines.account.isUnderWay(id)) {
      c.proposals.admit(costOf(command));
      start.run();
    }
    return done;
  }

  /** A listing sets a hub's price, and says where the party's mail goes. */
  private static long costOf(Command.Once onLedger) {
    return switch (onLedger) {
      case Command.Transfer transfer -> transfer.amount();
      case Command.Sponsor sponsor -> sponsor.registration().funds();
      case Command.ToIssuer(Item.Redeem redeem, _) -> redeem.amount();
      case Command.Deposit _, Command.Withdraw _, Command.OpenChannel _ -> 0;
      case Command.PostFixings _, Command.PostCurve _ -> 0;
      default -> Proposal.UNWEIGHED;
    };
  }

  private Reply permit(Command.Permit permit) {
    c.proposals.admitForTheHost(
        permit.centsAtRate().applyAsLong(c.policy().trading().dearestPathPpm()));
    return Reply.Done.with(c.height());
  }

  private void deposit(long id, Command.Deposit deposit) {
    ChannelFacts channel = machines.channels.admit(deposit.channel());
    machines.account.onDeposit(id, channel, positive(deposit.amount()));
    machines.channels.onFundedByOwner(channel.id());
  }

  private void withdraw(long id, Command.Withdraw withdraw) {
    ChannelFacts channel = machines.channels.admit(withdraw.channel());
    machines.channels.onWithdraw(id, channel.id(), positive(withdraw.amount()));
  }

  /** The request stays with the lease that it first meant, wherever the contract moves. */
  private @Nullable Reply handOff(long id, Command.HandOff handOff) {
    if (c.requests.find(id, handOff) != null) {
      return c.requests.begin(id, handOff);
    }
    Hash named = handOff.leaseOrContract();
    machines.contracts.catchUp(named);
    LeaseFacts lease = machines.leases.facts(named);
    machines.contracts.guardMark(lease == null ? named : lease.terms().contract(), id, handOff);
    machines.leases.onHandOff(
        id, handOff, requireNonNullElse(machines.contracts.standingLease(named), named));
    return null;
  }

  private Reply.Done setPolicy(long id, Policy policy) {
    c.proposals.admit(Proposal.UNWEIGHED);
    if (!Objects.equals(policy.guard(), c.policy().guard())) {
      c.proposals.onNewGuard(id);
    }
    boolean startsDraining = policy.lending().draining() && !c.policy().lending().draining();
    c.self.setPolicy(policy);
    machines.channels.onPolicy(startsDraining);
    return Reply.Done.with(c.height());
  }

  private Reply countOpens(long id, Command.CountOpens opens) {
    long cents = opens.centsAtRate().applyAsLong(c.policy().trading().dearestPathPpm());
    if (opens.notes().isEmpty()) {
      c.requests.uses.requireRoom(c, opens.limit(), null, cents);
    } else {
      c.requests.uses.spend(c, opens.limit(), id, null, cents, () -> putNotes(opens.notes()));
    }
    return Reply.Done.with(cents);
  }

  private Reply putNotes(Map<Blob, Blob> notes) {
    Refusal.INVALID.unless(
        notes.keySet().stream().allMatch(id -> id.size() <= MAX_NOTE_ID),
        "a note's id is too long");
    notes.forEach(
        (id, note) -> {
          byte[] value = note.size() == 0 ? null : Records.begin(null).put(note).toBytes();
          c.outbox.write(new Write(Records.key(c.account, Records.Kind.NOTE, id.bytes()), value));
        });
    return Reply.Done.with(c.height());
  }

  private static long positive(long amount) {
    Refusal.INVALID.unless(amount > 0 && amount <= In.MAX_CENTS, "the amount must be above 0");
    return amount;
  }
}
