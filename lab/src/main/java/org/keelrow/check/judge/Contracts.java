package org.keelrow.check.judge;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.keelrow.api.v1.Contract;
import org.keelrow.api.v1.ContractState;
import org.keelrow.api.v1.End;
import org.keelrow.api.v1.EventPage;
import org.keelrow.api.v1.PartyEvent;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.Result;
import org.keelrow.check.record.Entry;

/** Compares each contract's replay with all that its clients saw. */
final class Contracts {
  record Gain(String party, String contract, long cents) {}

  private final Verdict verdict;
  private final Order open;
  private final String id;
  private final Replay replay;

  private Contracts(Verdict verdict, Order open, Replay replay) {
    this.verdict = verdict;
    this.open = open;
    this.id = open.contract();
    this.replay = replay;
  }

  /** Returns what each end should have gained on each contract. */
  static List<Gain> check(History history, Verdict verdict) {
    var closing =
        history.closing(history.contracts, seen -> seen.party() + seen.value().getId()).stream()
            .map(History.Seen::value)
            .collect(Collectors.groupingBy(Contract::getId));
    Map<String, Long> stood = frozenAt(history);
    Thaws thaws = new Thaws(history);
    List<Gain> gains = new ArrayList<>();
    for (Order open : history.done(Request::hasOpen)) {
      String id = open.contract();
      Contracts contract = new Contracts(verdict, open, new Replay(history, open));
      contract.compare(stood.getOrDefault(id, Long.MAX_VALUE), thaws);
      long gain =
          contract.checkEnding(history, Objects.requireNonNullElse(closing.remove(id), List.of()));
      gains.add(new Gain(open.party(), id, gain));
      gains.add(new Gain(open.request().getOpen().getPeer(), id, -gain));
    }
    closing.values().stream()
        .flatMap(List::stream)
        .forEach(
            contract ->
                verdict.that(
                    Promise.EXACTLY_ONCE,
                    isEmpty(contract.getState()) && contract.getPayout() == 0,
                    "no open was done, yet there is",
                    contract));
    return gains;
  }

  /** An open that was signed and then refused is overruled by a version with nothing in it. */
  private static boolean isEmpty(ContractState state) {
    return state.toBuilder().clearVersion().build().equals(ContractState.getDefaultInstance());
  }

  /** For each contract that was claimed on the ledger, the version that it ended with. */
  static Map<String, Long> frozenAt(History history) {
    Set<String> claimed = new HashSet<>();
    for (Entry entry : history.entries) {
      if (entry.answer() instanceof EventPage page) {
        page.getEventsList().stream()
            .filter(event -> event.getKind() == PartyEvent.Kind.CONTRACT_DISPUTED)
            .forEach(event -> claimed.add(event.getSubject()));
      }
    }
    Map<String, Long> stood = new HashMap<>();
    history.closing(history.contracts, seen -> seen.value().getId()).stream()
        .map(History.Seen::value)
        .filter(contract -> claimed.contains(contract.getId()))
        .forEach(contract -> stood.put(contract.getId(), contract.getState().getVersion()));
    return stood;
  }

  private void compare(long stood, Thaws thaws) {
    for (Order order : replay.done) {
      for (Entry entry : order.tries()) {
        if (entry.answer() instanceof Result result && result.hasState()) {
          verdict.that(
              Promise.ONE_HISTORY,
              result.getState().getVersion() == result.getNumber(),
              order,
              "got",
              result);
        }
      }
    }
    Map<Long, ContractState> states = new HashMap<>();
    Map<Long, Set<ContractState>> leftOut = new HashMap<>();
    Map<Long, String> leases = new HashMap<>();
    for (ContractState state : replay.shown) {
      long version = state.getVersion();
      ContractState plain = Model.withoutMonths(state).toBuilder().clearLease().build();
      ContractState other = states.computeIfAbsent(version, _ -> plain);
      boolean sameLease =
          state.getLease().isEmpty()
              || leases.computeIfAbsent(version, _ -> state.getLease()).equals(state.getLease());
      verdict.that(
          Promise.ONE_HISTORY,
          other.equals(plain) && sameLease,
          id,
          "was shown as",
          other,
          "and as",
          state);
      if (version > 0) {
        boolean counted = version <= stood && thaws.certain(id, version) == version;
        Set<ContractState> expected =
            counted
                ? replay.allowedAt(version)
                : leftOut.computeIfAbsent(version, replay::leftOutAt);
        verdict.that(
            Promise.EXACTLY_ONCE,
            expected.stream().anyMatch(one -> Replay.isShownAs(one, state))
                && !replay.model.isOverdrawn(state),
            id,
            "was shown as",
            state,
            "in place of",
            expected);
      }
    }
  }

  /** Returns what the first end should have gained. */
  private long checkEnding(History history, List<Contract> ends) {
    verdict.that(
        Promise.KEPT, ends.size() == 2, id, "of", open, "is known to", ends.size(), "ends");
    if (ends.isEmpty()) {
      return 0;
    }
    ContractState last = ends.getFirst().getState();
    verdict.that(
        Promise.KEPT,
        last.getVersion() >= replay.lastConfirmed(),
        id,
        "ended at version",
        last.getVersion(),
        "but",
        replay.lastConfirmed(),
        "was confirmed");
    List<Long> agreed =
        replay.done.stream()
            .map(Order::request)
            .filter(Request::hasSettle)
            .map(request -> request.getSettle().getGain())
            .distinct()
            .toList();
    verdict.that(Promise.PAID, agreed.size() <= 1, id, "was settled at each of", agreed);
    // The last state has been checked against the done requests, like every other.
    long gain = agreed.isEmpty() ? replay.model.outcome(last) : agreed.getFirst();
    for (Contract end : ends) {
      verdict.that(
          Promise.ONE_HISTORY,
          LastStates.agree(history, ends.getFirst(), end),
          id,
          "ended as",
          last,
          "and as",
          end.getState());
      long due =
          end.getEnd() == End.FIRST
              ? end.getStakes().getFirst() + gain
              : end.getStakes().getSecond() - gain;
      verdict.that(
          Promise.PAID,
          end.getPhase() == Contract.Phase.ENDED && end.getPayout() == due,
          id,
          "is",
          end.getPhase(),
          "and paid its",
          end.getEnd(),
          "end",
          end.getPayout(),
          "in place of",
          due,
          "-",
          end.getReason());
    }
    return gain;
  }
}
