package org.keelrow.keeper.quorum;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.quorum.Message.Append;
import org.keelrow.keeper.quorum.Message.Copy;
import org.keelrow.keeper.quorum.Message.Entries;
import org.keelrow.keeper.quorum.Message.Fence;
import org.keelrow.keeper.quorum.Message.Fetch;
import org.keelrow.keeper.quorum.Message.Probe;
import org.keelrow.keeper.quorum.Message.Summary;

/** A {@link Replica} with a simulated disk, doing what the keeper server does around it. */
class SimKeeper implements Replica.Storage {
  private static final int RETAINED_ENTRIES = 6;

  private final Random random;
  private final SavedLog referee;
  private final List<Replica.Stored> disks = new ArrayList<>(List.of(Replica.Stored.EMPTY));
  private final List<Runnable> afterSync = new ArrayList<>();
  private final @Nullable Position[] fetched = new Position[Replica.PEERS];
  private final @Nullable Position[] offered = new Position[Replica.PEERS];
  private final List<List<Entry>> afterOffered = List.of(new ArrayList<>(), new ArrayList<>());
  final List<Pipe> toPeers = new ArrayList<>();
  Replica replica;

  /** From the loss of its disk until it has caught up. */
  boolean damaged;

  SimKeeper(Random random, SavedLog referee) {
    this.random = random;
    this.referee = referee;
    this.replica = restarted();
  }

  void crash(boolean loseDisk) {
    if (loseDisk) {
      damaged = true;
      disks.add(disks.get(random.nextInt(disks.size())));
    }
    afterSync.clear();
    replica = restarted();
  }

  void emptyDisk() {
    disks.add(Replica.Stored.EMPTY);
  }

  void sync() {
    if (!replica.stored().equals(disks.getLast())) {
      disks.add(replica.stored());
    }
    damaged &= !replica.counts();
    replica.shared().forEach(entry -> referee.onShown(entry.position()));
    afterSync.forEach(Runnable::run);
    afterSync.clear();
  }

  void tick() {
    replica.tick();
    if (!replica.isInStep() || replica.isUnsureOfPeers() || random.nextInt(10) == 0) {
      replica
          .nextSource()
          .ifPresent(peer -> toPeers.get(peer).send(new Fetch(replica.fetchAfter(fetched[peer]))));
      List<Probe> probes = replica.probes();
      for (int peer = 0; peer < Replica.PEERS; peer++) {
        sendAfterSync(peer, probes.get(peer));
      }
    }
  }

  void fromNode(Message message, Consumer<Message> reply) {
    if (message instanceof Message.Sent sent) {
      replica.onSent(sent);
      return;
    }
    if (message instanceof Copy refill) {
      onCopy(refill);
      return;
    }
    Message state =
        message instanceof Fence fence
            ? replica.onFence(fence)
            : replica.onAppend((Append) message);
    afterSync.add(() -> reply.accept(told(state)));
  }

  void fromPeer(int peer, Message message) {
    switch (message) {
      case Probe probe -> {
        Summary summary = replica.onProbe(peer, probe);
        if (summary != null) {
          sendAfterSync(peer, summary);
        }
      }
      case Summary summary -> replica.onSummary(peer, summary, referee);
      case Fetch fetch -> sendAfterSync(peer, upload(fetch));
      case Copy copy -> {
        onCopy(copy);
        askWhatFollows(peer, copy.position());
      }
      case Entries entries -> {
        goBackIfPassedBy(peer, referee.proven(entries).entries());
        if (replica.onEntries(referee.proven(entries))) {
          fetched[peer] = entries.entries().getLast().position();
        }
      }
      default -> throw new AssertionError(message);
    }
  }

  /** What it sends in place of a message. */
  Message told(Message truth) {
    return truth;
  }

  /** Whether a node that reads from it gets as far as it claimed. */
  boolean shows(Position claim) {
    return !claim.isAfter(replica.head());
  }

  @Override
  public void promise(Promise promise) {}

  @Override
  public void append(Entry entry, long committed) {}

  @Override
  public void commit(Entry entry) {
    referee.require(entry.position());
  }

  private Replica restarted() {
    return new Replica(random.nextLong(), disks.getLast(), this);
  }

  private void sendAfterSync(int peer, Message message) {
    Consumer<Message> connection = toPeers.get(peer).connection();
    afterSync.add(() -> connection.accept(told(message)));
  }

  private void onCopy(Copy copy) {
    if (referee.wasWritten(copy.position()) && replica.wantsCopy(copy.position())) {
      replica.onCopy(copy.position());
    }
  }

  private void askWhatFollows(int peer, Position copy) {
    if (replica.committed().isAfter(copy)) {
      offered[peer] = copy;
      afterOffered.get(peer).clear();
      toPeers.get(peer).send(new Fetch(List.of(copy)));
    }
  }

  private void goBackIfPassedBy(int peer, List<Entry> next) {
    Position copy = offered[peer];
    List<Entry> after = afterOffered.get(peer);
    if (copy == null
        || next.isEmpty()
        || !next.getFirst()
            .previous()
            .equals(after.isEmpty() ? copy : after.getLast().position())) {
      return;
    }
    after.addAll(next);
    if (replica.isPassedBy(copy, after)) {
      replica.restartFrom(copy);
      replica.onEntries(new Entries(copy, 0, List.copyOf(after)));
    } else if (!after.getLast().position().isAfter(replica.head())) {
      toPeers.get(peer).send(new Fetch(List.of(after.getLast().position())));
    }
  }

  private Message upload(Fetch fetch) {
    long committed = replica.committed().seq();
    List<Entry> retained = new ArrayList<>();
    for (Position at = replica.committed();
        !at.equals(Position.START) && retained.size() <= RETAINED_ENTRIES;
        at = retained.getFirst().previous()) {
      retained.addFirst(referee.entry(at));
    }
    retained.addAll(replica.stored().tail());
    for (Position after : fetch.after()) {
      List<Entry> next =
          retained.stream().dropWhile(entry -> !entry.previous().equals(after)).limit(3).toList();
      if (!next.isEmpty() || after.equals(replica.head())) {
        return new Entries(replica.head(), committed, next);
      }
    }
    return new Copy(replica.committed(), 0, true, new byte[0]);
  }
}
