package org.keelrow.sim;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.ContractTerms;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.Domain;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.rules.Refusal;

/**
 * Compares what one honest party told its clients with the signed versions and the ledger. A
 * request that is done acted once, and one that failed never, however often either was repeated.
 */
final class ReplyAudit {
  private final World world;
  private final int account;
  private final List<Clients.Request> requests;

  ReplyAudit(World world, Clients clients, int account) {
    this.world = world;
    this.account = account;
    requests = clients.requests.stream().filter(request -> request.account == account).toList();
  }

  void run() {
    run(List.of());
  }

  /** For a party that has also made transfers to its treasury, in these blocks. */
  void run(List<Long> sweeps) {
    for (Clients.Request request : requests) {
      switch (request.command) {
        case Command.Open _ -> checkStep(request, request.contract());
        case Command.Update update -> checkStep(request, update.contract());
        case Command.Settle settle -> checkStep(request, settle.contract());
        case Command.Reroute reroute -> checkStep(request, reroute.contract());
        case Command.WithdrawAsk(Hash contract, long ask, _, _) when request.isDone() ->
            checkWithdrawal(request, contract, ask);
        default -> {}
      }
    }
    long sent =
        done(
            command ->
                command instanceof Command.Transfer || command instanceof Command.ToIssuer ? 1 : 0);
    long refused = requests.stream().filter(this::usedANumberInVain).count();
    long made = world.chain.balance(account).transfers() - refused - sweeps.size();
    Check.REPLIES_TRUE.that(
        made == sent, "%s made %d transfers and reported %d", world.host(account), made, sent);
    for (Status.Channel channel : world.chain.channels()) {
      if (channel.accounts().contains(account)) {
        new FundsAudit(world, requests, account, channel).run(sweeps);
      }
    }
  }

  /** A signature that a block has refused uses up a number too, as does one in a missed block. */
  private boolean usedANumberInVain(Clients.Request request) {
    if (!(request.command instanceof Command.ToIssuer(Item.Endorse _, _)
        && request.outcome instanceof Reply.Failed(Refusal code, _, _))) {
      return false;
    }
    Check.REPLIES_TRUE.that(
        code != Refusal.TOO_OLD || world.host(account).lastGap > request.sentIn,
        "no block was missed since %s",
        request);
    return code == Refusal.WRONG_STATE || code == Refusal.NOT_FOUND || code == Refusal.TOO_OLD;
  }

  /** The cents that this party's clients were told had left its account. */
  long transferred() {
    return done(command -> command instanceof Command.Transfer transfer ? transfer.amount() : 0);
  }

  /** An ask that comes again after it was carried out is a new one, and can be withdrawn. */
  private void checkWithdrawal(Clients.Request request, Hash contract, long ask) {
    Predicate<Step> withdrawn =
        step -> step.id() == ask && (request.asker == null || step.by() == request.asker);
    Check.REPLIES_TRUE.that(
        history(contract, request.heldWhenAsked).stream()
            .noneMatch(proposals -> isInEach(proposals, withdrawn)),
        "a step was signed after %s",
        request);
  }

  private void checkStep(Clients.Request request, Hash address) {
    ContractTerms terms = requireNonNull(world.archive.contracts.get(address));
    Side side = account == terms.first() ? Side.FIRST : Side.SECOND;
    // A cheat in first place may move the contract as it likes, under any id.
    if (request.command instanceof Command.Reroute && !world.plan.isHonest(terms.first())) {
      return;
    }
    long id = Domain.REQUEST.address(out -> out.count(account).text(request.id)).w0();
    long times =
        history(address, 0).stream()
            .flatMap(proposals -> proposals.getFirst().stream())
            .filter(step -> step.by() == side && step.id() == id)
            .count();
    boolean byRelease =
        request.command instanceof Command.Settle && world.chain.claimOn(address) != null;
    Check.REPLIES_TRUE.that(
        times == 1
            ? request.isDone() || Clients.isTooOld(request.outcome)
            : times == 0 && (!request.isDone() || byRelease),
        "a request acted %d times: %s",
        times,
        request);
  }

  /** A version that was also proposed without the ask may have been signed as that proposal. */
  private static boolean isInEach(SequencedSet<List<Step>> proposals, Predicate<Step> ask) {
    return proposals.stream().allMatch(steps -> steps.stream().anyMatch(ask));
  }

  /**
   * The steps of each version above a number that led to the one that stood, as each of its
   * proposals gave them.
   */
  private List<SequencedSet<List<Step>>> history(Hash contract, long above) {
    long number = stood(contract);
    List<SequencedSet<List<Step>>> steps = new ArrayList<>();
    while (number > above) {
      ContractVersion version = signed(contract, number);
      Optional.ofNullable(world.archive.steps.get(version)).ifPresent(steps::add);
      number = version.base();
    }
    return steps;
  }

  /** A claim on a contract that has already paid decides nothing, whatever it freezes. */
  private long stood(Hash contract) {
    long paid = world.defences.paidWhenClaimed(account, contract);
    if (paid > 0) {
      return paid;
    }
    Status.Contract frozen = world.chain.claimOn(contract);
    if (frozen != null && frozen.window() == null) {
      return frozen.shown().number();
    }
    ContractView view = world.host(account).views().contract(contract);
    return view == null ? 0 : view.version().number();
  }

  private ContractVersion signed(Hash contract, long number) {
    return world.archive.versionsOfContract(contract).stream()
        .filter(version -> version.number() == number && world.archive.hasSigned(account, version))
        .findFirst()
        .orElseThrow();
  }

  private long done(ToLongFunction<Command> amount) {
    return requests.stream()
        .filter(Clients.Request::isDone)
        .map(request -> request.command)
        .mapToLong(amount)
        .sum();
  }
}
