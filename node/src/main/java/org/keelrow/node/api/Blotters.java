package org.keelrow.node.api;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.keelrow.api.v1.BlotterPage;
import org.keelrow.api.v1.BlotterQuery;
import org.keelrow.api.v1.BlotterRow.State;
import org.keelrow.api.v1.BlotterTotals;
import org.keelrow.node.Host;
import org.keelrow.protocol.codec.Blob;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The hosted parties' blotters: reads them, and keeps each matching on a thread of its own. */
final class Blotters implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Blotters.class);
  private static final Duration POLL = Duration.ofMillis(200);
  private static final Duration AFTER_FAILURE = Duration.ofSeconds(5);

  private final Host host;
  private final Names names;
  private final Map<Integer, Blotter> blotters = new ConcurrentHashMap<>();
  private volatile boolean closed;

  Blotters(Host host, Names names) {
    this.host = host;
    this.names = names;
  }

  /** Once the node serves, goes on with every blotter that was saved. */
  void resume() {
    Thread.startVirtualThread(
        () -> {
          while (!closed && host.health().state() != Host.State.SERVING) {
            Uninterruptibles.sleepUninterruptibly(POLL);
          }
          if (!closed) {
            host.accounts().forEach(this::resume);
          }
        });
  }

  Blotter of(int account) {
    return blotters.computeIfAbsent(
        account,
        _ -> {
          Blotter blotter = new Blotter(host, names, account);
          Thread.startVirtualThread(() -> keepMatching(account, blotter));
          return blotter;
        });
  }

  BlotterPage page(int account, BlotterQuery query) {
    Page page = new Page(query.getPageSize());
    BlotterPage.Builder found = BlotterPage.newBuilder();
    var visitor =
        page.<TradeNote>visitor(
            TradeNote::id,
            note ->
                !query.getUnmatchedOnly()
                    || (note.state() != State.OPENED && note.state() != State.CANCELLED),
            note -> found.addRows(note.show(names)));
    String from = Inputs.text("page_token", query.getPageToken(), TradeNote.MAX_LABEL);
    host.views(account).notes(TradeNote.keyOf(from), (_, note) -> visitor.test(TradeNote.of(note)));
    return found.setNextPageToken(page.nextToken()).build();
  }

  BlotterTotals totals(int account) {
    BlotterTotals.Builder totals = BlotterTotals.newBuilder();
    host.views(account)
        .notes(
            Blob.EMPTY,
            (_, note) -> {
              switch (TradeNote.of(note).state()) {
                case OPENED -> totals.setOpened(totals.getOpened() + 1);
                case ENTERED, OPENING -> totals.setUnderWay(totals.getUnderWay() + 1);
                case CANCELLED -> totals.setCancelled(totals.getCancelled() + 1);
                default -> totals.setUnmatched(totals.getUnmatched() + 1);
              }
              return true;
            });
    return totals.build();
  }

  @Override
  public void close() {
    closed = true;
  }

  private void resume(int account) {
    host.views(account)
        .notes(
            Blob.EMPTY,
            (_, _) -> {
              of(account);
              return false;
            });
  }

  private void keepMatching(int account, Blotter blotter) {
    while (!closed) {
      Uninterruptibles.sleepUninterruptibly(POLL);
      try {
        if (host.health().isReady()) {
          blotter.matchIfDue();
        }
      } catch (RuntimeException failure) {
        ApiError error = ApiError.of(failure);
        LOG.warn("The blotter of {} will try again: {}", names.nameOf(account), error.detail());
        Uninterruptibles.sleepUninterruptibly(AFTER_FAILURE);
      }
    }
  }
}
