package org.keelrow.keeper;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.client.CatchUp;
import org.keelrow.keeper.disk.IncomingCopy;
import org.keelrow.keeper.disk.Vault;
import org.keelrow.keeper.quorum.Entry;
import org.keelrow.keeper.quorum.Membership;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.quorum.Replica;
import org.keelrow.keeper.seal.Proofs;
import org.keelrow.keeper.seal.Seal;
import org.keelrow.keeper.wire.Source;
import org.keelrow.net.Fingerprint;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One log of the vault, as the thread of a {@link CatchUp} reaches it. */
record StoredLog(Vault vault, SyncLoop loop, Quotas quotas, Fingerprint log, String node)
    implements CatchUp.Disk {
  private static final Logger LOG = LoggerFactory.getLogger(StoredLog.class);

  /** The other keeper is busy saving, so one full copy takes at most 50 MB a second from it. */
  private static final long COPY_NANOS_PER_BYTE = 20;

  CatchUp catchUpFrom(Source source, Proofs proofs) {
    return new CatchUp(this, proofs, source);
  }

  @Override
  public <T> T call(Function<Replica, T> task) {
    return loop.call(() -> task.apply(vault.replica(log)));
  }

  @Override
  public @Nullable Seal seal() {
    return vault.seal(log);
  }

  @Override
  public Position saved() {
    return vault.saved(log);
  }

  @Override
  public boolean hasRoomFor(List<Entry> entries) {
    return vault.hasRoomFor(log, entries);
  }

  @Override
  public void keepRecordsAside() throws IOException {
    LOG.warn(
        "The copy of node {} lacks records that this keeper had copied, and that are not known"
            + " to be saved. They are kept in {}",
        node,
        vault.keepRecordsAside(log));
  }

  @Override
  public CatchUp.Incoming beginCopy(long bytes) throws IOException {
    if (!quotas.reserve(log, bytes)) {
      throw new IOException("its records do not fit in its quota or on the disk");
    }
    IncomingCopy copy = vault.beginCopy();
    return new CatchUp.Incoming() {
      @Override
      public void add(byte[] run) throws InterruptedException {
        copy.add(run);
        Thread.sleep(Duration.ofNanos(run.length * COPY_NANOS_PER_BYTE));
      }

      @Override
      public void finish() {
        copy.finish();
      }

      @Override
      public boolean defend(List<Entry> after) {
        return vault.defend(log, copy, after);
      }

      @Override
      public void install(Position at, Membership members) {
        vault.install(log, copy, at);
      }

      @Override
      public void close() {
        copy.close();
        quotas.release(log, bytes);
      }
    };
  }
}
