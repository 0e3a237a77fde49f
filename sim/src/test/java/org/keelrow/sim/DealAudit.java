package org.keelrow.sim;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.ContractTerms;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.Domain;
import org.keelrow.protocol.doc.Side;
import org.keelrow.rules.ForwardOperation;
import org.keelrow.rules.StripOperation;
import org.keelrow.rules.StripState;

/**
 * Promise 8: whenever an honest end signs what its owner asked for or approved, those are the terms
 * that the owner saw, and they act on the position that it saw. It goes by every signature, also on
 * versions that never completed.
 */
record DealAudit(World world, Clients clients) {
  /** An ask as an owner read it, with the contract's version then. */
  record Shown(Step step, ContractVersion version) {}

  void run() {
    for (Clients.Request request : clients.requests) {
      if (!world.plan.isHonest(request.account)) {
        continue;
      }
      switch (request.command) {
        case Command.Settle settle -> checkAsk(request, settle.contract(), settle.scope());
        case Command.Update update -> checkAsk(request, update.contract(), update.scope());
        case Command.Decide decide when decide.approve() && request.shown != null ->
            checkApproval(request, request.shown);
        default -> {}
      }
    }
  }

  private void checkAsk(Clients.Request request, Hash contract, Ask.Scope scope) {
    ContractTerms terms = requireNonNull(world.archive.contracts.get(contract));
    Side side = request.account == terms.first() ? Side.FIRST : Side.SECOND;
    long id = Domain.REQUEST.address(out -> out.count(request.account).text(request.id)).w0();
    if (scope.seenVersion() > 0) {
      List<ContractVersion> seen = signed(request.account, contract, scope.seenVersion());
      check(request, terms, step -> step.by() == side && step.id() == id, _ -> true, seen);
    }
  }

  private void checkApproval(Clients.Request request, Shown shown) {
    Step read = shown.step();
    check(
        request,
        requireNonNull(world.archive.contracts.get(shown.version().contract())),
        step -> step.by() == read.by() && step.id() == read.id(),
        step -> step.fulfils(read),
        List.of(shown.version()));
  }

  /** Steps are not signed, so it is enough that one of a version's proposals is in order. */
  private void check(
      Clients.Request request,
      ContractTerms terms,
      Predicate<Step> named,
      Predicate<Step> sameTerms,
      List<ContractVersion> seen) {
    for (ContractVersion version : world.archive.versionsOfContract(terms.address())) {
      Collection<List<Step>> proposals = world.archive.steps.get(version);
      if (proposals == null || !world.archive.hasSigned(request.account, version)) {
        continue;
      }
      boolean samePosition =
          signed(request.account, terms.address(), version.base()).stream()
              .anyMatch(
                  base ->
                      seen.stream()
                          .anyMatch(it -> position(terms, it).equals(position(terms, base))));
      Check.SIGNED_AS_SEEN.that(
          proposals.stream()
              .anyMatch(
                  steps -> {
                    boolean asSeen = samePosition;
                    for (Step step : steps) {
                      if (named.test(step)
                          && needsConsent(terms, step)
                          && !(asSeen && sameTerms.test(step))) {
                        return false;
                      }
                      asSeen &= step.isPathOnly() || isMark(terms, step);
                    }
                    return true;
                  }),
          "%s was signed for %s, made on %s",
          proposals,
          request,
          seen);
    }
  }

  private List<ContractVersion> signed(int account, Hash contract, long number) {
    return world.archive.versionsOfContract(contract).stream()
        .filter(version -> version.number() == number && world.archive.hasSigned(account, version))
        .toList();
  }

  /** The state with no mark. */
  private static Object position(ContractTerms terms, ContractVersion version) {
    if (version.state().size() == 0 || StripModel.termsOf(terms).isEmpty()) {
      return version.state();
    }
    StripState now = StripState.of(version.state());
    return List.of(
        now.buyerCollateral(),
        now.sellerCollateral(),
        now.months().stream().map(month -> List.of(month.lots(), month.realised())).toList());
  }

  private static boolean needsConsent(ContractTerms terms, Step step) {
    return step.kind() == Step.Kind.SETTLE
        || ((StripModel.termsOf(terms).isPresent() || PortfolioDesks.isOne(terms))
            && !step.isPathOnly()
            && !isMark(terms, step));
  }

  private static boolean isMark(ContractTerms terms, Step step) {
    return step.kind() == Step.Kind.APPLY
        && StripModel.termsOf(terms).isPresent()
        && StripOperation.of(step.operation()).operation() instanceof ForwardOperation.Mark;
  }
}
