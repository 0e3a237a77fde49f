import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.lang.reflect.Method;
import java.nio.ByteBuffer;
import java.util.*;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.keelrow.protocol.chain.*;
import org.keelrow.protocol.codec.*;
import org.keelrow.protocol.command.*;
import org.keelrow.protocol.crypto.*;
import org.keelrow.protocol.ledger.Ledger;
import org.keelrow.protocol.message.Message;
import org.keelrow.protocol.party.*;
import org.keelrow.protocol.store.*;
import org.keelrow.rules.StandardRules;

/**
 * Real parties on a simulated clock, in microseconds. Work takes no time; saves and messages do.
 * The host's contract is the node's: outputs wait for the party's writes so far.
 */
final class Bench {
  /** What a phase did. A save is one record written. */
  static final class Counts {
    long made, checked, saves, savedBytes, reads, messages, sentBytes, failed, cpuNanos;
    final List<Long> latencies = new ArrayList<>();
  }

  private record Event(long at, long order, Runnable action) {}

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final Policy TRUSTING =
      new Policy(
          new Policy.Trading(true, List.of(), 100_000, 250_000, true),
          Policy.DEFAULT.lending(),
          Policy.DEFAULT.rebalancing());

  /** Only the patch that reserves numbers has sends that wait for no save. */
  private static final Optional<Method> EARLY =
      Arrays.stream(Party.class.getMethods()).filter(m -> m.getName().equals("takeEarly")).findAny();

  private final SplittableRandom random = new SplittableRandom(31);
  private final SplittableRandom arrivals = new SplittableRandom(32);
  final Stamps stamps = new Stamps(this);
  final List<Host> hosts = new ArrayList<>();
  Counts counts = new Counts();
  Consumer<Message> onSend = _ -> {};
  long now, roundTrip, save = 4000, turn = 250;
  boolean timed;

