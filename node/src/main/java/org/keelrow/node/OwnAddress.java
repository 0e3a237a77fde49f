package org.keelrow.node;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.net.InetAddress;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import org.keelrow.net.Address;
import org.keelrow.net.Connection;
import org.keelrow.net.Endpoint;
import org.keelrow.net.FrameHandler;
import org.keelrow.net.Problem;
import org.keelrow.net.Transport;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Reply;

/**
 * Publishes the node's address for each party that the ledger lists at another. It does so once for
 * each party and start, so an address that a client publishes later is left alone.
 */
final class OwnAddress {
  private static final int DIAL_SECONDS = 3;
  private static final int TURNS_BETWEEN_TRIES = 10;

  private final Host host;
  private final Submitter parties;
  private final Transport transport;
  private final Address own;
  private final boolean ownIsExplicit;
  private final Set<Integer> misplaced = ConcurrentHashMap.newKeySet();
  private volatile @Nullable String obstacle;

  // Used by one thread at a time.
  private final Set<Integer> seen = new HashSet<>();
  private int turnsToNextTry;

  OwnAddress(Host host, Submitter parties, Transport transport) {
    Address explicit = host.config().nodeSettings().address();
    this.host = host;
    this.parties = parties;
    this.transport = transport;
    this.own = Objects.requireNonNullElse(explicit, host.config().listen());
    this.ownIsExplicit = explicit != null;
  }

  /** Once the parties are loaded, compares their listings and begins to report. */
  void start() {
    compare();
    host.problems().watch(this::problem);
  }

  /** About once a second. It may block for a few. */
  void turn() throws InterruptedException {
    compare();
    if (misplaced.isEmpty()) {
      obstacle = null;
    } else if (--turnsToNextTry < 0) {
      turnsToNextTry = TURNS_BETWEEN_TRIES;
      Map<String, Boolean> tried = new HashMap<>();
      for (int account : Set.copyOf(misplaced)) {
        String listed = profile(account).address();
        if (!tried.containsKey(listed)) {
          tried.put(listed, !ownIsExplicit && leadsHere(listed));
        }
        if (tried.getOrDefault(listed, false)) {
          misplaced.remove(account);
        } else {
          publish(account);
        }
      }
    }
  }

  private void compare() {
    for (int account : host.accounts()) {
      if (seen.add(account) && !profile(account).address().isEmpty()) {
        if (!isListedHere(account)) {
          misplaced.add(account);
        }
      }
    }
    misplaced.removeIf(this::isListedHere);
  }

  private boolean isListedHere(int account) {
    return profile(account).address().equals(own.toString());
  }

  private void publish(int account) {
    InetAddress ip = own.resolve().getAddress();
    if (own.port() == 0 || (ip != null && ip.isAnyLocalAddress())) {
      obstacle = "others cannot dial " + own + ", so set node.address";
      return;
    }
    Status.Listing listed = Objects.requireNonNull(host.directory().listing(account));
    Profile old = listed.profile();
    parties.submit(
        account,
        "address-" + UUID.randomUUID(),
        new Command.Publish(
            new Profile(old.name(), own.toString(), old.node(), old.offer()), listed.revision()),
        reply -> {
          if (reply instanceof Reply.Failed failed && !failed.code().isTransient()) {
            obstacle = old.name() + " cannot publish the new one (" + failed.code() + ")";
          }
        });
  }

  /** A host name or a forwarded port may be another way to write the same address. */
  private boolean leadsHere(String listed) throws InterruptedException {
    CountDownLatch opened = new CountDownLatch(1);
    FrameHandler probe =
        new FrameHandler() {
          @Override
          public void onOpen(Connection connection) {
            opened.countDown();
          }

          @Override
          public void onFrame(Connection connection, byte[] frame) {}
        };
    try (var _ =
        transport.connect(
            new Endpoint(Address.parse(listed), transport.identity().fingerprint()), probe)) {
      return opened.await(DIAL_SECONDS, SECONDS);
    } catch (IllegalArgumentException notAnAddress) {
      return false;
    }
  }

  private @Nullable Problem problem() {
    if (misplaced.isEmpty()) {
      return null;
    }
    String why = obstacle;
    return why == null
        ? Problem.waitingFor("address", "the ledger to list its address, " + own)
        : Problem.fault("address", "is listed at an address where it does not answer; " + why);
  }

  private Profile profile(int account) {
    return Objects.requireNonNull(host.directory().listing(account)).profile();
  }
}
