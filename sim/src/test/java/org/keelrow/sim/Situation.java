package org.keelrow.sim;

import static java.util.Objects.requireNonNull;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Payment;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.Former;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.ContractTerms;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.Verdict;
import org.keelrow.protocol.rules.LeasePayment;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.store.Records;
import org.keelrow.rules.PortfolioState;
import org.keelrow.rules.StandardRules;

/** What the quick seeds must get into, so that passing them means something. */
enum Situation {
  CROSSED_PROPOSALS(
      run ->
          run.world.archive.contracts.keySet().stream()
              .anyMatch(
                  contract ->
                      mostAlike(
                              run.world.archive.versionsOfContract(contract).stream()
                                  .filter(v -> v.number() > 1)
                                  .map(v -> List.of(v.base(), v.number() % 2))
                                  .distinct(),
                              List::getFirst)
                          > 1)),
  A_PACKED_LEASE(run -> hasPacked(run, Records.Kind.LEASE)),
  A_PACKED_CONTRACT(run -> hasPacked(run, Records.Kind.CONTRACT)),
  A_JOINT_VERSION(
      run -> run.world.archive.steps.keySet().stream().anyMatch(ContractVersion::joint)),
  THIRTY_LEASES_ON_A_CHANNEL(
      run ->
          mostAlike(
                  armed(run).flatMap(lease -> run.world.archive.terms(lease).channels().stream()),
                  Function.identity())
              >= 30),
  A_THIRD_LEASE_OF_A_CONTRACT(
      run -> mostAlike(armed(run), lease -> run.world.archive.terms(lease).contract()) >= 3),
  INTEREST_STOPPED_BY_A_SPOILT_NOTICE(
      run ->
          armed(run)
              .anyMatch(
                  lease ->
                      run.world.chain.ledger.lease(lease) instanceof Status.Lease status
                          && status.stoppedAt() > 0
                          && !status.potReturned())),
  A_SECOND_RENEWAL(run -> armed(run).anyMatch(lease -> terms(run, lease).size() > 2)),
  A_RENEWAL_AT_ANOTHER_RATE(
      run ->
          armed(run)
              .anyMatch(
                  lease ->
                      terms(run, lease).stream()
                              .map(term -> term.loans().getFirst().ratePpm())
                              .distinct()
                              .count()
                          > 1)),
  A_RENEWAL_AND_A_RE_ROUTE(
      run ->
          run.clients.requests.stream()
              .anyMatch(
                  request ->
                      request.isDone()
                          && request.command instanceof Command.Reroute reroute
                          && armed(run)
                              .anyMatch(
                                  lease ->
                                      run.world
                                              .archive
                                              .terms(lease)
                                              .contract()
                                              .equals(reroute.contract())
                                          && terms(run, lease).size() > 1))),
  TWO_UNEXPIRED_RELEASES_OF_A_POT(
      run ->
          run.world.archive.releases.stream()
              .anyMatch(
                  one ->
                      run.world.archive.releases.stream()
                          .anyMatch(
                              other ->
                                  other.lease().equals(one.lease())
                                      && other.expiry() > one.expiry()
                                      && other.expiry() - one.expiry() < run.world.window()))),
  A_WITHDRAWN_ASK(run -> did(run, Command.WithdrawAsk.class)),
  A_STALE_ASK(run -> wasStale(run, Command.Settle.class)),
  AN_APPROVAL_OF_A_STALE_ASK(run -> wasStale(run, Command.Decide.class)),
  A_PORTFOLIO_THAT_PAYS_TWICE(
      run ->
          run.world.honest().stream()
              .anyMatch(
                  host ->
                      mostAlike(
                              host.events().stream()
                                  .filter(event -> event.kind() == Event.Kind.MARGIN_PAID),
                              Event::subject)
                          > 1)),
  A_PAYMENT_FROM_A_POT(
      run ->
          run.world.archive.steps.keySet().stream()
              .anyMatch(version -> isPaidByAPot(run, version))),
  A_PORTFOLIO_THAT_THAWS_AND_TRADES(
      run -> toldInOrder(run, Event.Kind.CONTRACT_THAWED, Event.Kind.TRADED)),
  A_LATE_CALL_THAT_IS_MET(run -> toldInOrder(run, Event.Kind.MARGIN_CALL, Event.Kind.MARGIN_PAID)),
  A_CLOSE_OUT_AFTER_A_PAYMENT(
      run -> toldInOrder(run, Event.Kind.MARGIN_PAID, Event.Kind.CLOSED_OUT)),
  A_FROZEN_CLOSE_OUT(run -> toldInOrder(run, Event.Kind.CONTRACT_DISPUTED, Event.Kind.CLOSED_OUT)),
  A_FREED_MONTH(
      run ->
          run.world.honest().stream()
              .flatMap(host -> host.events().stream())
              .anyMatch(
                  event ->
                      event.former() instanceof Former.Operation(Blob operation)
                          && "".equals(StandardRules.PORTFOLIO.tradeId(operation)))),
  A_DEPOSIT(run -> did(run, Command.Deposit.class)),
  A_WITHDRAWAL(run -> did(run, Command.Withdraw.class)),
  A_TRANSFER(run -> did(run, Command.Transfer.class)),
  A_THIRD_SWEEP(
      run ->
          run.world.honest().stream()
              .anyMatch(host -> run.treasuries.heights(host.account).size() > 2)),
  A_LONE_WITHDRAWAL(
      run ->
          run.world.honest().stream()
              .anyMatch(
                  host ->
                      run.world.chain.channels().stream()
                          .anyMatch(channel -> host.withdrawnAlone(channel.id()) > 0))),
  A_PROOF_OF_A_PROXY(run -> run.world.chain.honestItems.contains(Item.ProveProxy.class)),
  A_NOTICE_ON_A_LEASE(run -> run.world.chain.honestItems.contains(Item.LeaseNotice.class)),
  A_NOTICE_ON_A_CONTRACT(run -> run.world.chain.honestItems.contains(Item.ContractNotice.class)),
  A_TERM_EXTENDED_BY_MANDATES(
      run ->
          armed(run)
              .anyMatch(
                  lease ->
                      mostAlike(
                              terms(run, lease).stream().filter(LeaseVersion::mandated),
                              term -> List.of(term.number(), term.from(), term.loans()))
                          > 1)),
  A_REDEMPTION(run -> run.world.chain.payments.contains(Payment.Kind.REDEEMED)),
  A_RETURNED_REDEMPTION(run -> run.world.chain.payments.contains(Payment.Kind.REDEMPTION_RETURNED)),
  A_LOST_BOND(
      run ->
          run.world.plan.cheats().stream()
              .anyMatch(cheat -> run.world.chain.balance(cheat).bondsLost() > 0)),
  A_KEEPER_ON_A_DISK_THAT_LACKS_A_SAVE(
      run ->
          run.world.hosts.stream()
              .anyMatch(host -> host.quorum != null && host.quorum.savesRolledBack > 0)),
  AN_HONEST_FAST_HAND_OFF(run -> hadAPot(run, (pot, _) -> run.world.plan.isHonest(senderOf(pot)))),
  A_CHALLENGE_OF_AN_HONEST_POT(
      run ->
          hadAPot(
              run,
              (pot, _) ->
                  run.world.plan.isHonest(senderOf(pot))
                      && pot.window() != null
                      && !run.world.plan.isHonest(pot.window().sender()))),
  A_CHEATS_POT_THAT_STANDS(
      run ->
          hadAPot(
              run,
              (pot, end) ->
                  !run.world.plan.isHonest(senderOf(pot))
                      && !end.potReturned()
                      && end.verdict() instanceof Verdict.HandedOff)),
  A_POT_OF_A_CLOSED_LEASE(run -> hadAPot(run, (_, end) -> end.verdict() instanceof Verdict.Closed)),
  A_LATE_POT(run -> hadAPot(run, (_, end) -> end.potReturned())),
  A_POT_OF_A_LEASE_THAT_NEVER_ARMED(
      run ->
          hadAPot(run, (_, end) -> !isInvented(run, end) && terms(run, end.address()).isEmpty())),
  A_POT_IN_A_TORN_RENEWAL(
      run ->
          hadAPot(
              run,
              (_, end) ->
                  end.shown() instanceof LeaseVersion.Active
                      && run.world.archive.versionsOfLease(end.address()).stream()
                          .anyMatch(
                              v ->
                                  v.rank() == end.shownRank() + 1
                                      && end.accounts().stream()
                                          .anyMatch(
                                              party ->
                                                  run.world.plan.isHonest(party)
                                                      && run.world.archive.hasSigned(
                                                          party, end.address(), v))))),
  A_HAND_OFF_THAT_BEATS_AN_UNSHOWN_CLOSE(
      run ->
          run.world.honest().stream()
              .flatMap(host -> host.leases().stream())
              .anyMatch(
                  lease ->
                      lease.position() == 0
                          && lease.closed() != null
                          && lease.verdict() instanceof Verdict.HandedOff
                          && lease.terms().parties().stream().allMatch(run.world.plan::isHonest))),
  A_PARKED_DEPOSIT(run -> hadAPot(run, (_, end) -> isInvented(run, end) && end.verdict() != null)),
  A_BLOCK_FULL_OF_LAST_MINUTE_ANSWERS(
      run -> run.world.chain.mostLastAnswers == run.world.plan.params().blockCap());

