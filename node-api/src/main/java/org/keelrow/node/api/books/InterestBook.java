package org.keelrow.node.api.books;

import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import org.keelrow.api.v1.InterestReport;
import org.keelrow.node.Host;
import org.keelrow.node.api.common.LedgerCalendar;
import org.keelrow.node.api.common.Names;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.Event;

/**
 * One party's interest by neighbour and by day. It keeps its sums and reads only new events, since
 * a large hub has millions.
 */
public final class InterestBook {
  private static final Duration TIME_PER_CALL = Duration.ofMillis(500);

  private final Host host;
  private final int account;
  private final Map<Integer, InterestReport.Line.Builder> byNeighbour = new TreeMap<>();
  private final Map<Integer, InterestReport.Line.Builder> byDay = new TreeMap<>();
  private long cursor;
  private boolean complete;
  private int corrections;

  public InterestBook(Host host, int account) {
    this.host = host;
    this.account = account;
  }

  public synchronized InterestReport report(Names names) {
    long endNanos = System.nanoTime() + TIME_PER_CALL.toNanos();
    LedgerCalendar calendar = LedgerCalendar.of(host);
    if (corrections != calendar.corrections()) {
      corrections = calendar.corrections();
      cursor = 0;
      byNeighbour.clear();
      byDay.clear();
    }
    complete = true;
    new EventRange(cursor, host.lastEvent(account))
        .readOn(
            host.views(account),
            event -> {
              add(event, calendar);
              complete = System.nanoTime() - endNanos < 0;
              return complete;
            });
    InterestReport.Builder report =
        InterestReport.newBuilder().setThroughEvent(cursor).setComplete(complete);
    byNeighbour.forEach((peer, line) -> report.addByNeighbour(line.setNeighbour(names.ref(peer))));
    byDay.forEach(
        (day, line) -> {
          report.addByDay(line.setDay(day).setBegan(LedgerCalendar.startOf(day).toString()));
          report.setEarned(report.getEarned() + line.getEarned());
          report.setPaid(report.getPaid() + line.getPaid());
        });
    return report.build();
  }

  private void add(Event event, LedgerCalendar calendar) {
    cursor = event.number();
    if (event.interest() == 0) {
      return;
    }
    add(byDay, calendar.dayOf(event.height()), event.interest());
    Status.Channel channel = host.directory().channel(event.channel());
    if (channel != null) {
      add(byNeighbour, channel.peerOf(account), event.interest());
    }
  }

  private static <K> void add(Map<K, InterestReport.Line.Builder> lines, K key, long interest) {
    InterestReport.Line.Builder line =
        lines.computeIfAbsent(key, _ -> InterestReport.Line.newBuilder());
    line.setEarned(line.getEarned() + Math.max(interest, 0));
    line.setPaid(line.getPaid() + Math.max(-interest, 0));
  }
}