  /** The party that is in a flush, and how many flushes there have been. */
  int current, flushes;

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::at).thenComparingLong(Event::order));
  private final Map<Long, Consumer<Reply>> waiting = new HashMap<>();
  private final Directory directory = new Directory(stamps);
  private final Network network;
  private long order, height, nextBlock = 2_000_000;

  Bench(int hubs, int parties, List<Genesis.Channel> channels) {
    List<Genesis.Account> accounts = new ArrayList<>();
    for (int i = 0; i < parties; i++) {
      Profile.Offer offer = i < hubs ? new Profile.Offer(80_000, 1, In.MAX_CENTS) : null;
      Profile profile = new Profile("p" + i, "simulated:1", Hash.ZERO, offer);
      accounts.add(new Genesis.Account(stamps.keyOf(i).publicKey(), profile, 1L << 30));
    }
    Genesis genesis = new Genesis(Hash.ZERO, Params.DEFAULT, accounts, channels);
    network = genesis.network();
    Block all =
        new Ledger(genesis, stamps, StandardRules.BOOK)
            .snapshot(IntStream.range(0, parties).boxed().toList());
    directory.apply(all);
    IntStream.range(0, parties).forEach(i -> hosts.add(new Host(i)));
    all.statuses().forEach(s -> s.accounts().forEach(a -> hosts.get(a).statuses.add(s)));
    restartAll();
  }

  void restartAll() {
    hosts.forEach(Host::start);
    run();
  }

  void at(long time, Runnable action) {
    events.add(new Event(time, order++, action));
  }

  void ask(int account, Command command, Consumer<Reply.Done> then) {
    long ticket = order++;
    long began = now;
    waiting.put(
        ticket,
        reply -> {
          if (reply instanceof Reply.Done done) {
            counts.latencies.add(now - began);
            then.accept(done);
          } else if (counts.failed++ == 0) {
            System.out.println("first failure: " + reply);
          }
        });
    hosts.get(account).give(party -> party.onCommand(ticket, "r" + ticket, command));
  }

  /** Runs until every command has its reply and nothing is on its way. */
  void run() {
    long quietBlocks = 0;
    while (!events.isEmpty() || !waiting.isEmpty()) {
      if (events.isEmpty() && ++quietBlocks > 20) {
        throw new IllegalStateException(waiting.size() + " commands are stuck");
      } else if (events.isEmpty() || events.peek().at > nextBlock) {
        now = nextBlock;
        nextBlock += 2_000_000;
        height++;
        hosts.forEach(host -> host.give(party -> party.onBlock(height, List.of())));
      } else {
        Event event = events.remove();
        now = event.at;
        event.action.run();
      }
    }
  }

  /** Poisson arrivals for a time, and all that follows from them. */
  Counts offer(int perSecond, double seconds, Runnable request) {
    counts = new Counts();
    for (double t = 0; t < seconds * 1e6; t += arrivals.nextExponential() * 1e6 / perSecond) {
      at(now + (long) t, request);
    }
    run();
    return counts;
  }

  final class Host implements Store {
    final Map<ByteBuffer, byte[]> records = new HashMap<>();
    private final int account;
    private final List<Status> statuses = new ArrayList<>();
    private Party party;
    private boolean flushDue;
    private long savedAt;

    Host(int account) {
      this.account = account;
    }

    void start() {
      Signer key = stamps.keyOf(account);
      party =
          new Party(
              new Setup(account, key, network, directory, StandardRules.BOOK, this, TRUSTING));
      give(fresh -> fresh.onBlock(height, statuses));
    }

    void give(Consumer<Party> event) {
      event.accept(party);
      if (!flushDue && party.hasWork()) {
        flushDue = true;
        // Each party has its own beat, so that no two are in step.
        at(now + turn - (now + account * 7919L) % turn, this::flush);
      }
    }

    private void flush() {
      flushDue = false;
      current = account;
      flushes++;
      long began = timed ? THREADS.getCurrentThreadCpuTime() : 0;
      Effects effects = party.flush(true);
      counts.cpuNanos += timed ? THREADS.getCurrentThreadCpuTime() - began : 0;
      if (!effects.submissions().isEmpty()) {
        throw new IllegalStateException("party " + account + " went to the ledger");
      }
      effects.confirmations().forEach(this::reply);
      send(early());
      if (!effects.writes().isEmpty()) {
        savedAt = Math.max(savedAt, now + save - 1000 + random.nextLong(2000));
      }
      at(Math.max(now, savedAt), () -> release(effects));
      give(_ -> {});
    }

    @SuppressWarnings("unchecked")
    private List<Effects.Send> early() {
      try {
        return EARLY.isEmpty() ? List.of() : (List<Effects.Send>) EARLY.get().invoke(party);
      } catch (ReflectiveOperationException e) {
        throw new IllegalStateException(e);
      }
    }

    private void release(Effects effects) {
      for (Write write : effects.writes()) {
        counts.saves++;
        counts.savedBytes += write.key().length + (write.value() == null ? 0 : write.value().length);
        records.compute(ByteBuffer.wrap(write.key()), (_, _) -> write.value());
      }
      send(effects.sends());
      effects.replies().forEach(this::reply);
      if (!effects.writes().isEmpty()) {
        give(_ -> party.onSaved(effects.batch()));
      }
    }

    private void send(List<Effects.Send> sends) {
      for (Effects.Send send : sends) {
        byte[] bytes = send.message().encode();
        counts.messages++;
        counts.sentBytes += bytes.length;
        onSend.accept(send.message());
        Host to = hosts.get(send.to());
        at(
            now + 100 + roundTrip / 2,
            () -> to.give(other -> other.onMessage(account, In.decode(bytes, Message::read))));
      }
    }

    private void reply(Effects.Answered answered) {
      waiting.remove(answered.ticket()).accept(answered.reply());
    }

    @Override
    public byte[] get(byte[] key) {
      counts.reads++;
      return records.get(ByteBuffer.wrap(key));
    }

    @Override
    public void scan(byte[] prefix, byte[] from, BiPredicate<byte[], byte[]> visitor) {
      var _ =
          records.keySet().stream()
              .map(ByteBuffer::array)
              .filter(k -> Arrays.equals(k, 0, prefix.length, prefix, 0, prefix.length))
              .filter(k -> Arrays.compareUnsigned(k, from) >= 0)
              .sorted(Arrays::compareUnsigned)
              .allMatch(k -> visitor.test(k, records.get(ByteBuffer.wrap(k))));
    }
  }
}
