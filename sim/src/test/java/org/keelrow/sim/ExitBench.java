package org.keelrow.sim;

import static java.util.Objects.requireNonNull;

import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Directory;
import org.keelrow.protocol.chain.Genesis;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.chain.Submission;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.command.Summary;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.ledger.Ledger;
import org.keelrow.protocol.message.ChannelMessage;
import org.keelrow.protocol.message.Message;
import org.keelrow.protocol.party.Effects;
import org.keelrow.protocol.party.Party;
import org.keelrow.protocol.party.Setup;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Store;
import org.keelrow.protocol.store.Write;
import org.keelrow.rules.BalanceRules;
import org.keelrow.rules.BalanceTerms;
import org.keelrow.rules.StandardRules;

/**
 * The parties' and the ledger's own work in the busiest hub's exit, on one thread and with
 * stand-ins for signatures. The market has a drill's shape, and its ledger is as short of room.
 *
 * <p>Arguments: the number of leases, how many exits to time, and the book's age in blocks.
 */
final class ExitBench {
  private static final int FULL_SIZE = 390_000;
  private static final int MOST_BLOCKS = 100;
  private static final int DEAD_HUB = 0;
  private static final com.sun.management.ThreadMXBean THREAD =
      (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();

  private final int hubs;
  private final Ledger ledger;
  private final Directory directory = new Directory(Stamps.SCHEME);
  private final List<Party> parties = new ArrayList<>();
  private final List<Map<Blob, byte[]>> records = new ArrayList<>();
  private final SequencedSet<Integer> busy = new LinkedHashSet<>();
  private final List<Submission> submitted = new ArrayList<>();
  private final Map<String, Long> counts = new TreeMap<>();
  private boolean hubIsDead;
  private long recovering;
  private long reads;

  private ExitBench(Genesis genesis, int hubs, List<Disk> disks, long height) {
    this.hubs = hubs;
    ledger = new Ledger(genesis, Stamps.SCHEME, StandardRules.BOOK);
    while (ledger.height() < height) {
      ledger.nextBlock();
    }
    Block snapshot = ledger.snapshot(IntStream.range(0, disks.size()).boxed().toList());
    directory.apply(snapshot);
    Map<Integer, List<Status>> statuses = byAccount(snapshot);
    for (int account = 0; account < disks.size(); account++) {
      Party party =
          new Party(
              new Setup(
                  account,
                  Stamps.keyOf(account),
                  ledger.network(),
                  directory,
                  StandardRules.BOOK,
                  storeOver(disks.get(account)),
                  BareParties.TRUSTING,
                  () -> false));
      parties.add(party);
      party.onBlock(height, statuses.getOrDefault(account, List.of()));
      busy.add(account);
    }
    settle();
  }

  public static void main(String[] args) {
    int leases = Integer.parseInt(args[0]);
    int hubs = (int) (200 * Math.sqrt((double) leases / FULL_SIZE));
    List<List<Integer>> paths = paths(leases, hubs, leases / 13);
    Genesis genesis = genesis(paths, hubs, leases / 13);
    List<Disk> disks = genesis.accounts().stream().map(_ -> new Disk()).toList();
    new ExitBench(genesis, hubs, disks, 0).open(paths, disks);
    for (int run = 0; run < Integer.parseInt(args[1]); run++) {
      new ExitBench(genesis, hubs, disks, Long.parseLong(args[2])).exit(leases);
    }
  }

  private void open(List<List<Integer>> paths, List<Disk> disks) {
    var random = new SplittableRandom(2);
    for (int i = 0; i < paths.size(); i++) {
      List<Integer> path = paths.get(i);
      Amounts stakes = new Amounts(random.nextLong(1, 1 << 26), random.nextLong(1, 1 << 26));
      Blob terms = new BalanceTerms(stakes, 1_000_000).toBlob();
      Route route = Route.via(path.subList(1, path.size() - 1));
      parties
          .get(path.getFirst())
          .onCommand(
              i,
              "open-" + i,
              new Command.Open(path.getLast(), BalanceRules.NAME, terms, "", route));
      busy.add(path.getFirst());
      if (i % 200 == 0) {
        settle();
      }
    }
    settle();
    nextBlock();
    settle();
    for (int account = 0; account < disks.size(); account++) {
      Disk disk = disks.get(account);
      records
          .get(account)
          .forEach((key, value) -> disk.apply(List.of(new Write(key.bytes(), value))));
    }
  }

  private void exit(int leases) {
    System.gc();
    counts.clear();
    reads = 0;
    hubIsDead = true;
    long allocated = THREAD.getCurrentThreadAllocatedBytes();
    long began = THREAD.getCurrentThreadCpuTime();
    directory
        .neighbours(DEAD_HUB)
        .forEach(
            (peer, channel) -> {
              parties.get(peer).onCommand(0, "close", new Command.CloseChannel(channel, ""));
              busy.add(peer);
            });
    settle();
    long sending = THREAD.getCurrentThreadCpuTime() - began;
    List<Long> pots = new ArrayList<>();
    do {
      pots.add(nextBlock());
      settle();
    } while (pots.size() < MOST_BLOCKS && pots.stream().mapToLong(n -> n).sum() < leases);
    long all = THREAD.getCurrentThreadCpuTime() - began;
    long atLedger = requireNonNull(counts.remove("ledger"));
    counts.put("reads", reads);
    counts.put("allocated", THREAD.getCurrentThreadAllocatedBytes() - allocated);
    StringBuilder each = new StringBuilder();
    counts.forEach((what, sum) -> each.append(" %s %.2f,".formatted(what, (double) sum / leases)));
    System.out.printf(
        "µs a lease: sending %.1f, repaying %.1f, ledger %.1f;%s pots %s, cents unpaid %d%n",
        sending / 1e3 / leases,
        (all - sending - atLedger) / 1e3 / leases,
        atLedger / 1e3 / leases,
        each,
        pots,
        unpaid());
  }

  private long unpaid() {
    for (int hub = 1; hub < hubs; hub++) {
      parties.get(hub).onCommand(0, "", new Command.Summarise(false));
      busy.add(hub);
    }
    settle();
    return recovering;
  }

  /** Returns how many pots it funded. */
  private long nextBlock() {
    long began = THREAD.getCurrentThreadCpuTime();
    submitted.forEach(one -> ledger.submit(In.decode(one.encode(), Submission::read)));
    submitted.clear();
    Block block = ledger.nextBlock();
    count("ledger", THREAD.getCurrentThreadCpuTime() - began);
    directory.apply(block);
    Map<Integer, List<Status>> statuses = byAccount(block);
    for (int account = hubIsDead ? 1 : 0; account < parties.size(); account++) {
      parties.get(account).onBlock(block.height(), statuses.getOrDefault(account, List.of()));
      busy.add(account);
    }
    return block.statuses().stream()
        .filter(
            status ->
                status instanceof Status.Lease lease
                    && lease.pot() instanceof Status.Pot pot
                    && pot.height() == block.height())
        .count();
  }

  private void settle() {
    while (!busy.isEmpty()) {
      int account = busy.removeFirst();
      if (parties.get(account).hasWork() && !(hubIsDead && account == DEAD_HUB)) {
        flush(account);
        busy.add(account);
      }
    }
  }

  private void flush(int account) {
    Effects effects = parties.get(account).flush(true, 512, 128);
    count("flushes", 1);
    submitted.addAll(effects.submissions());
    for (Write write : effects.writes()) {
      records.get(account).put(new Blob(write.key()), write.value());
      String kind = Records.Kind.values()[write.key()[Integer.BYTES]].name();
      count(kind, 1);
      count("bytes", write.key().length + (write.value() == null ? 0 : write.value().length));
    }
    parties.get(account).onSaved(effects.batch());
    for (Effects.Send send : effects.sends()) {
      count("versions", send.message() instanceof ChannelMessage.Propose ? 1 : 0);
      parties.get(send.to()).onMessage(account, In.decode(send.message().encode(), Message::read));
      busy.add(send.to());
    }
    for (Effects.Answered answered : effects.confirmations()) {
      recovering += answered.reply() instanceof Summary summary ? summary.recovering() : 0;
    }
  }

  private void count(String what, long more) {
    counts.merge(what, more, Long::sum);
  }

  /** Reads come from a hash table, as in a node. Only a start scans. */
  private Store storeOver(Disk disk) {
    Map<Blob, byte[]> own = new HashMap<>();
    disk.all().forEach(write -> own.put(new Blob(write.key()), write.value()));
    records.add(own);
    return new Store() {
      @Override
      public byte @Nullable [] get(byte[] key) {
        reads++;
        return own.get(new Blob(key));
      }

      @Override
      public void scan(byte[] prefix, byte[] from, BiPredicate<byte[], byte[]> visitor) {
        disk.scan(prefix, from, visitor);
      }
    };
  }

  private static Map<Integer, List<Status>> byAccount(Block block) {
    Map<Integer, List<Status>> statuses = new HashMap<>();
    for (Status status : block.statuses()) {
      for (int account : status.accounts()) {
        statuses.computeIfAbsent(account, _ -> new ArrayList<>()).add(status);
      }
    }
    return statuses;
  }

  /** Each goes from a bank of one trader to a bank of another, and crosses the busiest hub. */
  private static List<List<Integer>> paths(int leases, int hubs, int traders) {
    var random = new SplittableRandom(1);
    List<int[]> banks = new ArrayList<>();
    for (int trader = 0; trader < traders; trader++) {
      int count = trader < traders / 5 ? 3 : 2;
      banks.add(IntStream.generate(() -> skewed(random, hubs)).distinct().limit(count).toArray());
    }
    List<List<Integer>> paths = new ArrayList<>();
    for (int length = 2; paths.size() < leases; ) {
      int first = skewed(random, traders);
      int last = skewed(random, traders);
      SequencedSet<Integer> path = new LinkedHashSet<>(List.of(hubs + first));
      path.add(banks.get(first)[random.nextInt(banks.get(first).length)]);
      while (path.size() < length) {
        path.add(skewed(random, hubs));
      }
      path.add(banks.get(last)[random.nextInt(banks.get(last).length)]);
      path.add(hubs + last);
      if (path.size() == length + 2 && path.contains(DEAD_HUB)) {
        paths.add(List.copyOf(path));
        length = random.nextInt(2, 5);
      }
    }
    return paths;
  }

  /** Close to Zipf's law with the exponent 0.8. */
  private static int skewed(SplittableRandom random, int count) {
    double rank = Math.pow(random.nextDouble(Math.pow(0.5, 0.2), Math.pow(count + 0.5, 0.2)), 5);
    return Math.clamp(Math.round(rank) - 1, 0, count - 1);
  }

  private static Genesis genesis(List<List<Integer>> paths, int hubs, int traders) {
    Map<List<Integer>, Long> needs = new LinkedHashMap<>();
    for (List<Integer> path : paths) {
      for (int hop = 0; hop + 1 < path.size(); hop++) {
        List<Integer> ends = new ArrayList<>(path.subList(hop, hop + 2));
        ends.sort(Comparator.naturalOrder());
        needs.merge(ends, 1L << 27, Long::sum);
      }
    }
    List<Genesis.Account> accounts = new ArrayList<>();
    for (int account = 0; account < hubs + traders; account++) {
      Profile.Offer offer = account < hubs ? new Profile.Offer(20_000, 1, In.MAX_CENTS) : null;
      Profile profile = new Profile("party-" + account, "simulated:1", Hash.ZERO, offer);
      accounts.add(new Genesis.Account(Stamps.keyOf(account).publicKey(), profile, 1L << 28));
    }
    List<Genesis.Channel> channels = new ArrayList<>();
    needs.forEach(
        (ends, cents) ->
            channels.add(new Genesis.Channel(ends.get(0), ends.get(1), new Amounts(cents, cents))));
    Params usual = Params.DEFAULT;
    int places = Math.max(20, usual.blockCap() * paths.size() / FULL_SIZE);
    Params params =
        new Params(
            usual.blockMs(),
            places,
            usual.window(),
            usual.lease(),
            usual.itemsPerTx(),
            usual.fee(),
            usual.bond());
    return new Genesis(Hash.ZERO, params, accounts, channels, StandardRules.BOOK.latest());
  }
}
