package org.keelrow.deploy;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.keelrow.ledger.client.Held;
import org.keelrow.ledger.client.KnownSeats;
import org.keelrow.ledger.client.LedgerClient;
import org.keelrow.ledger.client.Subject;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.Identity;
import org.keelrow.net.PrivateFiles;
import org.keelrow.net.ProcessConfig;
import org.keelrow.net.Transport;
import org.keelrow.node.PartyKeys;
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
 * since it hosts only parties that the ledger lists under the identity that it has. Its records are
 * under the log's own key, so neither they nor the old identity are needed.
 */
public final class IdentityChange {
  /** For each step forward, however many there are. */
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  /** Well within what a replica takes from one connection. */
  private static final int PARTIES_AT_ONCE = 512;

  private IdentityChange() {}

  /**
   * Each run makes another identity, so no file of an earlier change can bring back a leaked one.
   *
   * @param begun is run once a failure no longer means that nothing has changed
   */
  public static void make(Site site, Home node, Runnable begun) throws InterruptedException {
    ProcessConfig config = node.config();
    PartyKeys keys = PartyKeys.read(config.nodeSettings().keys());
    Identity identity = Identity.generate();
    // This throws before the upgrade, while the old identity is the only key to the records.
    List<Identity> logKeys = keys.logKeysUnder(identity);
    Network network = site.genesis().network();
    try (var transport = new Transport(identity, config.proxy(), 1);
        var ledger =
            new LedgerClient(transport, KnownSeats.of(config).seats().replicas(), network)) {
      publish(
          ledger,
          network,
          keys.signers(),
          identity.fingerprint(),
          PATIENCE,
          () -> {
            begun.run();
            node.noteLogKeys(logKeys);
            PrivateFiles.write(config.identity(), identity.text() + Upgrade.NOT_A_LOG_KEY);
          });
    }
  }

  /** A party that is listed anew is cut off until all are, so none begins unless all can. */
  private static void requireFee(
      Future<Optional<Held>> lookUp, Network network, Status.Listing party)
      throws InterruptedException {
    String name = party.profile().name();
    Optional<Held> account;
    try {
      account = lookUp.get(PATIENCE.toSeconds(), TimeUnit.SECONDS);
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

  /**
   * Lists these keys' parties under an identity, and gives up only if none is listed for so long.
   */
  public static void publish(
      LedgerClient ledger,
      Network network,
      Map<Blob, Signer> keys,
      Fingerprint next,
      Duration patience,
      Runnable beforeSending)
      throws InterruptedException {
    Hash node = In.decode(next.bytes(), Hash::read);
    Map<Blob, Status.Listing> behind = new HashMap<>();
    BlockingQueue<Block> blocks = new LinkedBlockingQueue<>();
    long giveUp = System.nanoTime() + patience.toNanos();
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
        if (behind.values().removeIf(listing -> listing.profile().node().equals(node))) {
          giveUp = System.nanoTime() + patience.toNanos();
        }
        if (!checked) {
          for (List<Status.Listing> some :
              Lists.partition(List.copyOf(behind.values()), PARTIES_AT_ONCE)) {
            var lookUps =
                some.stream()
                    .map(party -> ledger.lookUp(new Subject.Account(party.account())))
                    .toList();
            for (int i = 0; i < some.size(); i++) {
              requireFee(lookUps.get(i), network, some.get(i));
            }
          }
          beforeSending.run();
          checked = true;
          giveUp = System.nanoTime() + patience.toNanos();
        }
        long expiry = block.height() + network.params().window();
        for (Status.Listing listing : Iterables.limit(behind.values(), PARTIES_AT_ONCE)) {
          Profile old = listing.profile();
          Profile profile = new Profile(old.name(), old.address(), node, old.offer());
          List<Item> items = List.of(new Item.Publish(listing.revision() + 1, profile));
          Signer signer = requireNonNull(keys.get(listing.key()));
          var _ = ledger.submit(Tx.sign(network.id(), listing.account(), signer, expiry, items));
        }
      } while (!behind.isEmpty());
    }
  }
}
