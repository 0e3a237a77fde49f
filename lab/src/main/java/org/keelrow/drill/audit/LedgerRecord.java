package org.keelrow.drill.audit;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.drill.market.Roster;
import org.keelrow.drill.run.Observer;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Payment;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.rules.Curves;

/** The ledger as its blocks show it. Any thread may ask; the lock holds it at one height. */
public final class LedgerRecord implements Observer {
  private record Day(int publisher, String index, int date) {}

  private final Map<Integer, Status.Balance> balances = new ConcurrentHashMap<>();
  private final Map<Integer, Status.Channel> channels = new ConcurrentHashMap<>();
  private final Map<Hash, Status.Lease> leases = new ConcurrentHashMap<>();
  private final Map<Hash, Status.Contract> contracts = new ConcurrentHashMap<>();
  private final Map<Day, List<Status.Fixing>> fixings = new ConcurrentHashMap<>();
  private final Map<Hash, List<ContractVersion>> floors = new ConcurrentHashMap<>();
  private final Map<Long, Long> times = new ConcurrentHashMap<>();
  private final Map<Hash, Long> claimedAt = new ConcurrentHashMap<>();
  private final Map<Hash, Long> decidedAt = new ConcurrentHashMap<>();
  private final Map<Hash, Long> stops = new ConcurrentHashMap<>();
  final PotPayouts payouts = new PotPayouts();
  private final DisputeLog disputes;
  private volatile long height = -1;
  private long lastBlockAt;
  private long blocks;
  private long transactions;
  private int fullest;
  private long longestGap;
  private long bonded;

  LedgerRecord(Roster roster) {
    disputes = new DisputeLog(roster);
  }

  /** When the drill saw this block, if it did. */
  @Nullable Long timeOf(long block) {
    return times.get(block);
  }

  /** The block in which the drill first saw this lease, if it did. */
  @Nullable Long claimedAt(Hash lease) {
    return claimedAt.get(lease);
  }

  /** The same for its verdict. */
  @Nullable Long decidedAt(Hash lease) {
    return decidedAt.get(lease);
  }

  @Override
  public synchronized void onBlock(Block block, long nanos) {
    if (height >= 0 && block.height() > height) {
      blocks += block.height() - height;
      longestGap = Math.max(longestGap, nanos - lastBlockAt);
    }
    lastBlockAt = nanos;
    times.putIfAbsent(block.height(), nanos);
    transactions += block.snapshot() ? 0 : block.transactions();
    fullest = Math.max(fullest, block.snapshot() ? 0 : block.transactions());
    for (Status status : block.statuses()) {
      disputes.onStatus(status, block.height());
      switch (status) {
        case Status.Balance balance -> {
          Status.Balance before = balances.put(balance.account(), balance);
          bonded += balance.bonded() - (before == null ? 0 : before.bonded());
        }
        case Status.Channel channel -> channels.put(channel.id(), channel);
        case Status.Lease lease -> {
          Status.Lease before = leases.put(lease.address(), lease);
          if (lease.stoppedAt() > 0
              && (block.snapshot() || mayStop(before, lease, block.height()))) {
            stops.putIfAbsent(lease.address(), lease.stoppedAt());
          }
          claimedAt.putIfAbsent(lease.address(), block.height());
          if (lease.verdict() != null) {
            decidedAt.putIfAbsent(lease.address(), block.height());
          }
          payouts.onStatus(lease, block.height());
        }
        case Status.Contract contract -> {
          if (!contract.equals(contracts.put(contract.address(), contract))
              && contract.thawed()
              && contract.noticed() == null) {
            floors
                .computeIfAbsent(contract.address(), _ -> new CopyOnWriteArrayList<>())
                .add(contract.shown());
          }
        }
        case Status.Rules _, Status.Time _, Payment _ -> {}
        case Status.Fixing fixing ->
            fixings
                .computeIfAbsent(
                    new Day(fixing.publisher(), fixing.index(), fixing.date()),
                    _ -> new CopyOnWriteArrayList<>())
                .add(fixing);
        case Status.Listing _ -> {}
      }
    }
    height = block.height();
  }

  public long height() {
    return height;
  }

