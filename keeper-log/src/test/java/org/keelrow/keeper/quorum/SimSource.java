package org.keelrow.keeper.quorum;

import java.io.IOException;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.keelrow.keeper.quorum.Message.Copy;
import org.keelrow.keeper.wire.Source;

/** A connection for bulk data, from a keeper's or node's machine to a keeper. */
record SimSource(Simulation world, int from, BooleanSupplier alive, SimKeeper keeper)
    implements Source {
  /** Unwinds a thread whose process died while it waited. */
  static final class Killed extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  static void requireAlive(boolean alive) {
    if (!alive) {
      throw new Killed();
    }
  }

  @Override
  public Message fetch(List<Position> after) throws IOException {
    Message reply = reach().serve(after);
    world.clock.block();
    requireAlive(alive.getAsBoolean());
    return reply;
  }

  @Override
  public void readCopy(Copy first, PartSink sink) throws IOException, InterruptedException {
    sink.accept(first.writes());
    world.clock.block();
    requireAlive(alive.getAsBoolean());
  }

  @Override
  public void push(Copy part) throws IOException {
    KeeperProcess to = reach();
    to.catchUp(new SimSource(world, from, to::isAlive, keeper), catchUp -> catchUp.copy(part));
  }

  private KeeperProcess reach() throws IOException {
    KeeperProcess process = keeper.process;
    if (process == null
        || keeper.busyUntil > world.clock.now()
        || world.pipe(from, keeper.index).isStalled()
        || world.pipe(keeper.index, from).isStalled()
        || (from < world.keepers.size() && !process.admits(world.keepers.get(from)))) {
      throw new IOException("it does not answer");
    }
    return process;
  }
}
