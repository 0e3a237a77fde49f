package org.keelrow.sim;

import org.keelrow.protocol.party.Preload;
import org.keelrow.protocol.party.Setup;
import org.keelrow.protocol.party.core.InvitationRoom;

/** A standby that follows a party's saved records, for the party's next life to start from. */
record WarmCopy(InvitationRoom room, Preload preload) {
  /** One party in three has one. */
  static Setup takeOver(World world, Host host, Disk disk, Setup cold) {
    WarmCopy ready = disk.standby;
    if ((world.plan.seed() / 10 + host.account) % 3 == 0) {
      InvitationRoom room = new InvitationRoom(() -> host.room);
      disk.standby =
          new WarmCopy(room, new Preload(world.plan.params(), disk.uncounted(), disk, room));
    }
    return ready == null ? cold : cold.with(ready.room).from(ready.preload.take(host.account));
  }
}
