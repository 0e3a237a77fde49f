package org.keelrow.protocol.party.contract;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.keelrow.protocol.command.Stall;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.party.seam.LeaseFacts;
import org.keelrow.protocol.rules.Refusal;

/**
 * The paths on which a first end's leases did not arm. Nobody can tell which hub kept silent, and a
 * hub can name any later one as having declined. So a failure bars no hub. It casts doubt on all of
 * the path, and the next path keeps of it only what it must. Not saved.
 */
final class PathFailures {
  /** For so many windows a contract's failures count for it. That outlasts all its tries. */
  private static final int WINDOWS_FOR_A_CONTRACT = 10;

  /** For so many a silence, which costs a window each time, counts for other contracts too. */
  private static final int WINDOWS_FOR_A_SILENCE = 60;

  private record Failure(
      Hash lease, List<Integer> hubs, int blamed, boolean mayPass, long height) {}

  private record Doubts(List<Failure> failures, IntPredicate wasSilent, boolean trustDeposits)
      implements Paths.Doubts {
    @Override
    public int about(int from, int hub) {
      int doubts = wasSilent.test(hub) ? 1 : 0;
      for (Failure failure : failures) {
        int at = failure.hubs.indexOf(hub);
        boolean sameHop = at > 0 && failure.hubs.get(at - 1) == from;
        doubts += (at >= 0 ? 2 : 0) + (sameHop ? 2 : 0);
        // The hub that is named weighs more than all the others of a path.
        doubts += hub == failure.blamed ? 4 * LeaseTerms.MAX_HUBS : 0;
      }
      return doubts;
    }
  }

  /** Oldest first. */
  private final SequencedMap<Hash, List<Failure>> byContract = new LinkedHashMap<>();

  private final Map<Integer, Stall> stalls = new HashMap<>();

  Map<Integer, Stall> stalls() {
    return Map.copyOf(stalls);
  }

  /** The hub that is said to have declined the lease, or -1. */
  static int blamedFor(LeaseFacts failed) {
    return isSilence(failed) ? -1 : failed.decliningHub().orElse(-1);
  }

  static boolean isBusy(LeaseFacts failed) {
    LeaseFacts.Decline decline = failed.decline();
    return decline != null && decline.code() == Refusal.OVERLOADED;
  }

  void failed(long height, int window, LeaseFacts lease) {
    while (!byContract.isEmpty()
        && !isRecent(height, window, byContract.firstEntry().getValue().getLast())) {
      byContract.pollFirstEntry();
    }
    List<Failure> failures = new ArrayList<>(of(height, window, lease.terms().contract()));
    if (failures.stream().noneMatch(failure -> failure.lease.equals(lease.address()))) {
      failures.add(
          new Failure(lease.address(), lease.hubs(), blamedFor(lease), mayPass(lease), height));
      byContract.putLast(lease.terms().contract(), failures);
      if (isSilence(lease)) {
        long until = height + (long) WINDOWS_FOR_A_SILENCE * window;
        int peer = lease.terms().parties().getLast();
        for (int hub : lease.hubs()) {
          stalls.merge(
              hub, new Stall(hub, peer, until, 0), (last, next) -> last.then(next, height));
        }
      }
    }
  }

  /** A lease has armed, or one of its hubs is known to be down, which clears the others. */
  void clear(LeaseFacts lease) {
    lease.hubs().forEach(stalls::remove);
  }

  /** The contract's next move starts afresh. */
  void forget(Hash contract) {
    byContract.remove(contract);
  }

  /**
   * The paths that a contract has not tried, the safest first: by all that is known, then whatever
   * the deposits, and then whatever befell other contracts. Each is found only when it is needed.
   */
  Stream<List<Integer>> untried(
      long height,
      int window,
      Hash contract,
      int peer,
      Function<Paths.Doubts, List<Integer>> search) {
    IntPredicate wasSilent =
        hub -> {
          Stall stall = stalls.get(hub);
          return stall != null && stall.countsFor(peer, height);
        };
    List<Failure> failures = of(height, window, contract);
    return Stream.of(
            new Doubts(failures, wasSilent, true),
            new Doubts(failures, wasSilent, false),
            new Doubts(failures, _ -> false, false))
        .map(search)
        .filter(hubs -> failures.stream().noneMatch(failure -> failure.hubs.equals(hubs)));
  }

  /** The paths that a contract has found only busy or full at this end, the longest ago first. */
  List<List<Integer>> onlyBusy(long height, int window, Hash contract) {
    List<Failure> failures = of(height, window, contract);
    return failures.reversed().stream()
        .map(Failure::hubs)
        .distinct()
        .filter(hubs -> failures.stream().allMatch(one -> one.mayPass || !one.hubs.equals(hubs)))
        .toList()
        .reversed();
  }

  private List<Failure> of(long height, int window, Hash contract) {
    return byContract.getOrDefault(contract, List.of()).stream()
        .filter(failure -> isRecent(height, window, failure))
        .toList();
  }

  private static boolean isRecent(long height, int window, Failure failure) {
    return height - failure.height <= (long) WINDOWS_FOR_A_CONTRACT * window;
  }

  /** Its own channel may have been full only of other leases that were about to fail. */
  private static boolean mayPass(LeaseFacts failed) {
    return isBusy(failed)
        || new LeaseFacts.Decline(0, Refusal.NO_CAPACITY).equals(failed.decline());
  }

  static boolean isSilence(LeaseFacts failed) {
    LeaseFacts.Decline decline = failed.decline();
    return decline == null || decline.code() == Refusal.EXPIRED;
  }
}
