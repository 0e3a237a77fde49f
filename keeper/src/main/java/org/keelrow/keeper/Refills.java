package org.keelrow.keeper;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Predicate;
import org.keelrow.keeper.disk.Vault;
import org.keelrow.keeper.quorum.Message;
import org.keelrow.keeper.seal.Proofs;
import org.keelrow.keeper.wire.Download;
import org.keelrow.net.Connection;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.Warnings;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes full copies from nodes whose own disk holds more. Runs on the {@link SyncLoop}. */
final class Refills implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Refills.class);
  private static final Warnings WARNINGS = new Warnings(LOG);

  /** Each takes a share of the heap. A node that is turned away tries again. */
  private static final int MOST_AT_ONCE = 2;

  private record UnderWay(Connection connection, Download download) {}

  private final Vault vault;
  private final SyncLoop loop;
  private final Quotas quotas;
  private final Turns turns;
  private final Map<Fingerprint, UnderWay> underWay = new HashMap<>();
  private final ExecutorService threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("refill-", 0).factory());
  private boolean closed;

  Refills(Vault vault, SyncLoop loop, Quotas quotas, Predicate<Fingerprint> isGuest) {
    this.turns = new Turns(MOST_AT_ONCE, isGuest, System::nanoTime);
    this.vault = vault;
    this.loop = loop;
    this.quotas = quotas;
  }

  void onPart(Connection from, Proofs proofs, Message.Copy part) {
    UnderWay known = underWay.get(from.peer());
    if (known != null && known.connection().equals(from)) {
      known.download().onMessage(part);
    } else if (known != null || closed || part.part() != 0 || !turns.makeRoomFor(proofs.log())) {
      from.close();
    } else {
      Download download = new Download(from, proofs.log());
      underWay.put(from.peer(), new UnderWay(from, download));
      turns.begin(proofs.log(), download::close);
      threads.execute(() -> take(from.peer(), proofs, download, part));
    }
  }

  void onClose(Connection lost) {
    UnderWay known = underWay.get(lost.peer());
    if (known != null && known.connection().equals(lost)) {
      known.download().onMessage(null);
    }
  }

  /** From another thread, while the loop still runs. */
  @Override
  public void close() {
    loop.call(() -> closed = true);
    threads.shutdownNow();
    threads.close();
  }

  private void take(Fingerprint node, Proofs proofs, Download download, Message.Copy first) {
    Fingerprint log = proofs.log();
    try {
      if (!new StoredLog(vault, loop, quotas, log, node.brief())
          .catchUpFrom(download, proofs)
          .copy(first)) {
        throw new IOException("this keeper has come further");
      }
      download.send(new Message.NextPart()); // The node then closes the connection.
    } catch (IOException e) {
      WARNINGS.warn("Node {} did not refill this keeper: {}", node.brief(), e.getMessage());
      download.close();
    } catch (InterruptedException closing) {
      Thread.currentThread().interrupt();
    }
    loop.execute(
        () -> {
          underWay.remove(node);
          turns.end(log);
        });
  }
}
