package org.keelrow.sim;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.keelrow.keeper.quorum.Acceptor;
import org.keelrow.keeper.quorum.Entry;
import org.keelrow.keeper.quorum.Membership;
import org.keelrow.keeper.quorum.Message;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.quorum.Promise;
import org.keelrow.keeper.quorum.Replica;
import org.keelrow.keeper.quorum.Status;
import org.keelrow.keeper.seal.Seal;
import org.keelrow.keeper.wire.Source;
import org.keelrow.keeper.wire.Writes;
import org.keelrow.net.Address;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import org.keelrow.protocol.store.Write;

/**
 * One keeper: the production acceptor and watchtower, hosted by the same contract as in a server.
 */
final class KeeperProcess implements Replica.Storage, Acceptor.Host, Source {
  /** The disk after one sync. Its committed entries are the first of that log. */
  private record Image(Replica.Stored stored, List<Entry> log) {}

  /** Changes at each crash and each start, so that what was on its way is lost. */
  int life;

  boolean up;
  final Endpoint endpoint;

  private final World world;
  private final Host host;
  private final Quorum quorum;

  private final String name;
  private final Dice dice;
  private final List<Image> images = new ArrayList<>();
  private final List<Runnable> afterSync = new ArrayList<>();
  private final Map<Endpoint, Pipe> toPeers = new HashMap<>();
  private final UnaryOperator<Message> told;
  private Replica replica;
  private Acceptor acceptor;
  private Lookout lookout;
  private List<Entry> log = new ArrayList<>();
  private Disk records = new Disk();

  KeeperProcess(World world, Host host, Quorum quorum, int index, boolean lies) {
    this.world = world;
    this.host = host;
    this.quorum = quorum;

    name = "keeper" + host.account + (char) ('a' + index);
    dice = world.dice.fork();
    told = lies ? new KeeperLies(dice, this::entries)::told : UnaryOperator.identity();
    endpoint =
        new Endpoint(Address.loopback(index), Fingerprint.parse(String.valueOf(index).repeat(64)));
    images.add(new Image(Replica.Stored.EMPTY, log));
    replica = new Replica(Replica.Stored.EMPTY, this);
    acceptor = new Acceptor(endpoint.fingerprint(), 0, replica, Quorum.KEY.proofs(), this);
    lookout = new Lookout(world, host.keepers, name, this::values);
    world.chain.watchers.add(block -> lookout.onBlock(block));
    world.clock.after(0, this::start);
    world.clock.after(
        dice.between(0, Quorum.TICK), () -> world.clock.every(Quorum.TICK, this::tick));
  }

  boolean isWhole() {
    return up && acceptor.status() == Status.CURRENT;
  }

  void crash() {
    world.trace.log(name, "is killed", "");
    up = false;
    life++;
    afterSync.clear();
    lookout.stop();
  }

  /** Returns where the log on that disk ends. */
  Position takeAnOldDisk() {
    int back = dice.below(Math.min(images.size(), dice.oneOf(2, 6, Integer.MAX_VALUE)));
    Image old = dice.percent(10) ? images.getFirst() : images.get(images.size() - 1 - back);
    images.add(old);
    Position head = new Replica(old.stored, this).head();
    world.trace.log(name, "gets an old disk, at", head);
    return head;
  }

  void start() {
    world.trace.log(name, "starts", "");
    up = true;
    life++;
    Image image = images.getLast();
    log = new ArrayList<>(image.log.subList(0, (int) image.stored.committed().seq()));
    records = replay(log);
    replica = new Replica(image.stored, this);
    long incarnation = dice.between(1, Long.MAX_VALUE / 2);
    acceptor =
        new Acceptor(endpoint.fingerprint(), incarnation, replica, Quorum.KEY.proofs(), this);
    acceptor.seed(quorum.endpoints());
    lookout = new Lookout(world, host.keepers, name, this::values);
    lookout.read(world.chain.ledger.snapshot(List.of(host.account)));
  }

  /** For a node that starts. */
  @Override
  public Message fetch(List<Position> after) throws IOException {
    if (!up) {
      throw new IOException("it is down");
    }
    if (!after.isEmpty()) {
      return told.apply(upload(new Message.Fetch(after)));
    }
    List<Write> sealFirst =
        records.all().stream().sorted(Comparator.comparing(one -> !Seal.isKey(one.key()))).toList();
    return told.apply(new Message.Copy(replica.committed(), 0, true, Writes.encode(sealFirst)));
  }

