package org.keelrow.deploy;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.keelrow.ledger.client.LedgerClient;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.Identity;
import org.keelrow.net.PlainFiles;
import org.keelrow.net.ProcessConfig;
import org.keelrow.net.Transport;
import org.keelrow.node.NodeFiles;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Network;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.chain.Tx;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Signer;

/**
 * Gives a node a new identity, and lists its parties under it. The node cannot do that itself,
 * since it hosts only parties that the ledger lists under the identity that it has.
 *
 * @param earlier the identities under which they were listed when this run began
 */
public record IdentityChange(Fingerprint next, Set<Fingerprint> earlier) {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  /** If it fails partway, a repeat goes on with the same new identity. */
  public static IdentityChange make(Site site, Home node) throws InterruptedException {
    ProcessConfig config = node.config();
    if (!Files.isDirectory(config.data().resolve("records"))) {
      throw new DeployException(
          ("%s has no records on its disk, and only its old identity can read those at its keepers."
                  + " Restore %s from a backup.")
              .formatted(node.name(), config.identity()));
    }
    Map<Blob, Signer> keys = NodeFiles.signers(config.nodeSettings().keys());
    Path pending = config.identity().resolveSibling("next-identity.pem");
    if (!Files.exists(pending)) {
      Identity.generate().write(pending);
    }
    Identity identity = Identity.read(pending);
    Network network = site.genesis().network();
    IdentityChange change = new IdentityChange(identity.fingerprint(), new LinkedHashSet<>());
    try (var transport = new Transport(identity, config.proxy(), 1);
        var ledger = new LedgerClient(transport, config.ledger(), network)) {
      change.publish(ledger, network, keys);
    }
    try {
      Files.move(pending, config.identity(), ATOMIC_MOVE);
      PlainFiles.syncFolder(pending.resolveSibling("."));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write " + config.identity(), e);
    }
    return change;
  }

  private void publish(LedgerClient ledger, Network network, Map<Blob, Signer> keys)
      throws InterruptedException {
    Hash node = In.decode(next.bytes(), Hash::read);
    Map<Blob, Status.Listing> behind = new HashMap<>();
    BlockingQueue<Block> blocks = new LinkedBlockingQueue<>();
    long giveUp = System.nanoTime() + PATIENCE.toNanos();
    try (var _ = ledger.follow(List.of(), blocks::add)) {
      do {
        long left = giveUp - System.nanoTime();
        Block block = left <= 0 ? null : blocks.poll(left, TimeUnit.NANOSECONDS);
        if (block == null) {
          throw new DeployException(
              "The ledger has not listed every party under the new identity. Check that it runs"
                  + " and that each party can pay a fee, and run this again.");
        }
        for (Status status : block.statuses()) {
          if (status instanceof Status.Listing listing && keys.containsKey(listing.key())) {
            behind.put(listing.key(), listing);
          }
        }
        behind.values().removeIf(listing -> listing.profile().node().equals(node));
        long expiry = block.height() + network.params().window();
        behind.forEach(
            (key, listing) -> {
              Profile old = listing.profile();
              earlier.add(Fingerprint.of(old.node().encode()));
              Profile profile = new Profile(old.name(), old.address(), node, old.offer());
              List<Item> items = List.of(new Item.Publish(listing.revision() + 1, profile));
              Signer signer = requireNonNull(keys.get(key));
              var _ =
                  ledger.submit(Tx.sign(network.id(), listing.account(), signer, expiry, items));
            });
      } while (!behind.isEmpty());
    }
  }
}
