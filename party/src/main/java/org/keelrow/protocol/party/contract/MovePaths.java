package org.keelrow.protocol.party.contract;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.Interest;
import org.keelrow.protocol.party.seam.ChannelFacts;
import org.keelrow.protocol.party.seam.LeaseFacts;

/** The paths that a first end's node tries when its owner has named none. */
final class MovePaths {
  private MovePaths() {}

  /**
   * In order of preference, each found only when it is needed. A resize stays on its path if it
   * can, and so does a move off a lease that is dearer to renew than to replace. A re-route leaves
   * all its hubs, or else at least one. A new path has none of the barred hubs.
   */
  private static Stream<List<Integer>> find(
      ContractContext c, ContractState contract, Amounts stakes, long limit, IntPredicate barred) {
    LeaseFacts backing =
        contract.isOpened() ? c.port.lease(contract.versions.held().lease()) : null;
    List<Integer> old = backing == null ? List.of() : backing.hubs();
    boolean resize = isAResize(contract, stakes);
    boolean stays =
        backing != null
            && (resize || isCheaperAfresh(c, contract, backing))
            && contract.routing.attempts() == 0
            && !backing.isHandedOff()
            && isOpen(c, contract, old, stakes);
    List<List<Integer>> shunned = new ArrayList<>();
    if (backing != null && !resize && contract.routing.declinedBy().isEmpty()) {
      shunned.add(old);
      old.forEach(hub -> shunned.add(List.of(hub)));
    }
    if (shunned.isEmpty() || requireNonNull(backing).isHandedOff()) {
      shunned.add(List.of());
    }
    Stream<List<Integer>> others =
        shunned.stream()
            .flatMap(shun -> without(c, contract, stakes, limit, barred.or(shun::contains)));
    // Stream.concat would make each of the searches before it gave the first.
    return Stream.of(stays ? Stream.of(old) : Stream.<List<Integer>>empty(), others)
        .flatMap(paths -> paths)
        .filter(hubs -> !hubs.isEmpty() && c.publishedRate(hubs) <= limit);
  }

  /**
   * The path to try: within the price if there is one, and then with no silent hub if there is one.
   * Empty if there is none at all.
   */
  static List<Integer> best(ContractContext c, ContractState contract, long limit, Amounts stakes) {
    return answering(c, contract, limit, stakes)
        .or(() -> find(c, contract, stakes, limit, _ -> false).findFirst())
        .or(() -> find(c, contract, stakes, Long.MAX_VALUE, _ -> false).findFirst())
        .orElseGet(() -> lastResort(c, contract, stakes));
  }

  /**
   * The price of a path within the limit, or else the lowest. A search with no limit would not do
   * for both, since it prefers a dear path to one that has doubts.
   */
  static Optional<Long> price(
      ContractContext c, ContractState contract, long limit, Amounts stakes) {
    return find(c, contract, stakes, limit, _ -> false)
        .findFirst()
        .map(c::publishedRate)
        .or(
            () ->
                find(c, contract, stakes, Long.MAX_VALUE, _ -> false)
                    .map(c::publishedRate)
                    .min(Long::compare));
  }

  /** The best path within a price on which no hub is known to be silent. */
  static Optional<List<Integer>> answering(
      ContractContext c, ContractState contract, long limit, Amounts stakes) {
    return find(c, contract, stakes, limit, c.credit::isSilent)
        .filter(hubs -> hubs.stream().noneMatch(c.credit::isSilent))
        .findFirst();
  }

  /** Whether there is a path within the price that the contract has not tried lately. */
  static boolean hasUntried(ContractContext c, ContractState contract, long limit, Amounts stakes) {
    return without(c, contract, stakes, limit, _ -> false).anyMatch(hubs -> !hubs.isEmpty());
  }

  /**
   * For a resize that has found no path. Trying its own once more may yet work, and otherwise says
   * what is wrong with that one.
   */
  private static List<Integer> lastResort(
      ContractContext c, ContractState contract, Amounts stakes) {
    LeaseFacts backing = contract.isOpened() ? c.backing(contract) : null;
    return backing != null
            && !backing.isHandedOff()
            && contract.routing.attempts() == 0
            && isAResize(contract, stakes)
        ? backing.hubs()
        : List.of();
  }

  /**
   * Whether a path that was taken before is one that a search could give. A lease that this party
   * itself refuses ends its move, and no other path is tried.
   */
  static boolean isOpen(
      ContractContext c, ContractState contract, List<Integer> hubs, Amounts stakes) {
    for (int at = 0; at < hubs.size(); at++) {
      int hub = hubs.get(at);
      int next = at + 1 < hubs.size() ? hubs.get(at + 1) : contract.peer();
      if (!Paths.lends(c.directory.offer(hub), stakes, c.policy().trading().maxRatePpm())
          || contract.routing.declinedBy().contains(hub)
          || !c.directory.neighbours(hub).containsKey(next)) {
        return false;
      }
    }
    return hasRoomFor(c, hubs, stakes);
  }

  /** A move that only pays keeps its stakes, and has no more reason to leave its hubs. */
  private static boolean isAResize(ContractState contract, Amounts stakes) {
    return !stakes.equals(contract.funding.stakes())
        || (ContractMoves.current(contract) instanceof Ask move && !move.step().isPathOnly());
  }

  /** That is so when one of its hubs has raised its rate and another has lowered its own. */
  private static boolean isCheaperAfresh(
      ContractContext c, ContractState contract, LeaseFacts backing) {
    Ask move = ContractMoves.current(contract);
    return (move == null || ContractMoves.isUnprompted(move.step()))
        && backing.decline() == null
        && backing.renewalPpm(c::publishedRate) > c.publishedRate(backing.hubs());
  }

  private static Stream<List<Integer>> without(
      ContractContext c, ContractState contract, Amounts stakes, long limit, IntPredicate shunned) {
    return c.pathFailures.untried(
        c.height(),
        c.margins.window(),
        contract.address,
        contract.peer(),
        doubts -> {
          // The reserve is known only with the whole path.
          Set<Integer> tooTight = new HashSet<>();
          List<Integer> hubs;
          do {
            hubs =
                Paths.cheapest(
                    c.directory,
                    c.account,
                    contract.peer(),
                    stakes,
                    c.policy().trading().maxRatePpm(),
                    limit,
                    hub -> shunned.test(hub) || contract.routing.declinedBy().contains(hub),
                    hub -> !tooTight.contains(hub) && hasRoomWith(c, hub, stakes),
                    doubts);
          } while (!hubs.isEmpty()
              && !hasRoomFor(c, hubs, stakes)
              && tooTight.add(hubs.getFirst()));
          return hubs;
        });
  }

  /** The first end also locks the hubs' interest for a term. */
  private static boolean hasRoomFor(ContractContext c, List<Integer> hubs, Amounts stakes) {
    long reserve =
        Interest.cents(stakes.total(), c.publishedRate(hubs), c.params.lease(), c.params.blockMs());
    return hasRoomWith(c, hubs.getFirst(), stakes.plus(new Amounts(reserve, 0)));
  }

  private static boolean hasRoomWith(ContractContext c, int hub, Amounts stakes) {
    Integer id = c.directory.neighbours(c.account).get(hub);
    ChannelFacts channel = id == null ? null : c.port.channel(id);
    return channel != null && channel.isUsable() && channel.freeNow().covers(stakes);
  }
}
