package org.keelrow.sim;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.BiPredicate;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Directory;
import org.keelrow.protocol.chain.Genesis;
import org.keelrow.protocol.chain.Network;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.chain.Submission;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Policy;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.command.Urgency;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.engine.Credits;
import org.keelrow.protocol.engine.Engine;
import org.keelrow.protocol.engine.Ports;
import org.keelrow.protocol.ledger.Ledger;
import org.keelrow.protocol.message.ChannelMessage;
import org.keelrow.protocol.message.Message;
import org.keelrow.protocol.party.Effects;
import org.keelrow.protocol.party.Setup;
import org.keelrow.protocol.store.Store;
import org.keelrow.protocol.store.Write;
import org.keelrow.rules.ForwardOperation;
import org.keelrow.rules.ForwardTerms;
import org.keelrow.rules.LotUnit;
import org.keelrow.rules.StandardRules;
import org.keelrow.rules.Waits;

/**
 * Times the parties, their engines and their codecs alone, on one thread. A market's parties are
 * too many for the processor's caches, as in a drill, but signatures and saves cost next to
 * nothing. Run it with the servers' JVM flags; journal/party-costs.md has the command.
 */
final class EngineBench {
  private static final int HUBS = Integer.getInteger("hubs", 60);
  private static final int TRADERS = Integer.getInteger("traders", 15_000);
  private static final int PUBLISHER = HUBS + TRADERS;
  private static final long DEPOSIT = 1_000_000_000_000L / (TRADERS + HUBS * HUBS) * 100;
  private static final int ROUNDS = Integer.getInteger("rounds", 4);
  private static final int OPENS = 5000;
  private static final int OPENS_A_TURN = Integer.getInteger("opens", 20);

  /** Whether the party of rank n is chosen about 1/n as often as the first, as in a drill. */
  private static final boolean SKEWED = Boolean.getBoolean("skewed");

  private static final long NANOS_A_TURN = 5_000_000;
  private static final long RENEW_AT = 100;
  private static final int MARKS = 30_000;

  private record Contract(Hash address, int first, int second, boolean crossesHub0) {}

  private final List<Node> nodes = List.of(new Node(), new Node(), new Node(), new Node());
  private final Ledger ledger;
  private final IntList askedInTurn = new IntArrayList();
  private final IntList turnsTaken = new IntArrayList();
  private int turn;
  private final List<Contract> book = new ArrayList<>();
  private final SplittableRandom random = new SplittableRandom(1);

  /** Each trader's hub. Two ends never share one. */
  private final int[] banks =
      IntStream.rangeClosed(0, PUBLISHER).map(one -> 2 * pick(HUBS / 2) + one % 2).toArray();

  private long done;
  private long writes;
  private long bytes;
  private long proposals;

  static void main() {
    EngineBench bench = new EngineBench();
    bench.time("open", OPENS, OPENS_A_TURN, bench::open);
    bench.time("mark", MARKS, 100, bench::mark);
    bench.timeRenewals();
    bench.time("close", OPENS, OPENS_A_TURN, bench::close);
  }

  private EngineBench() {
    Genesis genesis = genesis();
    Network network = genesis.network();
    List<Integer> all = IntStream.range(0, PUBLISHER).boxed().toList();
    ledger = new Ledger(genesis, Stamps.SCHEME, StandardRules.BOOK);
    Block snapshot = ledger.snapshot(all);
    var policy =
        new Policy(
            new Policy.Trading(true, List.of(), 0, 250_000, false),
            Policy.DEFAULT.lending(),
            Policy.DEFAULT.rebalancing(),
            Policy.TrustLimits.none(List.of(PUBLISHER)));
    nodes.forEach(node -> node.directory.apply(snapshot));
    for (int account : all) {
      Node node = nodeOf(account);
      node.engine.load(
          new Setup(
              account,
              Stamps.keyOf(account),
              network,
              node.directory,
              StandardRules.BOOK,
              node,
              policy,
              () -> false));
    }
    show(snapshot);
  }

  private void show(Block block) {
    Map<Integer, List<Status>> statuses = new HashMap<>();
    for (Status status : block.statuses()) {
      status
          .accounts()
          .forEach(one -> statuses.computeIfAbsent(one, _ -> new ArrayList<>()).add(status));
    }
    for (Node node : nodes) {
      node.engine.onBlock(block.height(), statuses);
    }
  }

