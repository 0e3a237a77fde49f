package org.keelrow.check.judge;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.keelrow.api.v1.ContractState;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.api.v1.PartyEvent;
import org.keelrow.api.v1.Result;
import org.keelrow.check.record.Entry;

/**
 * The states through which a contract's done requests can have taken it. A version may have
 * several, as its steps have no known order and a strip's months are unwound with no request.
 */
final class Replay {
  final Model model;
  final List<Order> done;

  /** Every state that either end was shown. */
  final List<ContractState> shown = new ArrayList<>();

  private final History history;
  private final String id;
  private final Map<Long, List<Order>> steps;

  /** For each end, the height at which it heard of each version. */
  private final Map<String, NavigableMap<Long, Long>> heard = new HashMap<>();

  /** By version, the states that can follow from what was shown before it. */
  private final NavigableMap<Long, Set<ContractState>> allowed = new TreeMap<>();

  /** Of those, the ones that agree with all that was shown, then and later. */
  private final NavigableMap<Long, Set<ContractState>> taken = new TreeMap<>();

  Replay(History history, Order open) {
    this.history = history;
    id = open.contract();
    model = new Model(open.request().getOpen().getTerms(), open.party(), history.posts);
    done = history.doneOn(id);
    steps = done.stream().collect(Collectors.groupingBy(order -> order.result().getNumber()));
    history.readsOf(id).forEach(seen -> shown.add(seen.value().getState()));
    for (Order order : done) {
      for (Entry entry : order.tries()) {
        if (entry.answer() instanceof Result result && result.hasState()) {
          shown.add(result.getState());
        }
      }
    }
    history.eventsOf(id).forEach(this::hear);
    replay();
  }

  Set<ContractState> allowedAt(long version) {
    return requireNonNull(allowed.floorEntry(version)).getValue();
  }

  /**
   * The states of a version that a freeze may have left out. It can also have steps that were not
   * done by then, whose requests were all under way together before it was first read.
   */
  Set<ContractState> leftOutAt(long version) {
    long readAt =
        history.readsOf(id).stream()
            .filter(seen -> seen.value().getState().getVersion() == version)
            .mapToLong(History.Seen::answered)
            .min()
            .orElse(Long.MAX_VALUE);
    List<Order> undone =
        history.orders.stream()
            .filter(order -> order.request().getUpdate().getContract().equals(id))
            .filter(order -> order.sentAt() < readAt)
            .filter(order -> order.result().getCode() != ErrorCode.INVALID)
            .filter(order -> !order.isDone() || order.result().getNumber() > version)
            .toList();
    return withAnyOf(allowedAt(version), undone, version);
  }

  private Set<ContractState> withAnyOf(Set<ContractState> states, List<Order> some, long version) {
    Set<ContractState> reached = new HashSet<>(states);
    for (Order next : some) {
      List<Order> rest =
          some.stream().filter(one -> !one.equals(next) && one.overlaps(next)).toList();
      reached.addAll(withAnyOf(after(states, List.of(next), version), rest, version));
    }
    return reached;
  }

  long lastConfirmed() {
    return steps.keySet().stream().reduce(0L, Math::max);
  }

  /** The states on which a done request can have been signed. */
  Set<ContractState> before(Order order) {
    long version = order.result().getNumber();
    Set<ContractState> start = requireNonNull(taken.lowerEntry(version)).getValue();
    Set<ContractState> found = new HashSet<>();
    for (List<Order> sequence : sequences(version)) {
      int at = sequence.indexOf(order);
      for (ContractState state : after(start, sequence.subList(0, at), version)) {
        Set<ContractState> next = model.after(Set.of(state), order);
        if (leadsOn(after(next, sequence.subList(at + 1, sequence.size()), version), version)) {
          found.add(state);
        }
      }
    }
    return found;
  }

  /** The states in which it can have been after its last step. */
  Set<ContractState> last() {
    return requireNonNull(taken.lastEntry()).getValue();
  }

  static boolean isShownAs(ContractState state, ContractState shown) {
    ContractState bare = Model.bare(shown);
    return bare.equals(state) || bare.equals(Model.withoutMonths(state));
  }

  private void hear(History.Seen<PartyEvent> seen) {
    PartyEvent event = seen.value();
    NavigableMap<Long, Long> heights = heard.computeIfAbsent(seen.party(), _ -> new TreeMap<>());
    switch (event.getKind()) {
      case CONTRACT_OPENED, CONTRACT_UPDATED, CONTRACT_MOVED ->
          heights.put(event.getAmount(), event.getHeight());
      case CONTRACT_SETTLED, CONTRACT_ENDED ->
          heights.merge(Long.MAX_VALUE, event.getHeight(), Math::min);
      default -> {}
    }
  }

  /** A height by which both ends had signed a version. */
  private long signedBy(long version) {
    return heard.values().stream()
        .map(heights -> heights.ceilingEntry(version))
        .mapToLong(next -> next == null ? Long.MAX_VALUE : next.getValue())
        .max()
        .orElse(Long.MAX_VALUE);
  }

  private void replay() {
    Map<Long, Set<ContractState>> shownAt =
        shown.stream()
            .filter(state -> state.getVersion() > 0)
            .collect(Collectors.groupingBy(ContractState::getVersion, Collectors.toSet()));
    TreeSet<Long> versions = new TreeSet<>(steps.keySet());
    versions.addAll(shownAt.keySet());
    versions.add(0L);
    Set<ContractState> states = Set.of(model.opened());
    taken.put(-1L, new HashSet<>(states));
    for (long version : versions) {
      Set<ContractState> next = after(states, version);
      allowed.put(version, next);
      states = new HashSet<>(next);
      for (ContractState seen : shownAt.getOrDefault(version, Set.of())) {
        // What fits no state is reported by itself, and must not make all later versions wrong.
        if (states.stream().anyMatch(state -> isShownAs(state, seen))) {
          states.removeIf(state -> !isShownAs(state, seen));
        }
      }
      taken.put(version, states);
    }
    for (long version : versions.reversed()) {
      requireNonNull(taken.lowerEntry(version))
          .getValue()
          .removeIf(state -> !leadsOn(after(Set.of(state), version), version));
    }
  }

  private boolean leadsOn(Set<ContractState> states, long version) {
    return !Collections.disjoint(states, requireNonNull(taken.get(version)));
  }

  /** Payments commute, and a version of a forward has at most one request from each end. */
  private List<List<Order>> sequences(long version) {
    List<Order> all = steps.getOrDefault(version, List.of());
    return List.of(all, all.reversed());
  }

  private Set<ContractState> after(Set<ContractState> states, long version) {
    Set<ContractState> next = new HashSet<>();
    sequences(version).forEach(sequence -> next.addAll(after(states, sequence, version)));
    return next;
  }

  private Set<ContractState> after(Set<ContractState> states, List<Order> sequence, long version) {
    long height = signedBy(version);
    Set<ContractState> reached = model.withMonthsEnded(states, height);
    for (Order step : sequence) {
      reached = model.withMonthsEnded(model.after(reached, step), height);
    }
    return reached;
  }
}
