package org.keelrow.deploy;

import static java.util.Objects.requireNonNullElse;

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
    List<Served> configured, Map<Fingerprint, Served> byLog, List<Fingerprint> forgotten) {
  static ServedLogs at(Home keeper) {
    List<Served> configured = keeper.config().serves();
    Map<Fingerprint, Served> byLog = new LinkedHashMap<>();
    Stream.concat(configured.stream(), Guest.allIn(keeper.folder()).stream().map(Guest::node))
        .forEach(node -> byLog.putIfAbsent(node.logId(), node));
    return new ServedLogs(
        configured,
        byLog,
        requireNonNullElse(OfferSettings.in(keeper.folder()), OfferSettings.NO_PLACES).refuses());
  }

  Optional<Served> withLogOf(Served node) {
    return Optional.ofNullable(byLog.get(node.logId()));
  }

  Optional<Served> withIdentity(Fingerprint identity) {
    return Stream.concat(configured.stream(), byLog.values().stream())
        .filter(one -> one.fingerprint().equals(identity))
        .findFirst();
  }

  /** Refuses a name that would take a log back to a key which may have leaked. */
  void requireKeys(Served node) {
    if (withLogOf(node).filter(known -> !node.logKeys().containsAll(known.logKeys())).isPresent()) {
      throw new DeployException(
          "That log has moved to a key which this line lacks, so nothing was changed. Use the node's"
              + " latest line, made with the party.keys that it backed up after its upgrade.");
    }
  }

  /** Refuses a name that gives a node another log, or a log an identity or key without its word. */
  void requireConsent(Served node, NameProof proof) {
    requireKeys(node);
    if (withIdentity(node.fingerprint())
        .filter(known -> !known.logId().equals(node.logId()) && isServed(known))
        .isPresent()) {
      throw new DeployException(
          "Nothing was changed, since node %s is served here with another log, which this line would shut it out of."
              .formatted(node.fingerprint().brief()));
    }
    Served known = byLog.get(node.logId());
    boolean displaces =
        known == null
            ? forgotten.contains(node.logId()) && node.secondKey() != null
            : !known.fingerprint().equals(node.fingerprint())
                || !known.logKeys().equals(node.logKeys());
    if (displaces && !proof.isBy(node.logKeys(), node)) {
      throw new DeployException(
          "Nothing was changed, since this line gives a log that is kept here another identity or key,"
              + " and that log's keys have not signed it. Use the whole line that"
              + " 'keelrow keys new-identity' or 'keelrow keeper use' prints on the node's machine.");
    }
  }

  private boolean isServed(Served known) {
    return configured.contains(known) || !forgotten.contains(known.logId());
  }
}
