package org.keelrow.node;

import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.concurrent.locks.LockSupport;
import java.util.function.*;
import java.util.stream.*;
import org.keelrow.protocol.chain.*;
import org.keelrow.protocol.codec.*;
import org.keelrow.protocol.command.*;
import org.keelrow.protocol.crypto.*;
import org.keelrow.protocol.doc.*;
import org.keelrow.protocol.engine.*;
import org.keelrow.protocol.ledger.Ledger;
import org.keelrow.protocol.party.*;
import org.keelrow.protocol.store.*;
import org.keelrow.rules.*;

/**
 * One hub on the real Shard, Mailbox and Crew. Its signatures and sealing spin for as long as real
 * ones take, and everybody else's are free, so five cores can keep it busy. Saver and Outbound below
 * replace the real ones on the class path. Arguments: the hub's threads, then opens a second, or if negative closes.
 */
public final class HubBench {
  static final int HUBS = 41, ALL = HUBS + 2000;
  static final ScheduledExecutorService DISK = Executors.newSingleThreadScheduledExecutor();
  static final ThreadLocal<Boolean> AHEAD = ThreadLocal.withInitial(() -> false);
  static final LongAdder SIGNED = new LongAdder(), CHECKS = new LongAdder(), IN_TURN = new LongAdder();
  static final int SLOWER = Integer.getInteger("slower", 1);
  static Box[] boxes;
  static Network network;

  static void spin(long micros) {
    for (long end = System.nanoTime() + micros * 1000 * SLOWER; System.nanoTime() < end; ) {}
  }

  static Box boxOf(int account) {
    return boxes[account == 0 ? 0 : 1 + account % 2];
  }

  static final Scheme SLOW = new Scheme() {
    public Signer signer(byte[] seed) {
      Signer key = Stamps.SCHEME.signer(seed);
      return new Signer() {
        public Blob publicKey() { return key.publicKey(); }
        public Signature sign(Hash digest) { if (!AHEAD.get()) SIGNED.increment(); spin(15); return key.sign(digest); }
      };
    }
    public Verifier verifier(Blob key) {
      return (_, _) -> { spin(55); CHECKS.increment(); if (!AHEAD.get()) IN_TURN.increment(); return true; };
    }
    public boolean isSound(Blob key) { return true; }
  };

  static final class Box implements Store {
    final Map<Blob, byte[]> records = new ConcurrentHashMap<>();
    final SignaturesAhead ahead = new SignaturesAhead();
    final Scheme scheme;
    final Directory directory;
    final Credits credits;
    final Crew crew;
    final Shard shard;

    Box(int threads, Scheme scheme) {
      this.scheme = scheme;
      directory = new Directory(scheme);
      credits = new Credits(Params.DEFAULT, directory, System::nanoTime);
      crew = new Crew(threads, _ -> {});
      var outlets = new Shard.Outlets(new Saver(this), new Outbound(), _ -> {}, new ConcurrentHashMap<>());
      shard = new Shard(crew, outlets, new Tally(), Params.DEFAULT, credits);
    }

    void receive(List<Mail> mail) {
      mail.forEach(one -> credits.onHeard(one.from(), Hash.ZERO));
      for (int i = 0; i < mail.size(); i += 8) {
        shard.deliver(new Delivery(mail.subList(i, Math.min(mail.size(), i + 8)), 1, one -> {
          AHEAD.set(true);
          one.message().precheck(network.id(), directory, one.from(), one.to());
          Hash digest = one.message().toCountersign(network.id(), one.to());
          if (digest != null) ahead.prepare(one.to(), digest);
          AHEAD.set(false);
        }));
      }
      crew.call();
    }

    public byte[] get(byte[] key) { return records.get(new Blob(key)); }
    public void scan(byte[] prefix, byte[] from, BiPredicate<byte[], byte[]> visitor) {}
  }