  private Genesis genesis() {
    List<Genesis.Account> accounts = new ArrayList<>();
    List<Genesis.Channel> channels = new ArrayList<>();
    Amounts deposits = new Amounts(DEPOSIT, DEPOSIT);
    for (int account = 0; account <= PUBLISHER; account++) {
      var offer = account < HUBS ? new Profile.Offer(60_000, 1, LeaseTerms.MAX_TOTAL) : null;
      var profile = new Profile("party-" + account, "", Hash.ZERO, offer);
      accounts.add(new Genesis.Account(Stamps.keyOf(account).publicKey(), profile, DEPOSIT));
      for (int hub = 0; hub < Math.min(account, HUBS); hub++) {
        if (account < HUBS || hub == banks[account]) {
          channels.add(new Genesis.Channel(hub, account, deposits));
        }
      }
    }
    return new Genesis(Hash.ZERO, Params.DEFAULT, accounts, channels, StandardRules.BOOK.latest());
  }

  /** The first hub has a node to itself. */
  private Node nodeOf(int account) {
    return nodes.get(account == 0 ? 3 : account < HUBS ? 2 : account % 2);
  }

  private int pick(int among) {
    return SKEWED
        ? (int) (Math.pow(2 * among + 1, random.nextDouble()) - 1) / 2
        : random.nextInt(among);
  }

  private void open(int number) {
    int first = HUBS + 2 * pick(TRADERS / 2) + number % 2;
    int second = HUBS + 2 * pick(TRADERS / 2) + 1 - number % 2;
    int middle =
        IntStream.generate(() -> pick(HUBS))
            .filter(hub -> hub != banks[first] && hub != banks[second])
            .findFirst()
            .orElseThrow();
    var terms =
        new ForwardTerms(
            Side.FIRST,
            "made-up",
            PUBLISHER,
            Workload.DATES,
            1_000_000,
            10,
            LotUnit.DAY,
            Scene.PRICE,
            1,
            Scene.STAKE / 10,
            Scene.STAKE / 10,
            new Waits(7200, 1_100_000));
    List<Integer> hubs = List.of(banks[first], middle, banks[second]);
    var open =
        new Command.Open(
            second,
            terms.rules(),
            terms.toBlob(),
            "",
            new Route(hubs, 0, RENEW_AT * (1 + number / OPENS), false));
    book.add(
        new Contract(
            open.terms(first, "open-" + number).address(), first, second, hubs.contains(0)));
    nodeOf(first).engine.onRequest(first, ticket(), "open-" + number, open, Urgency.ORDINARY);
  }

  private void mark(int number) {
    Contract contract = book.get(random.nextInt(book.size()));
    int end = random.nextBoolean() ? contract.first : contract.second;
    Blob mark = new ForwardOperation.Mark(Scene.PRICE + random.nextInt(10)).toBlob();
    nodeOf(end)
        .engine
        .onCommand(end, ticket(), "mark-" + number, new Command.Update(contract.address, mark));
  }

  private void close(int number) {
    Contract contract = book.get(number);
    String id = "close-" + number;
    nodeOf(contract.first)
        .engine
        .onCommand(contract.first, ticket(), id, new Command.Settle(contract.address, 0L));
  }

  private long ticket() {
    askedInTurn.add(turn);
    return askedInTurn.size() - 1;
  }

  private void turn() {
    List<In> mail = nodes.stream().map(Node::takeMail).toList();
    IntStream.range(0, nodes.size()).forEach(node -> nodes.get(node).turn(mail.get(node)));
    turn++;
  }

  private void time(String what, int count, int aTurn, IntConsumer request) {
    for (int round = 0; round < ROUNDS; round++) {
      int from = round * count;
      measure(
          what,
          round,
          count,
          () -> {
            for (int sent = 0; sent < count || done < askedInTurn.size(); sent += aTurn) {
              IntStream.range(from + sent, from + Math.min(count, sent + aTurn)).forEach(request);
              turn();
            }
          });
    }
  }

  private void timeRenewals() {
    for (int round = 0; round < ROUNDS; round++) {
      while (ledger.height() < RENEW_AT * (round + 1)) {
        turn();
        show(ledger.nextBlock());
      }
      long due = (round + 1L) * OPENS;
      measure(
          "renewal",
          round,
          OPENS,
          () -> {
            while (nodes.stream().mapToLong(node -> node.engine.renewals()).sum() < due) {
              long before = writes;
              IntStream.range(0, 4).forEach(_ -> turn());
              if (writes == before) {
                show(ledger.nextBlock());
              }
            }
          });
    }
  }

