package org.keelrow.sim;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.ContractTerms;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.message.ContractMessage;
import org.keelrow.protocol.rules.Refused;
import org.keelrow.rules.ForwardOperation;
import org.keelrow.rules.ForwardRules;
import org.keelrow.rules.ForwardTerms;
import org.keelrow.rules.StripOperation;
import org.keelrow.rules.StripState;
import org.keelrow.rules.StripTerms;

/** Promise 9: a forward pays a gain that was asked for, or the one that its publisher set. */
final class PayoutAudit {
  private final World world;
  private final Clients clients;

  PayoutAudit(World world, Clients clients) {
    this.world = world;
    this.clients = clients;
  }

  void watch() {
    world.wires.gates.add(
        letter -> {
          if (letter.message() instanceof ContractMessage.Accept accept
              && world.plan.isHonest(letter.from())) {
            checkMarks(letter.from(), accept.version());
          }
          return true;
        });
  }

  /** Once everything has ended. */
  void run() {
    for (ContractTerms terms : world.archive.contracts.values()) {
      List<Integer> ends =
          List.of(terms.first(), terms.second()).stream().filter(world.plan::isHonest).toList();
      if (StripModel.termsOf(terms).isPresent() && !ends.isEmpty()) {
        StripModel model = new StripModel(world, StripTerms.of(terms.params()));
        for (ContractVersion version : world.archive.versionsOfContract(terms.address())) {
          if (version.settled()
              && ends.stream().anyMatch(end -> world.archive.hasSigned(end, version))) {
            checkSettlement(model, version);
          } else if (ends.stream().anyMatch(end -> world.archive.hasSigned(end, version))) {
            checkEndedMonth(model, version, ends);
          }
        }
        checkPot(model, terms.address());
      }
    }
  }

  private void checkSettlement(StripModel model, ContractVersion version) {
    long due = due(model, version);
    Check.PAYOUT_SET.that(
        version.gain() == due
            || world.archive.asked(version.contract()).stream()
                .anyMatch(step -> step.kind() == Step.Kind.SETTLE && step.gain() == version.gain()),
        "an honest end signed %s unasked, and the fixings give %d",
        version,
        due);
  }

  /** Steps are not signed, so one proposal must be in order that really makes this version. */
  private void checkEndedMonth(StripModel model, ContractVersion version, List<Integer> ends) {
    Collection<List<Step>> proposals = world.archive.steps.get(version);
    if (model.terms().isStrip() && proposals != null && version.state().size() > 0) {
      Check.PAYOUT_SET.that(
          proposals.stream()
              .filter(steps -> steps.stream().allMatch(step -> isInOrder(model, version, step)))
              .anyMatch(steps -> leadTo(steps, model, version, ends)),
          "%s unwound a month unasked, and not at its fixings' price",
          proposals);
    }
  }

  /** Whether the steps give its state from the opening one, or one that an honest end signed. */
  private boolean leadTo(
      List<Step> steps, StripModel model, ContractVersion version, List<Integer> ends) {
    Stream<Blob> signed =
        world.archive.versionsOfContract(version.contract()).stream()
            .filter(earlier -> earlier.number() < version.number() && earlier.state().size() > 0)
            .filter(earlier -> ends.stream().anyMatch(end -> world.archive.hasSigned(end, earlier)))
            .map(ContractVersion::state);
    return Stream.concat(Stream.of(model.terms().opening().toBlob()), signed)
        .anyMatch(state -> version.state().equals(after(steps, model, state)));
  }

  private static @Nullable Blob after(List<Step> steps, StripModel model, Blob before) {
    try {
      StripState state = StripState.of(before);
      for (Step step : steps) {
        if (step.operation().size() > 0) {
          state = state.after(model.terms(), StripOperation.of(step.operation()));
        }
      }
      return state.toBlob();
    } catch (Malformed | Refused _) {
      return null;
    }
  }

  /** An unwind that no owner asked for must be of an ended month, at the publisher's price. */
  private boolean isInOrder(StripModel model, ContractVersion version, Step step) {
    if (step.operation().size() == 0 || isAnOwners(version.contract(), step)) {
      return true;
    }
    StripOperation asked;
    try {
      asked = StripOperation.of(step.operation());
    } catch (Malformed | Refused _) {
      return false;
    }
    return !(asked.operation() instanceof ForwardOperation.Unwind unwind)
        || model.terms().months().stream()
            .filter(month -> month.dates().month().equals(asked.month()))
            .anyMatch(
                month ->
                    unwind.price() == new ForwardModel(world, month).price().orElse(month.price()));
  }

  private boolean isAnOwners(Hash contract, Step step) {
    return clients.requests.stream()
        .anyMatch(
            request ->
                request.command instanceof Command.Update update
                    && update.contract().equals(contract)
                    && update.operation().equals(step.operation()));
  }

  private void checkPot(StripModel model, Hash contract) {
    Status.Contract frozen = world.chain.claimOn(contract);
    if (frozen == null || frozen.shown().settled()) {
      return;
    }
    Hash lease = frozen.shown().lease();
    Status.Lease status = world.chain.ledger.lease(lease);
    if (status == null
        || status.potPaid() == null
        || world.archive.releases.stream().anyMatch(release -> release.lease().equals(lease))) {
      return;
    }
    Amounts due = world.archive.terms(lease).splitByGain(due(model, frozen.shown()));
    long paidAt = requireNonNull(world.defences.potPaidAt.get(lease));
    Check.PAYOUT_SET.that(
        due.equals(status.potPaid()) && paidAt >= model.maturity(),
        "the ledger paid %s at %d, and the fixings give %s at %d",
        status,
        paidAt,
        due,
        model.maturity());
  }

  private long due(StripModel model, ContractVersion version) {
    LeaseTerms lease = world.archive.terms(version.lease());
    long gain = model.gain(version.state());
    return Math.clamp(gain, -lease.stakes().first(), lease.stakes().second());
  }

  /** Under the old rules, a mark is the payout until the first value is posted. */
  private void checkMarks(int end, ContractVersion version) {
    ContractTerms terms = world.archive.contracts.get(version.contract());
    if (terms != null
        && terms.rules().equals(ForwardRules.NAME)
        && new ForwardModel(world, ForwardTerms.of(terms.params())).price().isEmpty()) {
      Check.PAYOUT_SET.that(
          requireNonNull(world.archive.steps.get(version)).stream()
              .anyMatch(steps -> steps.stream().noneMatch(step -> isUnseenMark(end, step))),
          "%s took a mark unasked that could be its payout: %s",
          world.host(end),
          version);
    }
  }

  private boolean isUnseenMark(int end, Step step) {
    return step.kind() == Step.Kind.APPLY
        && ForwardOperation.of(step.operation()) instanceof ForwardOperation.Mark
        && clients.requests.stream()
            .noneMatch(
                request ->
                    request.account == end
                        && request.command instanceof Command.Decide decide
                        && decide.approve()
                        && decide.ask() == step.id());
  }
}
