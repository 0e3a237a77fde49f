package org.keelrow.node;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.client.StandbyState;
import org.keelrow.net.Problem;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Store;
import org.keelrow.protocol.store.Write;

/**
 * Keeps in the log whether the node has a second copy, since a config may come from a backup that
 * is older than that. Only a copy whose own config has named another can take the record back.
 */
final class Pairing {
  private static final byte[] KEY = Records.key(Records.LOG_ACCOUNT, Records.Kind.BOOKMARK, 1);

  private final Host host;
  private final NodeData data;
  private final Saver saver;
  private CompletableFuture<?> saving = CompletableFuture.completedFuture(null);
  private volatile boolean isLogged;
  private volatile boolean isUnnamed;

  Pairing(Host host, NodeData data, Saver saver) {
    this.host = host;
    this.data = data;
    this.saver = saver;
  }

  /** Once the log is open. */
  void read(Store store) {
    isLogged = store.get(KEY) != null;
  }

  /** One thread then calls it about once a second. It does not block. */
  void turn() {
    if (!saving.isDone()) {
      return;
    }
    boolean isNamed = host.otherCopy() != null;
    isUnnamed = isLogged && !isNamed && !data.wasPaired();
    if (isNamed != isLogged && !isUnnamed) {
      saving =
          saver
              .save(new Write(KEY, isNamed ? Records.begin(null).toBytes() : null))
              .thenRun(() -> isLogged = isNamed);
    }
  }

  /** Whether no other copy can go on with the log, which must still be open. */
  boolean isOnlyCopy() {
    return host.otherCopy() == null && !isLogged && saver.standby() == StandbyState.ABSENT;
  }

  @Nullable Problem problem() {
    return isUnnamed
        ? Problem.warning(
            "standby_unnamed",
            "has had a standby that its config does not name. Give its address as standby.address")
        : null;
  }
}
