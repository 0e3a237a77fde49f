package org.keelrow.deploy.whole;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.keelrow.keeper.client.KeeperLog;
import org.keelrow.keeper.seal.LogKey;
import org.keelrow.keeper.seal.Signatures;
import org.keelrow.net.Identity;
import org.keelrow.net.ProcessConfig;
import org.keelrow.net.Transport;
import org.keelrow.node.PartyKeys;
import org.keelrow.node.store.RocksCache;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Write;

/** Changes the log of a node that has stopped, with that node's keys. */
final class SavedRecords {
  private SavedRecords() {}

  /** Has the keepers delete every record with this prefix, and says how many there were. */
  static int delete(ProcessConfig node, byte[] prefix) throws Exception {
    Identity identity = Identity.read(node.identity());
    var keys = PartyKeys.read(node.nodeSettings().keys());
    var key = new LogKey(keys.logKeysUnder(identity), Signatures.ECDSA);
    var saved = new CompletableFuture<Void>();
    var listener =
        new KeeperLog.Listener() {
          @Override
          public void onSaved(long ticket, byte[] watermark) {
            if (ticket > 0) {
              saved.complete(null);
            }
          }

          @Override
          public void onFenced() {
            saved.cancel(false);
          }
        };
    try (var transport = new Transport(identity, null, 1);
        var cache = new RocksCache(node.data().resolve("records"));
        var log = KeeperLog.open(transport, key, node.keepers(), cache, listener)) {
      List<Write> found = Records.page(cache, prefix, prefix, Integer.MAX_VALUE);
      log.append(found.stream().map(record -> new Write(record.key(), null)).toList());
      saved.get();
      return found.size();
    }
  }
}