  @SuppressWarnings("ImmutableEnumChecker") // Each is a lambda with no state.
  private final Predicate<Schedule> test;

  Situation(Predicate<Schedule> test) {
    this.test = test;
  }

  boolean cameUpIn(Schedule finished) {
    return test.test(finished);
  }

  /** Tests each fast hand-off's lease as it was just before its pot was judged, and at the end. */
  private static boolean hadAPot(Schedule run, BiPredicate<Status.Lease, Status.Lease> test) {
    return run.world.chain.fastPots.values().stream()
        .anyMatch(
            pot -> test.test(pot, requireNonNull(run.world.chain.ledger.lease(pot.address()))));
  }

  private static boolean isPaidByAPot(Schedule run, ContractVersion version) {
    return run.world.archive.contracts.get(version.contract()) instanceof ContractTerms terms
        && PortfolioDesks.isOne(terms)
        && run.world.chain.claimOn(version.contract()) instanceof Status.Contract frozen
        && frozen.shown().equals(version)
        && !version.lease().isZero()
        && PortfolioState.of(version.state()).payment() instanceof LeasePayment payment
        && run.world.defences.potPaidAt.getOrDefault(payment.lease(), 0L) > frozen.claimedAt();
  }

  /** Whether an honest end told of one thing, and later of another, in the same contract. */
  private static boolean toldInOrder(Schedule run, Event.Kind first, Event.Kind then) {
    for (Host host : run.world.honest()) {
      Set<Hash> subjects = new HashSet<>();
      for (Event event : host.events()) {
        if (event.kind() == first) {
          subjects.add(event.subject());
        } else if (event.kind() == then && subjects.contains(event.subject())) {
          return true;
        }
      }
    }
    return false;
  }

