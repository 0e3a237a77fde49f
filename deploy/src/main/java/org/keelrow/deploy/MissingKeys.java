package org.keelrow.deploy;

import java.nio.file.Files;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.keelrow.ledger.client.GenesisFile;
import org.keelrow.ledger.client.KnownSeats;
import org.keelrow.net.PlainFiles;
import org.keelrow.net.ProcessConfig;
import org.keelrow.protocol.codec.Blob;

/**
 * Finds the parties of a node that its keys file has no key for. Any 64 hex digits are a key, so
 * only a party's public key can tell. The genesis or a registration has that, or else the ledger.
 */
final class MissingKeys {
  private MissingKeys() {}

  /** Throws if it cannot know. */
  static List<String> of(Home node, Set<Blob> keys) {
    if (Files.notExists(node.partiesFile())) {
      throw new DeployException(
          "There is no parties.txt to check the keys of %s against. The node writes it when it serves."
              .formatted(node.name()));
    }
    ProcessConfig config = node.config();
    List<String> parties = node.parties();
    Map<String, Blob> known = new HashMap<>();
    if (Files.exists(node.registrationFile())) {
      Registration own = Registration.parse(PlainFiles.read(node.registrationFile()));
      known.put(own.profile().name(), own.key());
    }
    GenesisFile.read(config.genesis())
        .accounts()
        .forEach(founder -> known.put(founder.profile().name(), founder.key()));
    if (!known.keySet().containsAll(parties)) {
      var network = new Invitation(config.genesis(), KnownSeats.of(config).seats().replicas());
      Listings.all(network, config.proxy())
          .orElseThrow(
              () ->
                  new DeployException(
                      "The ledger did not say which keys the parties of %s have. Check that it runs, and repeat this."
                          .formatted(node.name())))
          .forEach(listing -> known.put(listing.profile().name(), listing.key()));
    }
    return parties.stream()
        .filter(name -> known.containsKey(name) && !keys.contains(known.get(name)))
        .toList();
  }
}
