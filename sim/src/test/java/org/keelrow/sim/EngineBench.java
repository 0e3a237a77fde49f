package org.keelrow.sim;

import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.engine.Credits;
import org.keelrow.protocol.engine.Engine;
import org.keelrow.protocol.engine.Ports;
import org.keelrow.protocol.ledger.Ledger;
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
  private static final int HUBS = 60;
  private static final int TRADERS = 15_000;
  private static final int PUBLISHER = HUBS + TRADERS;
  private static final long DEPOSIT = 1_000_000_000_000L / TRADERS * 100;
  private static final int ROUNDS = 4;
  private static final int OPENS = 5000;
  private static final int MARKS = 30_000;

  private record Contract(Hash address, int first, int second) {}

  private final List<Node> nodes = List.of(new Node(), new Node(), new Node());
  private final List<Contract> book = new ArrayList<>();
  private final SplittableRandom random = new SplittableRandom(1);
  private long asked;
  private long done;
  private long writes;
  private long bytes;

  static void main() {
    EngineBench bench = new EngineBench();
    bench.time("open", OPENS, 20, bench::open);
    bench.time("mark", MARKS, 100, bench::mark);
  }

  private EngineBench() {
    Genesis genesis = genesis();
    Network network = genesis.network();
    List<Integer> all = IntStream.range(0, PUBLISHER).boxed().toList();
    Block snapshot = new Ledger(genesis, Stamps.SCHEME, StandardRules.BOOK).snapshot(all);
    Map<Integer, List<Status>> statuses = new HashMap<>();
    for (Status status : snapshot.statuses()) {
      status
          .accounts()
          .forEach(one -> statuses.computeIfAbsent(one, _ -> new ArrayList<>()).add(status));
    }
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
    for (Node node : nodes) {
      node.engine.onBlock(snapshot.height(), statuses);
      node.engine.onCurrent(0);
    }
  }

  private static Genesis genesis() {
    List<Genesis.Account> accounts = new ArrayList<>();
    List<Genesis.Channel> channels = new ArrayList<>();
    Amounts deposits = new Amounts(DEPOSIT, DEPOSIT);
    for (int account = 0; account <= PUBLISHER; account++) {
      var offer = account < HUBS ? new Profile.Offer(60_000, 1, LeaseTerms.MAX_TOTAL) : null;
      var profile = new Profile("party-" + account, "", Hash.ZERO, offer);
      accounts.add(new Genesis.Account(Stamps.keyOf(account).publicKey(), profile, DEPOSIT));
      for (int hub = 0; hub < Math.min(account, HUBS); hub++) {
        if (account < HUBS || hub == account % HUBS) {
          channels.add(new Genesis.Channel(hub, account, deposits));
        }
      }
    }
    return new Genesis(Hash.ZERO, Params.DEFAULT, accounts, channels, StandardRules.BOOK.latest());
  }

  private Node nodeOf(int account) {
    return nodes.get(account < HUBS ? 2 : account % 2);
  }

  private void open(int number) {
    int first = HUBS + 2 * random.nextInt(TRADERS / 2);
    int second = HUBS + 2 * random.nextInt(TRADERS / 2) + 1;
    int middle =
        random
            .ints(0, HUBS)
            .filter(hub -> hub != first % HUBS && hub != second % HUBS)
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
            Scene.STAKE,
            Scene.STAKE,
            new Waits(7200, 1_100_000));
    var open =
        new Command.Open(
            second,
            terms.rules(),
            terms.toBlob(),
            "",
            Route.via(List.of(first % HUBS, middle, second % HUBS)));
    book.add(new Contract(open.terms(first, "open-" + number).address(), first, second));
    nodeOf(first).engine.onCommand(first, ++asked, "open-" + number, open);
  }

  private void mark(int number) {
    Contract contract = book.get(random.nextInt(book.size()));
    int end = random.nextBoolean() ? contract.first : contract.second;
    Blob mark = new ForwardOperation.Mark(Scene.PRICE + random.nextInt(10)).toBlob();
    nodeOf(end)
        .engine
        .onCommand(end, ++asked, "mark-" + number, new Command.Update(contract.address, mark));
  }

  private void time(String what, int count, int aTurn, IntConsumer request) {
    var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    for (int round = 0; round < ROUNDS; round++) {
      long nanos = threads.getCurrentThreadCpuTime();
      long allocated = threads.getCurrentThreadAllocatedBytes();
      writes = 0;
      bytes = 0;
      for (int sent = 0; sent < count || done < asked; sent += aTurn) {
        IntStream.range(round * count + sent, round * count + Math.min(count, sent + aTurn))
            .forEach(request);
        nodes.forEach(Node::turn);
      }
      System.out.printf(
          "%s: %.1f us, %d bytes allocated, %.1f writes of %d bytes%n",
          what,
          (threads.getCurrentThreadCpuTime() - nanos) / 1e3 / count,
          (threads.getCurrentThreadAllocatedBytes() - allocated) / count,
          (double) writes / count,
          bytes / count);
    }
  }

  /** Its clock stands still, and what it writes in one turn is saved by the next. */
  private final class Node implements Ports, Store {
    final Directory directory = new Directory(Stamps.SCHEME);
    final Engine engine =
        new Engine(Params.DEFAULT, new Credits(Params.DEFAULT, directory, this::nanos), this);
    private final Map<Blob, byte @Nullable []> records = new HashMap<>();
    private final List<Write> unsaved = new ArrayList<>();
    private Out mail = new Out();
    private long ticket;

    void turn() {
      unsaved.forEach(write -> records.put(new Blob(write.key()), write.value()));
      unsaved.clear();
      engine.onSaved(ticket);
      In in = new In(mail.toBytes());
      mail = new Out();
      while (!in.isDone()) {
        engine.onMessage(in.id(), in.id(), Message.read(in), 0);
      }
      while (engine.turn(true) != Engine.Next.NEVER) {}
    }

    @Override
    public long nanos() {
      return 0;
    }

    @Override
    public long save(List<Write> batch) {
      unsaved.addAll(batch);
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