  private static boolean hasPacked(Schedule run, Records.Kind kind) {
    return run.world.hosts.stream()
        .anyMatch(
            host ->
                host.archive.records.all().stream()
                    .anyMatch(
                        one ->
                            Records.kind(one.key()) == kind
                                && host.keepers.disk.peek(one.key()) == null));
  }

  private static int senderOf(Status.Lease pot) {
    return requireNonNull(pot.unjudged()).sender();
  }

  private static boolean isInvented(Schedule run, Status.Lease lease) {
    return run.world.archive.terms(lease.address()).contract().isZero();
  }

  private static Stream<Hash> armed(Schedule run) {
    return run.world.archive.leases.keySet().stream().filter(lease -> !terms(run, lease).isEmpty());
  }

  /** Those that the whole path signed. */
  private static List<LeaseVersion.Active> terms(Schedule run, Hash lease) {
    Archive archive = run.world.archive;
    return archive.versionsOfLease(lease).stream()
        .filter(
            v ->
                archive.terms(lease).parties().stream()
                    .allMatch(party -> archive.hasSigned(party, lease, v)))
        .filter(LeaseVersion.Active.class::isInstance)
        .map(LeaseVersion.Active.class::cast)
        .toList();
  }

  private static boolean did(Schedule run, Class<? extends Command> kind) {
    return run.clients.requests.stream()
        .anyMatch(request -> request.isDone() && kind.isInstance(request.command));
  }

  private static boolean wasStale(Schedule run, Class<? extends Command> kind) {
    return run.clients.requests.stream()
        .filter(request -> kind.isInstance(request.command))
        .anyMatch(
            request ->
                request.outcome instanceof Reply.Failed failed && failed.code() == Refusal.STALE);
  }

  /** The size of the largest group with the same key. */
  private static <T> long mostAlike(Stream<T> values, Function<T, ?> key) {
    return values.collect(Collectors.groupingBy(key, Collectors.counting())).values().stream()
        .max(Long::compare)
        .orElse(0L);
  }
}
