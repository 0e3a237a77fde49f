package org.keelrow.sim;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.keelrow.keeper.client.LastSave;
import org.keelrow.keeper.quorum.Entry;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.seal.Junction;
import org.keelrow.keeper.seal.LogKey;
import org.keelrow.keeper.seal.Seal;
import org.keelrow.keeper.wire.Writes;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Identity;
import org.keelrow.protocol.store.Write;

/**
 * One party's four keepers, each with the production acceptor, and the referee of their log: all
 * that anyone takes to be saved must be one history. In some schedules one of them lies.
 */
final class Quorum {
  /** Clock ticks between the timers of a node or a keeper. */
  static final long TICK = Clock.BLOCK / 10;

  /** No schedule depends on which key it is. */
  static final LogKey KEY = new LogKey(Identity.generate());

  private static final int KEEPERS = 4;

  final List<KeeperProcess> keepers;

  /** How often a keeper started on an old disk that lacked something saved. */
  int savesRolledBack;

  int nodesStarted;

  private final World world;
  private final Host host;
  private final Dice dice;
  private final NodeDisk firstDisk = new NodeDisk();

  private final Map<Position, Entry> written = new HashMap<>();
  private final List<Position> saved = new ArrayList<>(List.of(Position.START));

  Quorum(World world, Host host) {
    this.world = world;
    this.host = host;
    dice = world.dice.fork();
    int liar = dice.below(2 * KEEPERS);
    keepers =
        IntStream.range(0, KEEPERS)
            .mapToObj(index -> new KeeperProcess(world, host, this, index, index == liar))
            .toList();
    firstDisk.noteLastSave(LastSave.ofNewLog(KEY.id(), endpoints()).encode());
  }

  /**
   * Stops one keeper or several at once, which lose what they had not synced. One of them may come
   * back on an old disk, if the last that did has caught up. Only one at a time is away for long.
   */
  void strike(long ticks) {
    if (!keepers.stream().allMatch(KeeperProcess::isWhole)) {
      return;
    }
    List<KeeperProcess> struck = dice.shuffled(keepers).subList(0, dice.oneOf(1, 1, 1, 2, 3, 4));
    for (KeeperProcess keeper : struck) {
      keeper.crash();
      if (keeper.equals(struck.getFirst()) && dice.percent(70)) {
        savesRolledBack += saved.getLast().isAfter(keeper.takeAnOldDisk()) ? 1 : 0;
      }
      long most = struck.size() == 1 ? ticks : Math.min(ticks, 2 * TICK);
      world.clock.after(dice.between(1, most), keeper::start);
    }
  }

  /** A node keeps the disk with which it joined until its log has begun. */
  NodeDisk nodeDisk() {
    return saved.size() > 1 ? new NodeDisk() : firstDisk;
  }

  List<Endpoint> endpoints() {
    return keepers.stream().map(keeper -> keeper.endpoint).toList();
  }

  KeeperProcess keeper(Endpoint endpoint) {
    return keepers.get(endpoint.address().port());
  }

  void onWritten(Entry entry) {
    written.put(entry.position(), entry);
  }

  /** A node has learnt that its log is saved up to here. */
  void onSaved(Position position) {
    if (position.seq() >= saved.size()) {
      Entry entry = requireNonNull(written.get(position));
      onSaved(entry.previous());
      saved.add(position);
      host.keepers.save(
          Writes.decode(entry.writes()).stream()
              .filter(write -> !Seal.isKey(write.key()) && Junction.of(write.key()) == null)
              .map(KEY.cipher()::open)
              .toList());
    }
    requireSaved(position);
  }

  /** The entries that lead to a position. */
  List<Entry> logUpTo(Position end) {
    List<Entry> log = new ArrayList<>();
    for (Position at = end; !at.equals(Position.START); at = log.getLast().previous()) {
      log.add(requireNonNull(written.get(at)));
    }
    return log.reversed();
  }

  void requireWritten(Entry entry) {
    Entry real = written.get(entry.position());
    Check.SAVES_KEPT.that(
        real != null && Arrays.equals(real.writes(), entry.writes()),
        "a keeper of %s took a forged entry at %s",
        host,
        entry.position());
  }

  /** A node that has restored must hold all that is saved, and nothing else. */
  void requireWhole(Disk restored) {
    List<Write> ofParty =
        restored.all().stream().filter(write -> Junction.of(write.key()) == null).toList();
    Check.SAVES_KEPT.that(
        Arrays.equals(Writes.encode(ofParty), Writes.encode(host.keepers.disk.all())),
        "%s restored records that it never had together",
        host);
  }

  void requireSaved(Position position) {
    Check.SAVES_KEPT.that(
        position.seq() < saved.size() && saved.get((int) position.seq()).equals(position),
        "the keepers of %s went on from %s, and had saved up to %s",
        host,
        position,
        saved.getLast());
  }
}
