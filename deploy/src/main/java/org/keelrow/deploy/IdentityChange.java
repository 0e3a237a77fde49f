package org.keelrow.deploy;

import static java.util.Objects.requireNonNull;

import java.nio.file.Files;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.keelrow.keeper.client.Succession;
import org.keelrow.ledger.client.Held;
import org.keelrow.ledger.client.LedgerClient;
import org.keelrow.ledger.client.Subject;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.Identity;
import org.keelrow.net.ProcessConfig;
import org.keelrow.net.Transport;
import org.keelrow.node.CleanStop;
import org.keelrow.node.IdentityFiles;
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
 * @param earlier every identity that it has had before
 * @param repeated whether this change was begun by an earlier run
 */
public record IdentityChange(Fingerprint next, Set<Fingerprint> earlier, boolean repeated) {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  /**
   * Until the node has started under the new identity, a repeat goes on with the same one.
   *
   * @param begun is run once a failure no longer means that nothing has changed
   */
  public static IdentityChange make(Site site, Home node, Runnable begun)
      throws InterruptedException {
    ProcessConfig config = node.config();
    Map<Blob, Signer> keys = NodeFiles.signers(config.nodeSettings().keys());
    IdentityFiles files = new IdentityFiles(config.identity());
    files.recoverChange();
    try {
      endChangeIfBegun(config, files);
    } finally {
      // A change that is not known to have ended is still under way.
      if (Files.exists(files.next())) {
        begun.run();
      }
    }
    boolean repeated = Files.exists(files.next());
    boolean lost = !Files.exists(files.current()) && !Files.exists(files.previous());
    if (lost
        && !repeated
        && RunLock.process(site, node).isEmpty()
        && !RunLock.runsHidden(site, config.data())) {
      new CleanStop(config).requireOrWaived();
    }
    Identity identity = repeated ? Identity.read(files.next()) : Identity.generate();
    Network network = site.genesis().network();
    try (var transport = new Transport(identity, config.proxy(), 1);
        var ledger = new LedgerClient(transport, config.ledger(), network)) {
      publish(
          ledger,
          network,
          keys,
          identity.fingerprint(),
          listed -> {
            prepare(node, identity, listed);
            begun.run();
          });
    }
    files.useNext();
    return new IdentityChange(identity.fingerprint(), files.earlier(), repeated);
  }

  /**
   * Saves all that the node and a repeat will need. It may be run any number of times.
   *
   * @param listed the other identities under which the ledger lists the node's parties
   */
  private static void prepare(Home node, Identity next, Set<Fingerprint> listed) {
    ProcessConfig config = node.config();
    IdentityFiles files = new IdentityFiles(config.identity());
    if (Files.exists(files.next()) && !files.earlier().containsAll(listed)) {
      throw superseded(node, files);
    }
    Identity current = Files.exists(files.current()) ? Identity.read(files.current()) : null;
    Identity old =
        current == null || current.fingerprint().equals(next.fingerprint()) ? null : current;
    if (old != null && (listed.isEmpty() || listed.contains(old.fingerprint()))) {
      old.write(files.previous());
    } else {
      if (!Files.exists(files.next())
          && !Files.exists(files.previous())
          && !NodeFiles.hasRecords(config.data())) {
        throw new DeployException(
            ("%s has no records on its disk, and only its last identity can read those at its keepers."
                    + " Restore %s from its latest backup.")
                .formatted(node.name(), config.identity()));
      }
      if (old != null) {
        files.retire(files.current());
      }
    }
    files.noteEarlier(listed);
    if (old != null) {
      files.noteEarlier(List.of(old.fingerprint()));
    }
    if (!Files.exists(files.next())) {
      files.noteListed(listed);
      next.write(files.next());
    }
  }

  /** To list that identity again would bring back its log, which lacks all that came after. */
  private static DeployException superseded(Home node, IdentityFiles files) {
    Stream.of(files.next(), files.previous()).filter(Files::exists).forEach(files::retire);
    return new DeployException(
        ("The ledger lists %s under a later identity, so the one that it was changing to is of an"
                + " earlier change. Restore %s from its latest backup, or move it away if there is"
                + " none, and run this again.")
            .formatted(node.name(), files.current()));
  }

  /** A backup from the middle of a change does not say that the change has ended since. */
  private static void endChangeIfBegun(ProcessConfig config, IdentityFiles files)
      throws InterruptedException {
    if (Files.exists(files.current()) && files.isChangingTo(Identity.read(files.current()))) {
      try (var transport = new Transport(Identity.read(files.current()), config.proxy(), 1)) {
        if (Succession.askWhetherBegun(transport, config.keepers()).orElse(false)) {
          files.endChange();
        }
      }
    }
  }

  /** A party that is listed anew is cut off until all are, so none begins unless all can. */
  private static void requireFee(LedgerClient ledger, Network network, Status.Listing party)
      throws InterruptedException {
    String name = party.profile().name();
    Optional<Held> account;
    try {
      account =
          ledger
              .lookUp(new Subject.Account(party.account()))
              .get(PATIENCE.toSeconds(), TimeUnit.SECONDS);
    } catch (ExecutionException | TimeoutException e) {
      throw new DeployException(
          "The ledger did not give the balance of " + name + ". Check that it runs.");
    }
    if (account.orElseThrow().status() instanceof Status.Balance balance
        && balance.free() < network.params().fee()) {
      throw new DeployException(
          name + " cannot pay the fee for its listing. Transfer money to it, and run this again.");
    }
  }

  private static void publish(
      LedgerClient ledger,
      Network network,
      Map<Blob, Signer> keys,
      Fingerprint next,
      Consumer<Set<Fingerprint>> beforeSending)
      throws InterruptedException {
    Hash node = In.decode(next.bytes(), Hash::read);
    Map<Blob, Status.Listing> behind = new HashMap<>();
    BlockingQueue<Block> blocks = new LinkedBlockingQueue<>();
    long giveUp = System.nanoTime() + PATIENCE.toNanos();
    boolean checked = false;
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
        if (!checked) {
          for (Status.Listing listing : behind.values()) {
            requireFee(ledger, network, listing);
          }
          checked = true;
        }
        beforeSending.accept(
            behind.values().stream()
                .map(listing -> Fingerprint.of(listing.profile().node().encode()))
                .collect(Collectors.toSet()));
        long expiry = block.height() + network.params().window();
        behind.forEach(
            (key, listing) -> {
              Profile old = listing.profile();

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