  public Status.Channel channel(int id) {
    return requireNonNull(channels.get(id));
  }

  public Collection<Status.Channel> channels() {
    return channels.values();
  }

  public Status.@Nullable Lease lease(Hash address) {
    return leases.get(address);
  }

  public Status.@Nullable Contract contract(Hash address) {
    return contracts.get(address);
  }

  /** The version that each of a contract's thaws began with, in order. */
  List<ContractVersion> floors(Hash contract) {
    return floors.getOrDefault(contract, List.of());
  }

  Stream<Hash> frozen() {
    return contracts.values().stream()
        .filter(Status.Contract::isFrozen)
        .map(Status.Contract::address);
  }

  Status.Balance balance(int account) {
    return requireNonNull(balances.get(account));
  }

  /** The height up to which a lease earns. A stop that no block explains does not count. */
  long earnsUntil(Hash lease, long handedOff) {
    return Math.min(handedOff, stops.getOrDefault(lease, handedOff));
  }

  /** Only the end of an end's window with no pot, or a pot that was late, stops the interest. */
  private static boolean mayStop(Status.@Nullable Lease before, Status.Lease now, long height) {
    if (before == null
        || !(before.window() instanceof Status.Window window)
        || window.end() != height) {
      return false;
    }
    List<Integer> ends = List.of(now.accounts().getFirst(), now.accounts().getLast());
    return before.pot() instanceof Status.Pot pot
        ? now.potReturned() && now.stoppedAt() == pot.height()
        : ends.contains(window.sender()) && now.stoppedAt() == height;
  }

  public Collection<Status.Lease> leases() {
    return leases.values();
  }

  /**
   * What an account has had: its money outside channels, with its fees, bonds and redemptions added
   * back, less what was issued to it.
   */
  long gross(int account) {
    Status.Balance balance = balance(account);
    return balance.free()
        + balance.bonded()
        + balance.feesPaid()
        + balance.bondsLost()
        - balance.banked().net();
  }

  /** Everything but the pots. */
  synchronized long inAccountsAndChannels() {
    return balances.keySet().stream().mapToLong(this::gross).sum()
        + channels().stream().mapToLong(Status.Channel::holds).sum();
  }

  /** Of each date that has one, the last value in a block before the height. */
  List<Long> values(int publisher, String index, List<Integer> dates, long height) {
    return dates.stream()
        .flatMap(
            date ->
                fixings.getOrDefault(new Day(publisher, index, date), List.of()).stream()
                    .filter(fixing -> fixing.height() < height)
                    .max(Comparator.comparingLong(Status.Fixing::revision))
                    .stream())
        .map(Status.Fixing::value)
        .toList();
  }

  /** The blocks in which a publisher has sealed a curve, in order. */
  List<Long> seals(int publisher) {
    return fixings
        .getOrDefault(new Day(publisher, Curves.SEAL, Curves.SEAL_DATE), List.of())
        .stream()
        .map(Status.Fixing::height)
        .distinct()
        .sorted()
        .toList();
  }

  /** The cents in all accounts' bonds. */
  synchronized long bonded() {
    return bonded;
  }

  /** All but those that judge a pot. */
  Stream<Status.Window> bondedWindows() {
    return Stream.of(
            channels.values().stream().map(Status.Channel::window),
            leases.values().stream()
                .filter(lease -> !lease.isBeingJudged())
                .map(Status.Lease::window),
            contracts.values().stream().map(Status.Contract::window))
        .flatMap(windows -> windows)
        .filter(Objects::nonNull);
  }

  synchronized int unjudgedPots() {
    return disputes.unjudged();
  }

  synchronized int openWindows() {
    return disputes.open();
  }

  /** Adds the report's ledger, disputes and pots sections. */
  synchronized void report(ObjectNode report, Set<Object> staleWon) {
    report
        .putObject("ledger")
        .put("blocks", blocks)
        .put("transactions", transactions)
        .put("fullest_block", fullest)
        .put("longest_gap_ms", longestGap / 1_000_000);
    disputes.report(report.putObject("disputes"), staleWon);
    disputes.reportPots(report.withObjectProperty("pots"));
  }
}
