package org.keelrow.node;

import java.time.Duration;
import org.keelrow.keeper.client.Restore;
import org.keelrow.keeper.client.Takeover;
import org.keelrow.keeper.seal.LogKey;
import org.keelrow.net.Identity;
import org.keelrow.net.ProcessConfig;
import org.keelrow.net.Transport;
import org.keelrow.node.store.LateSaves;
import org.keelrow.node.store.RocksCache;
import org.keelrow.node.store.WriteBehindStore;

/** Opens a stopped node's log as a takeover does, and loads no party. */
public final class LogOpening {
  private LogOpening() {}

  public static void run(ProcessConfig node, RocksCache cache, Restore.Observer observer)
      throws Exception {
    var key = new LogKey(PartyKeys.read(node.nodeSettings().keys()).logKey());
    var from = Takeover.unasked(key, cache).observedBy(observer);
    var late = new LateSaves(() -> false);
    try (var transport = new Transport(Identity.read(node.identity()), null, 1);
        var store = new WriteBehindStore(cache, Duration.ofHours(1), 1 << 20);
        var saver = new Saver(store, new Tally(), _ -> {}, () -> {}, () -> {}, () -> true, late)) {
      var _ = saver.open(transport, key, node::keepers, cache, from);
    }
  }
}
