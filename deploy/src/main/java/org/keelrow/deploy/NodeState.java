package org.keelrow.deploy;

import static java.util.stream.Collectors.toSet;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.keelrow.deploy.MachineReport.Entry;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.ProcessConfig.Served;
import org.keelrow.net.Standing;
import org.keelrow.net.Standing.Duty;

/**
 * What an operator's machines report of one node.
 *
 * @param atKeepers its entry in the config of each keeper that has one
 */
record NodeState(List<Copy> copies, List<Served> atKeepers) {
  record Copy(Machine machine, Entry process) {
    /** As its files are now. */
    Served log() {
      return process.logs().getFirst();
    }

    /** A node of 0.9.0 or earlier states none, and is believed to serve only if it has no fault. */
    Standing standing() {
      Condition condition = process.condition();
      if (condition.standing() instanceof Standing stated) {
        return stated;
      }
      Duty duty =
          condition.standsBy() ? Duty.STANDBY : condition.isReady() ? Duty.SERVING : Duty.NONE;
      boolean hasItsList = duty == Duty.SERVING && !condition.has("keeper_change");
      return new Standing(
          duty,
          0,
          log().fingerprint(),
          hasItsList ? List.copyOf(identities(log().keepers())) : List.of());
    }

    boolean serves() {
      return standing().duty() == Duty.SERVING;
    }

    String that(String words) {
      return "On %s, %s %s.".formatted(machine.name(), process.name(), words);
    }
  }

  Fingerprint logId() {
    return copies.getFirst().log().logId();
  }

  /** The copy that serves, if one does. A replaced one may not know that yet. */
  Copy leading() {
    return Collections.max(
        copies, Comparator.comparing(Copy::serves).thenComparing(one -> one.standing().epoch()));
  }

  /**
   * The node as keepers may be told of it. Where files differ on its identity, only a copy that
   * serves under one shows that it is the latest, since a quorum of keepers takes no other.
   */
  Optional<Served> name() {
    Copy leading = leading();
    Fingerprint identity = leading.log().fingerprint();
    boolean isKnown =
        leading.serves()
            ? leading.standing().identity().equals(identity)
            : Stream.concat(copies.stream().map(Copy::log), atKeepers.stream())
                .allMatch(known -> known.fingerprint().equals(identity));
    return isKnown ? Optional.of(leading.log()) : Optional.empty();
  }

  /** Why it cannot be said to have these keepers, as a sentence. */
  Optional<String> whyNotAt(List<Endpoint> keepers) {
    Copy leading = leading();
    Standing standing = leading.standing();
    Condition condition = leading.process.condition();
    if (standing.duty() == Duty.STANDBY) {
      return Optional.of(
          leading.that(
              "is the standby. If the other copy still serves, run 'keelrow switchover' there"));
    } else if (standing.duty() == Duty.NONE || condition.has("not_admitted")) {
      return Optional.of(
          leading.that(condition.problems().isEmpty() ? "does not serve yet" : condition.why()));
    } else if (name().isEmpty()) {
      return Optional.of(leading.that("must be restarted, to take up its new identity"));
    } else if (!Set.copyOf(standing.keepers()).equals(identities(keepers))) {
      return Optional.of(leading.that("waits for its new keepers to copy its log"));
    }
    return copies.stream()
        .filter(copy -> !copy.log().fingerprint().equals(standing.identity()))
        .findFirst()
        .map(
            copy ->
                copy.that(
                    "has another identity than the copy that serves. Copy identity.pem, party.keys"
                        + " and log.id from the later one, and restart it"));
  }

  private static Set<Fingerprint> identities(List<Endpoint> keepers) {
    return keepers.stream().map(Endpoint::fingerprint).collect(toSet());
  }
}
