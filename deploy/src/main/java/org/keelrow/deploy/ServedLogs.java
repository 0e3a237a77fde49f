package org.keelrow.deploy;

import static java.util.Objects.requireNonNullElse;

import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.keelrow.keeper.admission.Guest;
import org.keelrow.keeper.admission.NameProof;
import org.keelrow.keeper.admission.OfferSettings;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.ProcessConfig.Served;

/**
 * Whose logs one keeper has, by its files, and what it takes to change that.
 *
 * @param byLog each as its config has it, or else as it was admitted
 * @param forgotten the logs that it no longer admits, whose records it still has
 */
record ServedLogs(
    List<Served> configured,
    Map<Fingerprint, Served> byLog,
    List<Fingerprint> forgotten,
    FormerNames former) {
  private static final String ADVICE =
      " Use the whole line that 'keelrow keeper use' now prints on the node's machine.";

  static ServedLogs at(Home keeper) {
    List<Served> configured = keeper.config().serves();
    Map<Fingerprint, Served> byLog = new LinkedHashMap<>();
    Stream.concat(configured.stream(), Guest.allIn(keeper.folder()).stream().map(Guest::node))
        .forEach(node -> byLog.putIfAbsent(node.logId(), node));
    return new ServedLogs(
        configured,
        byLog,
        requireNonNullElse(OfferSettings.in(keeper.folder()), OfferSettings.NO_PLACES).refuses(),
        FormerNames.at(keeper));
  }

  Optional<Served> withLogOf(Served node) {
    return Optional.ofNullable(byLog.get(node.logId()));
  }

  Optional<Served> withIdentity(Fingerprint identity) {
    return Stream.concat(configured.stream(), byLog.values().stream())
        .filter(one -> one.fingerprint().equals(identity))
        .findFirst();
  }

  /** Refuses a name that would take a log back to a key or identity which may have leaked. */
  void requireKeys(Served node) {
    if (Stream.concat(withLogOf(node).stream(), former.of(node.logId()).stream())
        .anyMatch(known -> !node.logKeys().containsAll(known.logKeys()))) {
      throw new DeployException(
          "That log has moved to a key which this line lacks, so nothing was changed. Use the node's"
              + " latest line, made with the party.keys that it backed up after its upgrade.");
    }
    if (former.hasShutOut(node)) {
      throw refusal(
          "that log has had a later identity here, and this one stays shut out. Use the node's latest"
              + " identity.pem, or make another with 'keelrow keys new-identity'.");
    }
  }

  /** Refuses a line that changes anything for a node, unless that node has lately signed it. */
  void requireConsent(Served node, NameProof proof, Instant now) {
    requireKeys(node);
    if (isServedAs(node) || isNewAndItsOwnLog(node)) {
      return;
    }
    if (!proof.isBy(node)) {
      throw refusal("the node has not signed this line as it stands." + ADVICE);
    }
    if (!proof.isFreshAt(now)) {
      throw refusal("this line was not signed within a day of this machine's time." + ADVICE);
    }
    if (former.hasChangeAfter(node, proof.signedAt())) {
      throw refusal("that log has had a later identity here." + ADVICE);
    }
    // An identity may have leaked, so it cannot give up a log that has a key of its own.
    if (withIdentity(node.fingerprint())
        .filter(known -> !known.logId().equals(node.logId()))
        .filter(known -> isServed(known) && !isItsOwnLog(known))
        .isPresent()) {
      throw refusal(
          "node %s is served here with another log, which this line would shut it out of."
              .formatted(node.fingerprint().brief()));
    }
  }

  /** A line lists this keeper, which its own config need not. */
  private boolean isServedAs(Served node) {
    return byLog.get(node.logId()) instanceof Served known
        && isServed(known)
        && known.fingerprint().equals(node.fingerprint())
        && known.logKeys().equals(node.logKeys())
        && node.keepers().containsAll(known.keepers())
        && node.keepers().size() <= known.keepers().size() + 1;
  }

  /** Such a name lets in only the holder of the log's key. */
  private boolean isNewAndItsOwnLog(Served node) {
    return isItsOwnLog(node)
        && withLogOf(node).isEmpty()
        && withIdentity(node.fingerprint()).isEmpty()
        && !forgotten.contains(node.logId());
  }

  private static boolean isItsOwnLog(Served node) {
    return node.logKeys().equals(List.of(node.fingerprint()));
  }

  private static DeployException refusal(String reason) {
    return new DeployException("Nothing was changed, since " + reason);
  }

  boolean isServed(Served known) {
    return configured.contains(known) || !forgotten.contains(known.logId());
  }
}
