package org.keelrow.sim;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.keelrow.protocol.party.Preload;
import org.keelrow.protocol.party.Setup;
import org.keelrow.protocol.party.core.InvitationRoom;
import org.keelrow.protocol.store.Write;

/** A standby of a party's saved records, for the party's next life to start from. */
final class WarmCopy {
  /** What its own disk holds when the takeover is due. */
  enum Age {
    /** It has followed each save. */
    CURRENT,
    /** It indexed the records of an earlier time, and reads all changes since in one run. */
    OLD,
    /** It copies all records, and indexes them as they are at that moment. */
    EMPTY
  }

  private final World world;
  private final Age age;
  private final InvitationRoom room;
  private final Disk own;
  private final Preload preload;

  WarmCopy(World world, Host host, Disk saved, Age age) {
    this.world = world;
    this.age = age;
    this.room = new InvitationRoom(() -> host.room);
    this.own = age == Age.CURRENT ? saved : age == Age.OLD ? saved.copy() : new Disk();
    this.preload = index(saved);
  }

  /** One party in three has one. */
  static Setup takeOver(World world, Host host, Disk disk, Setup cold) {
    WarmCopy ready = disk.standby;
    long draw = world.plan.seed() / 10 + host.account;
    disk.standby =
        draw % 3 == 0
            ? new WarmCopy(world, host, disk, Age.values()[Math.floorMod(draw / 3, 3)])
            : null;
    return ready == null
        ? cold
        : cold.with(ready.room).from(ready.catchUp(disk).take(host.account));
  }

  /** The second argument saves these writes. */
  void onWrites(List<Write> writes, Runnable save) {
    if (age == Age.CURRENT) {
      preload.onWrites(writes, save);
    } else {
      save.run();
    }
  }

  private Preload catchUp(Disk saved) {
    List<Write> missed =
        Stream.concat(
                saved.all().stream()
                    .filter(now -> !Arrays.equals(now.value(), own.peek(now.key()))),
                own.all().stream()
                    .filter(old -> saved.peek(old.key()) == null)
                    .map(old -> new Write(old.key(), null)))
            .toList();
    if (age == Age.EMPTY) {
      own.apply(missed);
      return index(saved);
    }
    preload.onWrites(missed, () -> own.apply(missed));
    return preload;
  }

  private Preload index(Disk saved) {
    return new Preload(world.plan.params(), own.uncounted(), saved, room);
  }
}