  public static void main(String[] args) throws Exception {
    List<Genesis.Account> accounts = new ArrayList<>();
    List<Genesis.Channel> channels = new ArrayList<>();
    long deposit = 10_000_000_000L;
    for (int a = 0; a < ALL; a++) {
      var offer = a < HUBS ? new Profile.Offer(60_000, 1, LeaseTerms.MAX_TOTAL) : null;
      accounts.add(new Genesis.Account(Stamps.keyOf(a).publicKey(), new Profile("party-" + a, "", Hash.ZERO, offer), deposit));
      if (a > 0) channels.add(new Genesis.Channel(a < HUBS ? 0 : bank(a), a, new Amounts(deposit, deposit)));
    }
    Genesis genesis = new Genesis(Hash.ZERO, Params.DEFAULT, accounts, channels, StandardRules.BOOK.latest());
    network = genesis.network();
    Ledger ledger = new Ledger(genesis, Stamps.SCHEME, StandardRules.BOOK);
    Block snapshot = ledger.snapshot(IntStream.range(0, ALL).boxed().toList());
    Map<Integer, List<Status>> statuses = new HashMap<>();
    snapshot.statuses().forEach(s -> s.accounts().forEach(a -> statuses.computeIfAbsent(a, _ -> new ArrayList<>()).add(s)));
    var policy = new Policy(new Policy.Trading(true, List.of(), 0, 250_000, false), Policy.DEFAULT.lending(),
        Policy.DEFAULT.rebalancing(), Policy.TrustLimits.none(List.of()));
    boxes = new Box[] {new Box(Integer.parseInt(args[0]), SLOW), new Box(1, Stamps.SCHEME), new Box(1, Stamps.SCHEME)};
    for (Box box : boxes) {
      box.directory.apply(snapshot);
      box.crew.start();
      box.shard.onBlock(snapshot.height(), statuses, Map.of(), IntStream.range(0, ALL).filter(a -> boxOf(a) == box)
          .mapToObj(a -> new Setup(a, box.ahead.signerOf(a, box.scheme.signer(Stamps.keyOf(a).publicKey().bytes())),
              network, box.directory, StandardRules.BOOK, box, policy, () -> false)).toList()).get();
    }
    DISK.scheduleAtFixedRate(() -> {
      long height = ledger.nextBlock().height();
      for (Box box : boxes) {
        box.shard.onBlock(height, Map.of(), Map.of(), List.of());
        box.shard.onCurrent(org.keelrow.ledger.client.ViewClock.now());
      }
    }, 0, 2, TimeUnit.SECONDS);
    SplittableRandom random = new SplittableRandom(1);
    Blob terms = new BalanceTerms(new Amounts(10_000, 10_000), 1_000_000).toBlob();
    int id = 0;
    Queue<ContractTerms> book = new ArrayDeque<>();
    Map<Thread, Long> before = new HashMap<>();
    for (int round = 1; round < args.length; round++) {
      boolean closes = args[round].startsWith("-");
      int rate = Math.abs(Integer.parseInt(args[round])), count = 4 * rate;
      long[] took = new long[count];
      CountDownLatch done = new CountDownLatch(count);
      CHECKS.reset();
      SIGNED.reset();
      IN_TURN.reset();
      long start = System.nanoTime();
      for (int i = 0; i < count; i++) {
        int n = i, first = HUBS + random.nextInt(ALL - HUBS);
        int second = random.ints(HUBS, ALL).filter(a -> (a + first) % 2 == 1).findFirst().orElseThrow();
        long due = start + i * 1_000_000_000L / rate;
        while (System.nanoTime() < due) LockSupport.parkNanos(1_000_000);
        var open = new Command.Open(second, BalanceRules.NAME, terms, "", Route.via(List.of(bank(first), 0, bank(second))));
        if (!closes) book.add(open.terms(first, "open-" + id));
        ContractTerms old = closes ? book.remove() : null;
        int by = closes ? old.first() : first;
        boxOf(by).shard.submit(by, "open-" + id++, closes ? new Command.Settle(old.address(), 0L) : open, false, reply -> {
          if (!(reply instanceof Reply.Done)) System.out.println(reply);
          took[n] = System.nanoTime() - due;
          done.countDown();
        });
        boxOf(by).crew.call();
      }
      done.await();
      double seconds = (System.nanoTime() - start) / 1e9;
      Arrays.sort(took);
      for (Thread t : Thread.getAllStackTraces().keySet().stream().sorted(Comparator.comparing(Thread::threadId)).toList()) {
        long cpu = java.lang.management.ManagementFactory.getThreadMXBean().getThreadCpuTime(t.threadId());
        double used = (cpu - Objects.requireNonNullElse(before.put(t, cpu), 0L)) / 1e9 / seconds;
        if (used > 0.02) System.out.printf("%s %.2f ", t.getName().substring(0, 4), used);
      }
      System.out.printf("%d offered: %.0f a second, p50 %.0f ms, p99 %.0f ms, %.1f checks, %.1f of them in turns, %.1f signed in turns%n", rate, count / seconds,
          took[count / 2] / 1e6, took[count * 99 / 100] / 1e6, CHECKS.doubleValue() / count, IN_TURN.doubleValue() / count, SIGNED.doubleValue() / count);
    }
    System.exit(0);
  }

  static int bank(int trader) { return 1 + trader % (HUBS - 1); }
}

/** Commits every 3 ms, and each takes 2 ms. */
final class Saver {
  private final HubBench.Box box;
  private List<Write> unsaved = new ArrayList<>();
  private long ticket;

  Saver(HubBench.Box box) {
    this.box = box;
    HubBench.DISK.scheduleAtFixedRate(this::commit, 3, 3, TimeUnit.MILLISECONDS);
  }

  private synchronized void commit() {
    List<Write> writes = unsaved;
    long last = ticket;
    unsaved = new ArrayList<>();
    if (writes.isEmpty()) return;
    HubBench.DISK.schedule(() -> {
      for (Write write : writes) {
        if (Records.kind(write.key()) != Records.Kind.EVENTS) box.records.compute(new Blob(write.key()), (_, _) -> write.value());
      }
      if (box.shard.onSaved(last)) box.crew.call();
    }, 2, TimeUnit.MILLISECONDS);
  }

  long append(List<Write> batch) {
    if (box.scheme == HubBench.SLOW) HubBench.spin(9L * batch.size());
    synchronized (this) {
      unsaved.addAll(batch);
      return ++ticket;
    }
  }

  boolean hasQuorum() { return true; }
  boolean isFull() { return false; }
  boolean isCongested() { return false; }
  boolean areKeepersFar() { return false; }
  void expectWrites() { box.crew.call(); }
}

final class Outbound {
  final class Parcel implements Ports.Parcel {
    private final Map<HubBench.Box, Out> frames = new HashMap<>();

    public void add(int from, List<Effects.Send> sends) {
      sends.forEach(s -> frames.computeIfAbsent(HubBench.boxOf(s.to()), _ -> new Out()).put(new Mail(from, s.to(), s.message())));
    }

    public void send() {
      frames.forEach((box, frame) -> {
        List<Mail> mail = new ArrayList<>();
        for (In in = new In(frame.toBytes()); !in.isDone(); ) mail.add(Mail.read(in));
        box.receive(mail);
      });
    }
  }
}
