package org.keelrow.sim;

import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.message.ChannelMessage;
import org.keelrow.protocol.message.ContractMessage;
import org.keelrow.protocol.message.LeaseMessage;

/**
 * Pauses a node between its signature on a version and the write that shows it. That takes a few
 * ticks, so a fault at a random moment seldom hits it.
 */
final class Pauses {
  private final World world;
  private final Dice dice;
  private long lastEndsAt;

  Pauses(World world) {
    this.world = world;
    dice = new Dice(world.plan.seed() + 17);
  }

  void schedule() {
    world.wires.readers.add(this::onArrival);
  }

  private void onArrival(Wires.Letter letter) {
    int chance =
        switch (letter.message()) {
          case LeaseMessage.Signatures(_, var signed) when !world.plan.isHub(letter.to()) ->
              signed.version() instanceof LeaseVersion.Active term && term.number() == 1 ? 4 : 60;
          case LeaseMessage.Signatures _, ChannelMessage.Propose _, ContractMessage.Propose _ -> 1;
          default -> 0;
        };
    long now = world.clock.now();
    if (now < lastEndsAt || !world.plan.isHonest(letter.to()) || !dice.percent(chance)) {
      return;
    }
    Host host = world.host(letter.to());
    long from = now + dice.between(0, dice.oneOf(1, 1, 4) * (host.saveTicks + host.workTicks) + 4);
    long window = world.window() * Clock.BLOCK;
    long ticks = dice.between(1, 3 * window) + dice.oneOf(0, 4, 7) * window;
    // Only a long pause lets a hand-off overtake the close. A quarter try short ones too.
    if (letter.message() instanceof LeaseMessage.Signatures(_, var signed)
        && signed.version() instanceof LeaseVersion.Closed
        && world.plan.seed() / 10 % 4 != 3) {
      ticks = Math.max(ticks, 7 * window);
    }
    long until = Math.min(from + ticks, world.plan.blocks() * Clock.BLOCK - host.feedTicks);
    if (from < until) {
      lastEndsAt = until;
      world.clock.at(from, () -> host.pause(until - from));
    }
  }
}
