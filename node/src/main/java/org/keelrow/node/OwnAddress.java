package org.keelrow.node;

import static java.util.stream.Collectors.groupingBy;

import java.net.InetAddress;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.keelrow.net.Address;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.Problem;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Reply;

/**
 * Watches that the ledger lists each party at an address that leads to this process. It replaces
 * one that it finds wrong at the party's start. One that goes wrong later is only reported, since a
 * client may have published it, or a name may be out of service for a while.
 */
final class OwnAddress {
  private static final int TURNS_BETWEEN_TRIES = 10;
  private static final int TURNS_WHILE_WELL = 60;
  private static final int MISSES_FOR_A_FAULT = 2;

  private final Host host;
  private final Submitter parties;
  private final Peers peers;
  private final Fingerprint self;
  private final Address own;
  private final boolean ownIsExplicit;

  /** Those whose listing has not been right since their start. */
  private final Set<Integer> misplaced = ConcurrentHashMap.newKeySet();

  private volatile @Nullable Address standby;
  private volatile @Nullable String obstacle;
  private volatile @Nullable String deadAddress;
  private volatile @Nullable String whyOwnFails;

  // Used by one thread at a time.
  private final Set<Integer> seen = new HashSet<>();
  private final Set<Integer> addressed = new HashSet<>();
  private final Map<String, Integer> misses = new HashMap<>();
  private int turnsToNextTry;
  private int turnsToOwnTry;
  private int ownMisses;

  /** What the ledger should list. */
  private String wanted = "";

  OwnAddress(Host host, Submitter parties, Peers peers) {
    Address explicit = host.config().nodeSettings().address();
    this.host = host;
    this.parties = parties;
    this.peers = peers;
    this.self = peers.self();
    this.own = Objects.requireNonNullElse(explicit, host.config().listen());
    this.ownIsExplicit = explicit != null;
  }

  void useStandby(@Nullable Address other) {
    standby = other;
  }

  /** Once the parties are loaded, compares their listings and begins to report. */
  void start() {
    peers.nameOwn(own);
    compare();
    host.problems().watch(this::problem);
  }

  /** About once a second. It may block for a few. */
  void turn() throws InterruptedException {
    compare();
    Map<String, List<Integer>> elsewhere =
        addressed.stream()
            .filter(this::isListedElsewhere)
            .collect(groupingBy(account -> profile(account).address()));
    misses.keySet().retainAll(elsewhere.keySet());
    if (elsewhere.isEmpty()) {
      turnsToNextTry = 0;
    } else if (--turnsToNextTry < 0) {
      turnsToNextTry = TURNS_BETWEEN_TRIES;
      for (var listed : elsewhere.entrySet()) {
        check(listed.getKey(), listed.getValue());
      }
    }
    if (misplaced.isEmpty()) {
      obstacle = null;
    }
    deadAddress =
        misses.entrySet().stream()
            .filter(address -> address.getValue() >= MISSES_FOR_A_FAULT)
            .map(Map.Entry::getKey)
            .findAny()
            .orElse(null);
    checkOwn();
  }

  /** The config can be wrong too, unless it gives the very IP address that the node has bound. */
  private void checkOwn() throws InterruptedException {
    boolean isBound = own.literal() != null && own.equals(host.config().listen());
    if (!isBound && own.canBeDialled() && --turnsToOwnTry < 0) {
      String why = peers.whyNotHere(own);
      ownMisses = why == null ? 0 : ownMisses + 1;
      whyOwnFails = ownMisses >= MISSES_FOR_A_FAULT ? why : null;
      turnsToOwnTry = why == null ? TURNS_WHILE_WELL : Math.min(ownMisses - 1, TURNS_BETWEEN_TRIES);
    }
  }

  private void check(String listed, List<Integer> accounts) throws InterruptedException {
    boolean works = leadsHere(listed);
    if (works || misplaced.containsAll(accounts)) {
      misses.remove(listed);
    } else {
      misses.merge(listed, 1, Integer::sum);
    }
    if (works && !ownIsExplicit && standby == null) {
      accounts.forEach(misplaced::remove);
    }
    accounts.stream().filter(misplaced::contains).forEach(this::publish);
  }

  private void compare() {
    Address other = standby;
    String before = wanted;
    wanted = other == null ? own.toString() : own.listedWith(other);
    if (!wanted.equals(before)) {
      seen.clear();
      addressed.clear();
      turnsToNextTry = 0;
    }
    for (int account : host.accounts()) {
      boolean isNew = seen.add(account);
      if (!profile(account).address().isEmpty()
          && addressed.add(account)
          && isNew
          && isListedElsewhere(account)) {
        misplaced.add(account);
      }
    }
    misplaced.removeIf(account -> !isListedElsewhere(account));
  }

  /** A listing under another identity is not this node's to mend. */
  private boolean isListedElsewhere(int account) {
    Profile listed = profile(account);
    return self.matches(listed.node().encode()) && !listed.address().equals(wanted);
  }

  private void publish(int account) {
    InetAddress ip = own.literal();
    if (own.canBeDialled() && ip != null && ip.isAnyLocalAddress()) {
      obstacle = "others cannot dial " + own + ", so set node.address";
      return;
    }
    Status.Listing listed = Objects.requireNonNull(host.directory().listing(account));
    Profile old = listed.profile();
    parties.submit(
        account,
        "address-" + UUID.randomUUID(),
        new Command.Publish(
            new Profile(old.name(), wanted, old.node(), old.offer()), listed.revision()),
        reply -> {
          if (reply instanceof Reply.Failed failed && !failed.code().isTransient()) {
            obstacle = old.name() + " cannot publish the new one (" + failed.code() + ")";
          }
        });
  }

  /** A host name or a forwarded port may be another way to write the same address. */
  private boolean leadsHere(String listed) throws InterruptedException {
    try {
      List<Address> copies = Address.parseCopies(listed);
      return copies.size() == (standby == null ? 1 : 2)
          && (peers.whyNotHere(copies.getFirst()) == null
              || (copies.size() > 1 && peers.whyNotHere(copies.getLast()) == null));
    } catch (IllegalArgumentException notAnAddress) {
      return false;
    }
  }

  private @Nullable Problem problem() {
    String dead = deadAddress;
    if (dead != null) {
      return Problem.fault(
          "address",
          "is listed at '%s', where it does not answer; restart it to publish %s"
              .formatted(dead, own));
    }
    if (misplaced.isEmpty()) {
      // Only a warning, since some routers forward a port for all but those behind them.
      String why = whyOwnFails;
      return why == null
          ? null
          : Problem.warning(
              "address",
              "cannot dial itself at %s (%s), so others may not reach it either"
                  .formatted(own, why));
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
