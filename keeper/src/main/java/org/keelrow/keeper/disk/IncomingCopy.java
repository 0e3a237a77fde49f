package org.keelrow.keeper.disk;

import java.util.List;

/** A full copy of a node's records, built in a space of its own. Closing drops it unless kept. */
public final class IncomingCopy implements AutoCloseable {
  private final Database database;
  private final int space;
  private final long stageBytes;
  private final Stage stage = new Stage();
  private List<Integer> accounts = List.of();
  private volatile boolean kept;

  IncomingCopy(Database database, int space, Limits limits) {
    this.database = database;
    this.space = space;
    this.stageBytes = limits.copyBytes();
  }

  public void add(byte[] run) {
    stage.add(space, run);
    if (stage.bytes() >= stageBytes) {
      store();
    }
  }

  /** Puts it on disk, which it must be before {@link Vault#install}. */
  public void finish() {
    store();
    accounts = database.accounts(space);
  }

  @Override
  public void close() {
    if (!kept) {
      database.commit(List.of(), List.of(space));
    }
  }

  int keep() {
    kept = true;
    return space;
  }

  List<Integer> accounts() {
    return accounts;
  }

  private void store() {
    database.add(stage, _ -> {});
    stage.clear();
  }
}
