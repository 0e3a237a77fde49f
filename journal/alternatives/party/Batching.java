import it.unimi.dsi.fastutil.ints.*;
import it.unimi.dsi.fastutil.longs.*;
import java.util.*;
import org.keelrow.protocol.chain.*;
import org.keelrow.protocol.crypto.Signature;
import org.keelrow.protocol.message.*;
import org.keelrow.protocol.store.Records;

/**
 * Logs every signature that real parties make and check, then replays the log as if each party had
 * signed one {@link BatchedSignature} for each flush and kind of document. Every party remembers
 * every root that it has checked, which is the best case for batching.
 */
final class Batching {
  enum Kind {
    CONTRACT,
    CHANNEL,
    LEASE,
    REMOVAL
  }

  private final Market market = new Market(60_000);
  private final Bench bench = market.bench;
  private final Stamps stamps = bench.stamps;
  private final Int2ObjectMap<Kind> kinds = new Int2ObjectOpenHashMap<>();
  private final Set<LeaseMessage.Complete> armed = new HashSet<>();

  /** By serial number, the bytes that its proof adds when its kind is batched. */
  private final Int2IntMap extra = new Int2IntOpenHashMap();

  public static void main(String[] args) {
    new Batching().run();
  }

  private void run() {
    bench.onSend = this::note;
    bench.turn = 3000;
    phase("10,000 opens", 10_000, 5, market::open);
    leaseSizes();
    sizes(Records.Kind.LEASE);
    sizes(Records.Kind.CHANNEL);
    market.rank();
    for (int rate : List.of(20_000, 100_000)) {
      for (double skew : List.of(0.99, 0.0)) {
        Runnable marks = market.marks(Market.zipf(skew, market.book.size()));
        phase(rate + " updates, Zipf " + skew, rate, 60_000.0 / rate, marks);
      }
      sizes(Records.Kind.CONTRACT);
    }
    phase("10,000 closes", 10_000, 1, market::close);
  }

  private void note(Message message) {
    switch (message) {
      case ContractMessage.Propose m -> note(m.proposal().signature(), Kind.CONTRACT);
      case ContractMessage.Accept m -> note(m.signature(), Kind.CONTRACT);
      case ChannelMessage.Propose m -> {
        note(m.proposal().signature(), Kind.CHANNEL);
        m.proposal().changes().forEach(change -> note(change.removal(), Kind.REMOVAL));
      }
      case ChannelMessage.Accept m -> {
        note(m.signature(), Kind.CHANNEL);
        m.removals().forEach(removal -> note(removal, Kind.REMOVAL));
      }
      case LeaseMessage.Signatures m -> note(m.signed().signatures().getFirst(), Kind.LEASE);
      case LeaseMessage.Complete m -> {
        note(m.signed().signatures().getFirst(), Kind.LEASE);
        armed.add(m);
      }
      default -> {}
    }
  }

  private void note(Signature signature, Kind kind) {
    if (signature != null) {
      kinds.put(Stamps.serial(signature), kind);
    }
  }

  private void phase(String name, int rate, double seconds, Runnable request) {
    int first = stamps.madeIn.size();
    stamps.checks.clear();
    kinds.clear();
    Bench.Counts counts = bench.offer(rate, seconds, request);
    Traffic.report(name, bench, counts);
    for (Kind kind : Kind.values()) {
      replay(kind.name(), EnumSet.of(kind), first, counts.latencies.size(), extra);
    }
    replay(
        "one tree", EnumSet.allOf(Kind.class), first, counts.latencies.size(), new Int2IntOpenHashMap());
  }

  private void replay(String name, Set<Kind> batched, int first, double n, Int2IntMap proofs) {
    Int2ObjectMap<IntList> batches = new Int2ObjectOpenHashMap<>();
    for (int serial = first; serial < stamps.madeIn.size(); serial++) {
      if (batched.contains(kinds.get(serial))) {
        batches.computeIfAbsent(stamps.madeIn.getInt(serial), _ -> new IntArrayList()).add(serial);
      }
    }
    IntSummaryStatistics bytes = new IntSummaryStatistics();
    for (IntList batch : batches.values()) {
      for (int i = 0; i < batch.size(); i++) {
        int siblings = 0;
        for (int level = 0; 1 << level < batch.size(); level++) {
          siblings += ((i >> level) ^ 1) << level < batch.size() ? 1 : 0;
        }
        int proof = siblings == 0 ? 0 : 1 + 32 * siblings;
        proofs.put(batch.getInt(i), proof);
        bytes.accept(proof);
      }
    }
    long checks = 0;
    LongSet roots = new LongOpenHashSet();
    for (int i = 0; i < stamps.checks.size(); i += 2) {
      int serial = stamps.checks.getInt(i + 1);
      if (batched.contains(kinds.get(serial))) {
        checks++;
        roots.add((long) stamps.checks.getInt(i) << 32 | stamps.madeIn.getInt(serial));
      }
    }
    if (checks > 0) {
      System.out.printf(
          "   %-9s made %5.2f -> %5.2f  checked %5.2f -> %5.2f  proof bytes: mean %.0f, most %d%n",
          name, bytes.getCount() / n, batches.size() / n, checks / n, roots.size() / n,
          bytes.getAverage(), bytes.getMax());
    }
  }

  private int extra(List<Signature> signatures) {
    return signatures.stream().mapToInt(s -> extra.get(Stamps.serial(s))).sum();
  }

  private void leaseSizes() {
    for (boolean busiest : List.of(false, true)) {
      IntSummaryStatistics plain = new IntSummaryStatistics();
      IntSummaryStatistics more = new IntSummaryStatistics();
      for (LeaseMessage.Complete m : armed) {
        if (!busiest || m.terms().parties().contains(0)) {
          plain.accept(new Item.HandOff(m.terms(), 1, m.signed(), null).encode().length);
          more.accept(extra(m.signed().signatures()));
        }
      }
      System.out.printf(
          "   hand-off%s %.0f + %.0f (most %d)%n",
          busiest ? " through hub 0" : "", plain.getAverage(), more.getAverage(), more.getMax());
    }
  }

  /** Sizes of the saved records of a kind, and of their answers, and what proofs would add. */
  private void sizes(Records.Kind kind) {
    IntSummaryStatistics records = new IntSummaryStatistics();
    IntSummaryStatistics answers = new IntSummaryStatistics();
    IntSummaryStatistics more = new IntSummaryStatistics();
    for (Bench.Host host : bench.hosts) {
      host.records.forEach(
          (key, value) -> {
            Answer answer = key.get(4) == kind.ordinal() ? Records.answer(value) : null;
            if (answer != null) {
              records.accept(key.capacity() + value.length);
              answers.accept(answer.encode().length);
              more.accept(
                  extra(
                      switch (answer) {
                        case Answer.OnLease a -> a.version().signatures();
                        case Answer.OnChannel a -> List.of(a.version().first(), a.version().second());
                        case Answer.OnContract a -> List.of(a.version().first(), a.version().second());
                      }));
            }
          });
    }
    System.out.printf(
        "   %s record %.0f, answer %.0f, each + %.0f (most %d)%n",
        kind, records.getAverage(), answers.getAverage(), more.getAverage(), more.getMax());
  }
}
