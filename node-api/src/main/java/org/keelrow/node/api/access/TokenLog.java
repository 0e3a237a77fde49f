package org.keelrow.node.api.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.seal.Junction;
import org.keelrow.node.Host;
import org.keelrow.node.api.common.Notes;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Write;

/** Where changes to tokens are saved: among the log's own records, so that they need no party. */
record TokenLog(Host host) {
  private static final byte[] PREFIX = keyOf("");
  private static final Duration SAVE_LIMIT = Duration.ofSeconds(10);

  /** Visits each token's id and change. Releases up to 0.7.0 saved some among a party's notes. */
  void read(BiConsumer<String, byte[]> visitor) {
    for (int account : Records.accounts(host.store())) {
      new Notes(host, account).tokens((id, note) -> visitor.accept(id, note.bytes()));
    }
    int start = Records.begin(null).size();
    host.store()
        .scan(
            PREFIX,
            PREFIX,
            (key, value) -> {
              visitor.accept(
                  new String(Records.id(key), UTF_8),
                  Arrays.copyOfRange(value, start, value.length));
              return true;
            });
  }

  /**
   * Names the last recovery that gave up saves, if any did. The name is like a token's id, and is
   * itself revoked once every token from before that recovery is.
   */
  @Nullable String lastLoss() {
    long epoch = Junction.lastLossIn(host.store());
    return epoch == 0 ? null : HexFormat.of().toHexDigits(epoch);
  }

  /**
   * Blocks until it is saved. If that takes too long it throws, but it may still be saved.
   *
   * @param whenSaved is run on a thread of its own in either case
   */
  void put(String id, Blob change, Runnable whenSaved) {
    var saved = host.save(new Write(keyOf(id), Records.begin(null).raw(change.bytes()).toBytes()));
    var _ = saved.thenRunAsync(whenSaved, Thread::startVirtualThread);
    saved.copy().orTimeout(SAVE_LIMIT.toMillis(), TimeUnit.MILLISECONDS).join();
  }

  private static byte[] keyOf(String id) {
    return Records.key(Records.LOG_ACCOUNT, Records.Kind.TOKEN_USE, id.getBytes(UTF_8));
  }
}
