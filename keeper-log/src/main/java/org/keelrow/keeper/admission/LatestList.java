package org.keelrow.keeper.admission;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.keelrow.keeper.quorum.Membership;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.seal.LogKey;
import org.keelrow.keeper.seal.Notary;
import org.keelrow.keeper.seal.Seal;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Transport;

/**
 * A log's keepers, as found from an old list. Each seal names the keepers of its time, and nobody
 * can forge one, so a single answer leads on.
 *
 * @param isConfirmed whether a quorum of them has answered, so that there is no later list
 * @param epoch that of the latest seal that was found, or 0
 */
public record LatestList(List<Endpoint> keepers, boolean isConfirmed, long epoch) {
  interface Asker {
    /** The last seal of each keeper that answers. */
    Map<Endpoint, Optional<Seal>> ask(List<Endpoint> keepers) throws InterruptedException;
  }

  public static LatestList find(Transport transport, LogKey key, List<Endpoint> old)
      throws InterruptedException {
    Notary first = key.at(Position.FIRST_SEALED_EPOCH).notary();
    return find(
        keepers ->
            Exchange.withAll(
                transport,
                keepers,
                keeper -> new SealCall(first.passFor(keeper.fingerprint())).encode(),
                SealCall::sealIn),
        key.proofs().withoutReplacedKey()::isSigned,
        old);
  }

  static LatestList find(Asker asker, Predicate<Seal> isSigned, List<Endpoint> old)
      throws InterruptedException {
    Set<Endpoint> asked = new HashSet<>(old);
    Set<Endpoint> answered = new HashSet<>();
    Membership members = new Membership(old);
    Position latest = Position.START;
    for (List<Endpoint> next = old; !next.isEmpty(); asked.addAll(next)) {
      Map<Endpoint, Optional<Seal>> seals = asker.ask(next);
      answered.addAll(seals.keySet());
      for (Seal seal : seals.values().stream().flatMap(Optional::stream).toList()) {
        if (seal.position().isAfter(latest) && !seal.members().isNone() && isSigned.test(seal)) {
          latest = seal.position();
          members = seal.members();
        }
      }
      next = members.all().stream().filter(keeper -> !asked.contains(keeper)).toList();
    }
    return new LatestList(
        (members.isJoint() ? members.next() : members.keepers())
            .stream().map(keeper -> whereItAnswered(keeper, answered)).toList(),
        members.isQuorum(new Membership(List.copyOf(answered))::includes),
        latest.epoch());
  }

  /** A keeper may have moved since the node last ran, and before the old list was written. */
  private static Endpoint whereItAnswered(Endpoint keeper, Set<Endpoint> answered) {
    return answered.contains(keeper)
        ? keeper
        : answered.stream()
            .filter(card -> card.fingerprint().equals(keeper.fingerprint()))
            .findAny()
            .orElse(keeper);
  }
}