  private void measure(String what, int round, int count, Runnable work) {
    var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    long nanos = threads.getCurrentThreadCpuTime();
    long allocated = threads.getCurrentThreadAllocatedBytes();
    writes = 0;
    bytes = 0;
    proposals = 0;
    nodeOf(0).busyNanos = 0;
    turnsTaken.clear();
    work.run();
    System.out.printf(
        "%s: %.1f us, %d bytes allocated, %.1f writes of %d bytes",
        what,
        (threads.getCurrentThreadCpuTime() - nanos) / 1e3 / count,
        (threads.getCurrentThreadAllocatedBytes() - allocated) / count,
        (double) writes / count,
        bytes / count);
    if (proposals > 0) {
      long crossed =
          book.stream()
              .skip((long) round * count)
              .limit(count)
              .filter(Contract::crossesHub0)
              .count();
      System.out.printf(
          ", %.2f proposals, %.1f us at hub 0",
          (double) proposals / count, nodeOf(0).busyNanos / 1e3 / crossed);
    }
    if (!turnsTaken.isEmpty()) {
      turnsTaken.sort(null);
      System.out.printf(
          ", round trips: mean %.2f, p50 %.1f, p99 %.1f",
          turnsTaken.intStream().average().orElseThrow() / 2,
          turnsTaken.getInt(count / 2) / 2.0,
          turnsTaken.getInt(count * 99 / 100) / 2.0);
    }
    System.out.println();
  }

  private record Unsaved(int turn, List<Write> writes) {}

  /**
   * Its clock stands still in a turn, which is half a round trip: mail takes one, and a save two.
   */
  private final class Node implements Ports, Store {
    final Directory directory = new Directory(Stamps.SCHEME);
    final Engine engine =
        new Engine(Params.DEFAULT, new Credits(Params.DEFAULT, directory, this::nanos), this);
    private final Map<Blob, byte @Nullable []> records = new HashMap<>();
    private final Queue<Unsaved> unsaved = new ArrayDeque<>();
    private Out mail = new Out();
    private long ticket;
    private long busyNanos;

    In takeMail() {
      In in = new In(mail.toBytes());
      mail = new Out();
      return in;
    }

    void turn(In in) {
      while (!unsaved.isEmpty() && unsaved.element().turn <= turn - 2) {
        unsaved.remove().writes.forEach(write -> records.put(new Blob(write.key()), write.value()));
      }
      engine.onCurrent(nanos());
      engine.onSaved(ticket - unsaved.size());
      while (!in.isDone()) {
        engine.onMessage(in.id(), in.id(), Message.read(in), nanos());
      }
      busyNanos -= System.nanoTime();
      while (engine.turn(true) != Engine.Next.NEVER) {}
      busyNanos += System.nanoTime();
    }

    @Override
    public long nanos() {
      return turn * NANOS_A_TURN;
    }

    @Override
    public long save(List<Write> batch) {
      unsaved.add(new Unsaved(turn, batch));
      writes += batch.size();
      batch.forEach(
          one -> bytes += one.key().length + (one.value() == null ? 0 : one.value().length));
      return ++ticket;
    }

    @Override
    public Parcel parcel() {
      Map<Node, Out> frames = new HashMap<>();
      return new Parcel() {
        @Override
        public void add(int from, List<Effects.Send> sends) {
          for (Effects.Send send : sends) {
            proposals += send.message() instanceof ChannelMessage.Propose ? 1 : 0;
            frames
                .computeIfAbsent(nodeOf(send.to()), _ -> new Out())
                .count(from)
                .count(send.to())
                .put(send.message());
          }
        }

        @Override
        public void send() {
          frames.forEach((node, frame) -> node.mail.raw(frame.toBytes()));
        }
      };
    }

    @Override
    public void reply(int account, Effects.Answered answered) {
      if (!(answered.reply() instanceof Reply.Done)) {
        throw new AssertionError(answered.reply());
      }
      turnsTaken.add(turn - askedInTurn.getInt((int) answered.ticket()));
      done++;
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
      return records.get(new Blob(key));
    }

    /** Only a start scans, when there are no records yet. */
    @Override
    public void scan(byte[] prefix, byte[] from, BiPredicate<byte[], byte[]> visitor) {}

    @Override
    public void wake() {}

    @Override
    public void submit(Submission submission) {}

    @Override
    public void onEvents(int account, long last) {}
  }
}
