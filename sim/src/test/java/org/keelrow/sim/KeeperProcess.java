package org.keelrow.sim;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.keelrow.keeper.quorum.Entry;
import org.keelrow.keeper.quorum.Message;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.quorum.Promise;
import org.keelrow.keeper.quorum.Replica;
import org.keelrow.keeper.quorum.Writer;
import org.keelrow.keeper.seal.Seal;
import org.keelrow.keeper.wire.Source;
import org.keelrow.keeper.wire.Writes;
import org.keelrow.protocol.store.Write;

/**
 * One keeper: the production replica and watchtower, hosted by the same contract as in a server.
 */
final class KeeperProcess implements Replica.Storage, Source {
  /** The disk after one sync. Its committed entries are the first of that log. */
  private record Image(Replica.Stored stored, List<Entry> log) {}

  /** Changes at each crash and each start, so that what was on its way is lost. */
  int life;

  boolean up;

  private final World world;
  private final Host host;
  private final Quorum quorum;
  private final int index;
  private final String name;
  private final Dice dice;
  private final List<Image> images = new ArrayList<>();
  private final List<Runnable> afterSync = new ArrayList<>();
  private final List<Pipe> toPeers;
  private final UnaryOperator<Message> told;
  private Replica replica;
  private Lookout lookout;
  private List<Entry> log = new ArrayList<>();
  private Disk records = new Disk();
  private long writerHeardAt = -Clock.BLOCK;
  private long age;

  KeeperProcess(World world, Host host, Quorum quorum, int index, boolean lies) {
    this.world = world;
    this.host = host;
    this.quorum = quorum;
    this.index = index;
    name = "keeper" + host.account + (char) ('a' + index);
    dice = world.dice.fork();
    told = lies ? new KeeperLies(dice, this::entries)::told : UnaryOperator.identity();
    toPeers = List.of(new Pipe(world.clock), new Pipe(world.clock));
    images.add(new Image(Replica.Stored.EMPTY, log));
    replica = new Replica(0, Replica.Stored.EMPTY, this);
    lookout = new Lookout(world, host.keepers, name, this::values);
    world.chain.watchers.add(block -> lookout.onBlock(block));
    world.clock.after(0, this::start);
    world.clock.after(
        dice.between(0, Quorum.TICK), () -> world.clock.every(Quorum.TICK, this::tick));
  }

  boolean isWhole() {
    return up && replica.counts();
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
    Position head = new Replica(0, old.stored, this).head();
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
    replica = new Replica(dice.between(1, Long.MAX_VALUE / 2), image.stored, this);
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
    writerHeardAt = world.clock.now();
    if (message instanceof Message.Sent sent) {
      replica.onSent(sent);
      return;
    }
    Message.State state =
        message instanceof Message.Fence fence
            ? replica.onFence(fence)
            : replica.onAppend((Message.Append) message);
    whenSynced(() -> reply.accept((Message.State) told.apply(state)));
  }

  void onNodeGone() {
    writerHeardAt = -Clock.BLOCK;
  }

  @Override
  public void promise(Promise promise) {}

  @Override
  public void append(Entry entry, long committed) {
    quorum.requireWritten(entry);
  }

  @Override
  public void commit(Entry entry) {
    quorum.requireSaved(entry.position());
    log.add(entry);
    List<Write> writes = Writes.decode(entry.writes());
    records.apply(writes);
    lookout.onSave(writes);
  }

  @Override
  public void share() {
    whenSynced(
        () -> replica.shared().forEach(entry -> lookout.onSave(Writes.decode(entry.writes()))));
  }

  private List<byte[]> values(byte[] key) {
    return Stream.of(records.get(key), replay(replica.shared()).get(key))
        .filter(Objects::nonNull)
        .toList();
  }

  private boolean tick() {
    if (!up) {
      return true;
    }
    replica.tick();
    boolean fed = world.clock.now() - writerHeardAt <= Clock.BLOCK;
    if (!fed) {
      replica.onWriterSilent();
    }
    if (!replica.isInStep()) {
      replica
          .nextSource()
          .ifPresent(peer -> send(peer, new Message.Fetch(replica.fetchAfter(null))));
    }
    boolean settled =
        fed
            ? replica.isInStep()
            : replica.counts() && replica.shared().size() == replica.stored().tail().size();
    if (++age % 10 == 0 || !settled || replica.isUnsureOfPeers()) {
      List<Message.Probe> probes = replica.probes();
      for (int peer = 0; peer < Replica.PEERS; peer++) {
        send(peer, probes.get(peer));
      }
    }
    return true;
  }

  private void fromPeer(int peer, Message message) {
    switch (message) {
      case Message.Probe probe -> {
        Message.Summary summary = replica.onProbe(peer, probe);
        if (summary != null) {
          send(peer, summary);
        }
      }
      case Message.Summary summary -> replica.onSummary(peer, summary, Quorum.PROOFS);
      case Message.Fetch fetch -> send(peer, upload(fetch));
      case Message.Entries entries -> replica.onEntries(Quorum.PROOFS.proven(entries));
      default -> throw new AssertionError(message);
    }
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

  private void send(int peer, Message message) {
    KeeperProcess to = quorum.keepers.get((index + peer + 1) % Writer.KEEPERS);
    int addressed = to.life;
    Runnable arrival =
        () -> {
          if (to.up && to.life == addressed) {
            to.fromPeer(1 - peer, told.apply(message));
          }
        };
    whenSynced(() -> toPeers.get(peer).deliver(world.clock.now() + dice.between(1, 5), arrival));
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
