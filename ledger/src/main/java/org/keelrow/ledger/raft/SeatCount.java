package org.keelrow.ledger.raft;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.OptionalInt;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.jspecify.annotations.Nullable;
import org.keelrow.ledger.client.Seats;
import org.keelrow.net.Problem;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds a founder's config to the number of seats with which its ledger began, until the ledger
 * itself has changed them. Ratis goes by the group in its log, so with any other number in the
 * config, the two would count different majorities.
 */
final class SeatCount {
  private static final Logger LOG = LoggerFactory.getLogger(SeatCount.class);

  static final String ADVICE =
      "Only 'keelrow replica admit' and 'keelrow replica remove' change the number of replicas";

  /** The number is in the name of an empty file, where no damaged byte can change it. */
  private static final Pattern MARK = Pattern.compile("seats-(\\d{1,4})");

  private final Path folder;
  private final Membership membership;

  /** By peer. */
  private final Map<Integer, Integer> heard = new ConcurrentHashMap<>();

  /** Throws if this disk is of a ledger with another number. */
  SeatCount(Path folder, UUID network, Membership membership) throws IOException {
    this.folder = folder;
    this.membership = membership;
    for (Path file : StoredLog.list(folder)) {
      Matcher mark = MARK.matcher(file.toFile().getName());
      if (mark.matches()) {
        require(Integer.parseInt(mark.group(1)));
        return;
      }
    }
    int listed = listedByRatis(folder.resolve(network + "/current/raft-meta.conf"));
    if (listed > 0) {
      require(listed);
    }
  }

  /** Releases up to 0.6.0 left only this. It is 0 if the file is missing or damaged. */
  private static int listedByRatis(Path file) {
    try {
      var peers =
          LogEntryProto.parseFrom(Files.readAllBytes(file)).getConfigurationEntry().getPeersList();
      return (int) peers.stream().filter(peer -> peer.getAddress().isEmpty()).count();
    } catch (IOException missingOrDamaged) {
      return 0;
    }
  }

  void require(int actual) throws IOException {
    int configured = membership.founders().orElse(actual);
    if (actual != configured) {
      throw new IOException(
          "its ledger has %d replicas, but the config lists %d. %s"
              .formatted(actual, configured, ADVICE));
    }
  }

  /** The replica has caught up, so its number is that of the ledger. */
  void confirmed() {
    try {
      OptionalInt founders = membership.founders();
      if (founders.isPresent()) {
        var _ = folder.resolve("seats-" + founders.getAsInt()).toFile().createNewFile();
      }
    } catch (IOException e) {
      LOG.warn("Cannot note the number of seats in {}", folder, e);
    }
  }

  /** Notes another replica's number, and says whether it is the same. */
  boolean agrees(int peer, Seats theirs) {
    int count = theirs.seats().size();
    heard.put(peer, count);
    return count == membership.founders().orElse(count);
  }

  @Nullable Problem problem() {
    int configured = membership.founders().orElse(0);
    return heard.entrySet().stream()
        .filter(peer -> configured > 0 && peer.getValue() != configured)
        .map(
            peer ->
                Problem.fault(
                    "seats_differ",
                    "lists %d replicas, but replica %d lists %d. %s"
                        .formatted(configured, peer.getKey(), peer.getValue(), ADVICE)))
        .findFirst()
        .orElse(null);
  }
}
