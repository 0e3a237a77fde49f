package org.keelrow.keeper.quorum;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.client.CatchUp;
import org.keelrow.keeper.quorum.Message.Append;
import org.keelrow.keeper.quorum.Message.Copy;
import org.keelrow.keeper.quorum.Message.Fence;
import org.keelrow.keeper.quorum.Message.Probe;
import org.keelrow.keeper.quorum.Message.State;
import org.keelrow.keeper.quorum.Message.Summary;
import org.keelrow.keeper.seal.Seal;
import org.keelrow.keeper.wire.Source;
import org.keelrow.keeper.wire.Writes;
import org.keelrow.net.Endpoint;
import org.keelrow.protocol.store.Write;

/** One life of a keeper: the shipped acceptor, replica and catch-up, on a simulated machine. */
final class KeeperProcess implements Replica.Storage, Acceptor.Host, CatchUp.Disk {
  /** What a catch-up's thread does. */
  interface Job {
    void run(CatchUp catchUp) throws IOException, InterruptedException;
  }

  final Replica replica;
  final Acceptor acceptor;
  final List<SimKeeper.Image> unsynced = new ArrayList<>();

  private final Simulation world;
  private final SimClock clock;
  private final SimKeeper machine;
  private final List<Runnable> afterSync = new ArrayList<>();
  private long retained;
  private Position checkpoint;
  private boolean asCopied;
  private boolean damaged;
  private boolean pulling;

  KeeperProcess(Simulation world, SimKeeper machine) {
    this.world = world;
    this.clock = world.clock;
    this.machine = machine;
    SimKeeper.Image disk = machine.images.getLast();
    retained = disk.retained();
    checkpoint = disk.checkpoint();
    asCopied = disk.asCopied();
    damaged = disk.damaged();
    replica = new Replica(disk.stored(), this);
    acceptor =
        new Acceptor(
            machine.endpoint.fingerprint(),
            clock.random.nextLong(),
            replica,
            CheapSignatures.PROOFS,
            this);
    acceptor.seed(world.wanted);
    replica.setCondition(Replica.Condition.UNCHECKED);
    clock.after(
        clock.between(0, clock.percent(10) ? 1000 : 10),
        () -> replica.setCondition(damaged ? Replica.Condition.DAMAGED : Replica.Condition.SOUND));
    clock.everyTick(this::tick);
  }

  boolean isAlive() {
    return equals(machine.process);
  }

  void fromNode(Message message, Consumer<State> reply) {
    State state =
        message instanceof Fence fence
            ? acceptor.onFence(fence)
            : acceptor.onAppend((Append) message);
    State told =
        machine.liar == null
            ? requireNonNull(state)
            : machine.liar.toNode(message, requireNonNull(state));
    whenSynced(() -> Optional.ofNullable(told).ifPresent(reply));
  }

  void fromStandby(Message message, Consumer<Message> reply) {
    if (isAlive() && message instanceof Message.Watch watch) {
      Message.Report truth = acceptor.onWatch(watch);
      Message.Report told = machine.liar == null ? truth : machine.liar.toStandby(truth);
      whenSynced(() -> Optional.ofNullable(told).ifPresent(reply));
    } else if (isAlive()) {
      reply.accept(serve(((Message.Fetch) message).after()));
    }
  }

  Message serve(List<Position> after) {
    sync();
    Message reply =
        world.log.serve(after, retained, checkpoint, replica.committed().seq(), replica.head());
    if (reply instanceof Copy) {
      clock.after(clock.between(1, 300), () -> checkpoint = replica.committed());
      reply = damaged ? SimLiar.tampered(reply) : reply;
    }
    return machine.liar == null ? reply : machine.liar.serve(after, reply);
  }

  void catchUp(Source from, Job job) {
    try {
      job.run(new CatchUp(this, CheapSignatures.PROOFS, from));
    } catch (CatchUp.Forked | InterruptedException e) {
      throw new AssertionError("a keeper found a fork", e);
    } catch (IOException e) {
      world.trace(machine, e);
    } catch (SimSource.Killed e) {
      world.trace(machine, "died while it caught up");
    }
  }

