package org.keelrow.keeper;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.keelrow.keeper.client.KeeperLog;
import org.keelrow.keeper.client.LastSave;
import org.keelrow.keeper.client.Takeover;
import org.keelrow.keeper.client.WantedKeepers;
import org.keelrow.keeper.quorum.Membership;
import org.keelrow.keeper.seal.LogKey;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Identity;
import org.keelrow.net.Transport;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Write;

/** One run of a node that writes random records and keeps what is saved in its cache. */
final class TestNode implements KeeperLog.Listener, AutoCloseable {
  final MapCache cache;
  final KeeperLog log;
  volatile boolean fenced;
  volatile boolean keepersLost;
  private final LogKey key;

  private final Transport transport;
  private final Random random;
  private final List<List<Write>> batches = new ArrayList<>();
  private int saved;

  TestNode(Identity identity, List<Endpoint> keepers, MapCache cache) throws InterruptedException {
    this(identity, () -> keepers, cache);
  }

  TestNode(Identity identity, WantedKeepers keepers, MapCache cache) throws InterruptedException {
    this(identity, new LogKey(identity), keepers, cache);
  }

  TestNode(Identity identity, LogKey key, WantedKeepers keepers, MapCache cache)
      throws InterruptedException {
    this.key = key;
    this.cache = cache;
    this.transport = new Transport(identity, null, 1);
    try {
      this.log =
          KeeperLog.open(transport, key, keepers, cache, Takeover.unasked(key, cache), cache, this);
    } catch (IllegalStateException | InterruptedException e) {
      transport.close();
      throw e;
    }
    this.random = new Random(cache.records.hashCode());
  }

  /** Sets, rewrites and deletes records, about 1 KB a batch, without waiting. */
  void write(int batchCount) {
    for (int i = 0; i < batchCount; i++) {
      List<Write> batch = new ArrayList<>();
      for (int j = 0; j < 4; j++) {
        byte[] key = Records.key(random.nextInt(5), Records.Kind.NOTE, random.nextInt(1000));
        byte[] value = new byte[random.nextInt(600)];
        random.nextBytes(value);
        batch.add(new Write(key, random.nextInt(8) == 0 ? null : value));
      }
      append(batch);
    }
  }

  void append(List<Write> batch) {
    synchronized (this) {
      batches.add(batch);
    }
    log.append(batch);
  }

  void save(int batchCount) throws InterruptedException {
    write(batchCount);
    awaitSaved();
  }

  void awaitSaved() throws InterruptedException {
    Keepers.await("all is saved", () -> unsaved() == 0);
  }

  /** The note of the last save is written in the background. */
  void awaitNoted() throws InterruptedException {
    Keepers.await(
        "it is noted",
        () -> LastSave.decode(key.id(), cache.lastSave()).position().equals(cache.end()));
  }

  void awaitKeepers(List<Endpoint> wanted) throws InterruptedException {
    Keepers.await("the log has moved", () -> log.keepers().equals(new Membership(wanted)));
  }

  /** {@link #close} alone leaves the disk as a crash does. */
  void stopInGoodOrder() {
    close();
    log.noteClosed();
  }

  synchronized int unsaved() {
    return batches.size() - saved;
  }

  @Override
  public synchronized void onSaved(long ticket, byte[] watermark) {
    batches.subList(saved, (int) ticket).forEach(batch -> cache.apply(batch, watermark));
    saved = (int) ticket;
  }

  @Override
  public void onFenced() {
    fenced = true;
  }

  @Override
  public void onKeepersLost() {
    keepersLost = true;
  }

  @Override
  public void close() {
    log.close();
    transport.close();
  }
}
