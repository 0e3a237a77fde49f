package org.keelrow.sim;

import java.util.List;
import java.util.stream.Stream;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.party.Packable;
import org.keelrow.protocol.store.Archive;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Write;

/** Honest nodes pack all that the production rule lets them, as soon as they look. */
final class Packers {
  private final World world;
  private final Dice dice;

  Packers(World world) {
    this.world = world;
    dice = world.dice.fork();
  }

  void schedule() {
    for (Host host : world.honest()) {
      world.clock.every(
          dice.between(2 * Clock.BLOCK, 2 * world.window() * Clock.BLOCK),
          () -> {
            pack(host);
            return world.clock.now() < world.plan.blocks() * Clock.BLOCK;
          });
    }
  }

  private void pack(Host host) {
    Disk live = host.keepers.disk;
    var finder =
        new Packable.Finder(host.archive.behind(() -> live), world.plan.params(), host.rules);
    List<List<Write>> groups =
        Archive.BY_KEY.stream()
            .sorted()
            .map(kind -> Records.prefix(host.account, kind))
            .flatMap(prefix -> Records.page(live, prefix, prefix, 1000).stream())
            .flatMap(record -> Stream.ofNullable(finder.find(record, 0)))
            .filter(one -> one.isDue(world.height()))
            .map(Packable::records)
            .toList();
    if (!groups.isEmpty()) {
      groups.forEach(host.archive.records::apply);
      host.command(Host.OWN_TICKET, "", new Command.DropPacked(groups));
    }
  }
}
