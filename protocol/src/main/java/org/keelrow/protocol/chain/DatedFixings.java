package org.keelrow.protocol.chain;

import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.OptionalInt;
import java.util.OptionalLong;
import org.keelrow.protocol.rules.Fixings;

/** The fixings with the ledger's calendar, as a party weighs a deal by them. */
public record DatedFixings(Fixings book, BlockTimes times, int blockMs) implements Fixings {
  /** Only the ledger's first edition has no times. */
  @Override
  public long startOf(int date) {
    return times.heightAt(Duration.ofDays(date).toMillis(), blockMs).orElse(0);
  }

  @Override
  public List<Posting> postings(int publisher, String index, String unit, int date) {
    return book.postings(publisher, index, unit, date);
  }

  @Override
  public NavigableMap<Long, Revision> byHeight(int publisher, String index, String unit, int date) {
    return book.byHeight(publisher, index, unit, date);
  }

  @Override
  public Iterable<Integer> dates(int publisher, String index) {
    return book.dates(publisher, index);
  }

  @Override
  public List<Series> series(int publisher) {
    return book.series(publisher);
  }

  @Override
  public long height() {
    return book.height();
  }

  @Override
  public OptionalLong valueBefore(int publisher, String index, int date, long height) {
    return book.valueBefore(publisher, index, date, height);
  }

  @Override
  public OptionalLong latest(int publisher, String index) {
    return book.latest(publisher, index);
  }

  @Override
  public OptionalInt latestDate(int publisher, String index) {
    return book.latestDate(publisher, index);
  }
}
