package org.keelrow.keeper.disk;

import java.util.concurrent.CompletableFuture;

/** Until it is closed, a vault's records show nothing more that is committed. */
public final class Backlog implements AutoCloseable {
  private final CompletableFuture<Boolean> end = new CompletableFuture<>();

  /** On the vault's loop. */
  public Backlog(Vault vault) {
    vault.afterCommits(end::join);
  }

  @Override
  public void close() {
    end.complete(true);
  }
}
