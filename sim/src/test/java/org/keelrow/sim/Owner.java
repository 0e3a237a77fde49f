package org.keelrow.sim;

import java.util.List;
import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.Policy;
import org.keelrow.protocol.doc.ContractTerms;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.rules.ContractRules;
import org.keelrow.rules.StandardRules;

/**
 * A careful owner. It trusts nobody, or everyone within a limit. It reads what else it is asked,
 * and mostly approves that a little later, by when much may have happened.
 */
final class Owner {
  private final World world;
  private final Clients clients;
  private final Host host;
  private final Dice dice;
  private final Policy policy;
  private final Clients.Request policySet;

  /** How many requests had been made when it first saw its policy saved; -1 until then. */
  private int requestsBefore = -1;

  Owner(World world, Clients clients, Host host) {
    this.world = world;
    this.clients = clients;
    this.host = host;
    dice = world.dice.fork();
    List<Integer> publishers = dice.percent(60) ? List.of(world.plan.outsider()) : List.of();
    policy =
        dice.percent(65)
            ? Policy.DEFAULT
            : new Policy(
                host.policy.trading(),
                host.policy.lending(),
                host.policy.rebalancing(),
                new Policy.TrustLimits(dice.between(20_000_00, 90_000_00), publishers, 400, true));
    policySet = clients.ask(host.account, new Command.SetPolicy(policy));
  }

  void schedule() {
    world.clock.every(
        2 * Clock.BLOCK,
        () -> {
          boolean trading = world.clock.now() < world.plan.blocks() * Clock.BLOCK;
          List<ContractView> contracts = host.contracts();
          contracts.forEach(contract -> contract.asks().forEach(ask -> read(contract, ask)));
          if (requestsBefore < 0 && policySet.isDone()) {
            requestsBefore = clients.requests.size();
          } else if (requestsBefore >= 0 && trading) {
            checkTrust(contracts);
          }
          return trading;
        });
  }

  private void read(ContractView contract, Ask ask) {
    if (ask.stage() != Ask.Stage.WAITING || ask.step().by() == contract.side()) {
      return;
    }
    var decide = new Command.Decide(contract.address(), ask.step().id(), dice.percent(85));
    world.clock.after(
        dice.between(0, dice.oneOf(0, 1, 2) * Clock.BLOCK),
        () ->
            clients.ask(host.account, decide).shown =
                new DealAudit.Shown(ask.step(), contract.version()));
  }

  /** Promise 8: what was opened unseen, under this policy, is within its limits. */
  private void checkTrust(List<ContractView> contracts) {
    long risked = 0;
    for (ContractView contract : contracts) {
      if (contract.side() == Side.SECOND
          && contract.isOpened()
          && contract.phase() != ContractView.Phase.FAILED
          && wasOpenedUnseen(contract)) {
        ContractTerms terms = contract.terms();
        ContractRules rules = StandardRules.BOOK.named(terms.rules());
        Check.SIGNED_AS_SEEN.that(
            policy.trading().trustAnyone()
                && StripModel.termsOf(terms).stream()
                    .allMatch(
                        it -> policy.trustLimits().publishers().contains(it.first().publisher())),
            "%s opened %s unseen, under %s",
            host,
            terms,
            policy);
        long stake = rules.stakes(terms.params(), rules.start(terms.params())).second();
        risked +=
            contract.phase() == ContractView.Phase.ENDED
                ? Math.clamp(contract.stakes().second() - contract.payout(), 0, stake)
                : stake;
      }
    }
    Check.SIGNED_AS_SEEN.that(
        risked <= policy.trustLimits().limit(),
        "%s has risked or lost %d unseen, under %s",
        host,
        risked,
        policy);
  }

  private boolean wasOpenedUnseen(ContractView contract) {
    boolean offered = false;
    for (Clients.Request request :
        clients.requests.subList(requestsBefore, clients.requests.size())) {
      if (request.command instanceof Command.Open) {
        offered |= request.contract().equals(contract.address());
      } else if (request.account == host.account
          && request.command instanceof Command.Decide decide
          && decide.contract().equals(contract.address())
          && request.shown != null
          && request.shown.version().lease().isZero()) {
        return false;
      }
    }
    return offered;
  }
}