  @Override
  public boolean send(Endpoint peer, Probe probe) {
    SimKeeper other = world.keeper(peer);
    KeeperProcess to = other.process;
    Pipe pipe = world.pipe(machine.index, other.index);
    if (to == null || (pipe.isStalled() && world.noticesSilence)) {
      return false;
    }
    whenSynced(() -> pipe.send(() -> to.onProbe(this, probe)));
    return true;
  }

  @Override
  public boolean pull(Endpoint peer) {
    if (pulling) {
      return false;
    }
    pulling = true;
    clock.after(
        0,
        () -> {
          catchUp(
              new SimSource(world, machine.index, this::isAlive, world.keeper(peer)), CatchUp::run);
          pulling = false;
        });
    return true;
  }

  boolean admits(SimKeeper peer) {
    return isAlive() && acceptor.peers().contains(peer.endpoint);
  }

  @Override
  public void promise(Promise promise) {
    write();
  }

  @Override
  public void blank(boolean blank) {
    machine.bad |= blank;
    write();
  }

  @Override
  public void append(Entry entry, long committed) {
    world.log.requireWritten(entry);
    write();
  }

  @Override
  public void commit(Entry entry) {
    SavedLog.check(
        world.log.leadsTo(entry.position(), world.log.saved()),
        "a keeper committed an entry that is not saved");
    asCopied = false;
    write();
  }

  @Override
  public Membership membersIn(Entry entry) {
    return Seal.membersIn(entry);
  }

  @Override
  public <T> T call(Function<Replica, T> task) {
    if (clock.percent(10)) {
      clock.block();
    }
    SimSource.requireAlive(isAlive());
    return task.apply(replica);
  }

  @Override
  public @Nullable Seal seal() {
    List<Write> records = world.log.recordsAt(replica.committed());
    return records.isEmpty() ? null : Seal.decode(requireNonNull(records.getFirst().value()));
  }

  @Override
  public Position saved() {
    Seal seal = seal();
    if (seal == null || (asCopied && seal.saved() == 0)) {
      return Position.START;
    }
    return asCopied ? new Position(seal.epoch(), seal.saved()) : replica.committed();
  }

  @Override
  public boolean hasRoomFor(List<Entry> entries) {
    return true;
  }

  @Override
  public void keepRecordsAside() {}

  @Override
  public CatchUp.Incoming beginCopy(long bytes) {
    List<Write> records = new ArrayList<>();
    return new CatchUp.Incoming() {
      @Override
      public void add(byte[] run) {
        records.addAll(Writes.decode(run));
      }

      @Override
      public void finish() {}

      @Override
      public void install(Position at, Membership members) {
        world.log.requireState(at, records);
        retained = at.seq();
        checkpoint = at;
        asCopied = true;
        damaged = false;
        write();
      }

      @Override
      public void close() {}
    };
  }

  private void onProbe(KeeperProcess from, Probe probe) {
    if (!admits(from.machine)) {
      return;
    }
    Summary truth = acceptor.onProbe(from.machine.endpoint.fingerprint(), probe);
    Summary told = machine.liar == null ? truth : machine.liar.toPeer(probe, truth);
    if (told != null) {
      whenSynced(
          () ->
              world
                  .pipe(machine.index, from.machine.index)
                  .send(() -> from.onSummary(machine, told)));
    }
  }

  private void onSummary(SimKeeper from, Summary summary) {
    if (isAlive()) {
      acceptor.onSummary(from.endpoint.fingerprint(), summary);
    }
  }

  private boolean tick() {
    if (isAlive()) {
      acceptor.tick();
      if (clock.percent(2)) {
        retained = checkpoint.seq();
        checkpoint = replica.committed();
      }
    }
    return isAlive();
  }

  private void write() {
    unsynced.add(new SimKeeper.Image(replica.stored(), retained, checkpoint, asCopied, damaged));
    whenSynced(() -> {});
  }

  private void whenSynced(Runnable action) {
    if (unsynced.isEmpty()) {
      action.run();
      return;
    }
    if (afterSync.isEmpty()) {
      clock.after(clock.between(1, clock.percent(3) ? 200 : 4), this::sync);
    }
    afterSync.add(action);
  }

  private void sync() {
    if (isAlive() && !unsynced.isEmpty()) {
      machine.images.add(unsynced.getLast());
      unsynced.clear();
      afterSync.forEach(Runnable::run);
      afterSync.clear();
    }
  }
}