  @Override
  public void readCopy(Message.Copy first, PartSink sink) throws IOException, InterruptedException {
    sink.accept(first.writes());
  }

  /** It keeps entries and no copies, so this stands in for a refill by its node. */
  void refill(Position upTo) {
    if (up) {
      replica.onEntries(new Message.Entries(upTo, 0, quorum.logUpTo(upTo)));
    }
  }

  void fromNode(Message message, Consumer<Message.State> reply) {
    Message.State state =
        requireNonNull(
            message instanceof Message.Fence fence
                ? acceptor.onFence(fence)
                : acceptor.onAppend((Message.Append) message));
    whenSynced(() -> reply.accept((Message.State) told.apply(state)));
  }

  void onNodeGone() {
    acceptor.onNodeGone();
  }

  @Override
  public void promise(Promise promise) {}

  @Override
  public void blank(boolean blank) {}

  @Override
  public void append(Entry entry, long committed) {
    quorum.requireWritten(entry);
    whenSynced(() -> lookout.onSave(Writes.decode(entry.writes())));
  }

  @Override
  public void commit(Entry entry) {
    quorum.requireSaved(entry.position());
    log.add(entry);
    records.apply(Writes.decode(entry.writes()));
  }

  @Override
  public Membership membersIn(Entry entry) {
    return Seal.membersIn(entry);
  }

  @Override
  public boolean send(Endpoint peer, Message.Probe probe) {
    ask(
        peer,
        other -> other.acceptor.onProbe(endpoint.fingerprint(), probe),
        reply -> acceptor.onSummary(peer.fingerprint(), (Message.Summary) reply));
    return quorum.keeper(peer).up;
  }

  @Override
  public boolean pull(Endpoint peer) {
    Message.Fetch fetch = new Message.Fetch(replica.fetchAfter(null));
    ask(
        peer,
        other -> other.upload(fetch),
        reply -> replica.onEntries(Quorum.KEY.proofs().proven((Message.Entries) reply)));
    return true;
  }

  /** An unsaved write never hides an earlier value. */
  private List<byte[]> values(byte[] key) {
    return Stream.concat(
            Stream.of(records), replica.tail().stream().map(entry -> replay(List.of(entry))))
        .map(disk -> disk.get(key))
        .filter(Objects::nonNull)
        .toList();
  }

  private boolean tick() {
    if (up) {
      acceptor.tick();
    }
    return true;
  }

  private void ask(
      Endpoint peer, Function<KeeperProcess, Message> answer, Consumer<Message> onReply) {
    KeeperProcess other = quorum.keeper(peer);
    deliver(
        other,
        () -> {
          Message reply = other.told.apply(answer.apply(other));
          other.deliver(this, () -> onReply.accept(reply));
        });
  }

  /** It retains its whole log, so it never has to send a peer a copy. */
  private Message.Entries upload(Message.Fetch fetch) {
    List<Entry> all = entries();
    List<Entry> next = List.of();
    for (Position after : fetch.after().reversed()) {
      int at = (int) after.seq();
      if (at < all.size() && all.get(at).previous().equals(after)) {
        next = all.subList(at, all.size());
      }
    }
    return new Message.Entries(replica.head(), replica.committed().seq(), next);
  }

  private void deliver(KeeperProcess to, Runnable action) {
    int addressed = to.life;
    Runnable arrival =
        () -> {
          if (to.up && to.life == addressed) {
            action.run();
          }
        };
    Pipe pipe = toPeers.computeIfAbsent(to.endpoint, _ -> new Pipe(world.clock));
    whenSynced(() -> pipe.deliver(world.clock.now() + dice.between(1, 5), arrival));
  }

  private void whenSynced(Runnable action) {
    if (afterSync.isEmpty()) {
      int syncing = life;
      world.clock.after(dice.between(1, 5), () -> sync(syncing));
    }
    afterSync.add(action);
  }

  private void sync(int syncing) {
    if (life == syncing) {
      Replica.Stored stored = replica.stored();
      if (!stored.equals(images.getLast().stored)) {
        images.add(new Image(stored, log));
      }
      List<Runnable> actions = List.copyOf(afterSync);
      afterSync.clear();
      actions.forEach(Runnable::run);
    }
  }

  private List<Entry> entries() {
    return Stream.concat(log.stream(), replica.stored().tail().stream()).toList();
  }

  private static Disk replay(List<Entry> entries) {
    Disk disk = new Disk();
    entries.forEach(entry -> disk.apply(Writes.decode(entry.writes())));
    return disk;
  }
}
