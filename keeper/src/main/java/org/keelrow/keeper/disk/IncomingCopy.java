package org.keelrow.keeper.disk;

import java.util.List;
import org.keelrow.keeper.wire.Writes;

/** A full copy of a node's records, built in a space of its own. Closing drops it unless kept. */
public final class IncomingCopy implements AutoCloseable {
  private final Database database;
  private final int space;
  private List<Integer> accounts = List.of();
  private volatile boolean kept;

  IncomingCopy(Database database, int space) {
    this.database = database;
    this.space = space;
  }

  public void add(byte[] run) {
    database.write(
        batch -> {
          for (Writes writes = new Writes(run); writes.next(); ) {
            batch.put(space, writes.key(), writes.value());
          }
        });
  }

  /** Puts it on disk, which it must be before {@link Vault#install}. */
  public void finish() {
    database.flush();
    accounts = database.accounts(space);
  }

  @Override
  public void close() {
    if (!kept) {
      database.write(batch -> batch.drop(space));
    }
  }

  int keep() {
    kept = true;
    return space;
  }

  List<Integer> accounts() {
    return accounts;
  }
}
