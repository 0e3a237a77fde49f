package org.keelrow.protocol.party.core;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Payment;
import org.keelrow.protocol.command.Booking;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.Former;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.store.MissingEvents;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Store;
import org.keelrow.protocol.store.Write;

/** A party's numbered events. Those of one flush share records, keyed by the last one's number. */
public final class Journal {

  /** The party's own record notes the count only this often, and a restart reads on from there. */
  private static final int NOTE_EVERY = 1024;

  /** An event takes a kilobyte at most, and a record must fit in one entry of the log. */
  private static final int MOST_A_RECORD = 1024;

  private final PartyState self;
  private final LedgerTime time;

  private final List<Event> fresh = new ArrayList<>();
  private long last;
  private long lastHeight;
  private OptionalLong backdated = OptionalLong.empty();
  private boolean inDoubt;

  Journal(PartyState self, LedgerTime time) {
    this.self = self;
    this.time = time;
  }

  /**
   * Visits the events after a number, in order.
   *
   * @throws MissingEvents on coming to a gap
   */
  public static void read(Store store, int account, long after, Predicate<Event> visitor) {
    long[] next = {after + 1};
    readKept(
        store,
        account,
        after,
        event -> {
          if (event.number() > next[0]) {
            throw new MissingEvents(next[0], event.number() - 1);
          }
          next[0]++;
          return visitor.test(event);
        });
  }

  /**
   * Steps over lost events. A scan is no snapshot: of two records written while it runs, it may see
   * only the later. So a gap is believed only when a second scan finds it too, with the whole
   * archive.
   */
  public static void readKept(Store store, int account, long after, Predicate<Event> visitor) {
    var reader =
        new Predicate<Event>() {
          long next = after + 1;
          long doubted = -1;
          boolean stoppedAtGap;

          @Override
          public boolean test(Event event) {
            if (event.number() < next) {
              return true;
            }
            if (event.number() > next && doubted != next) {
              doubted = next;
              stoppedAtGap = true;
              return false;
            }
            next = event.number() + 1;
            return visitor.test(event);
          }
        };
    do {
      if (reader.stoppedAtGap) {
        store.archive().awaitEvents();
      }
      reader.stoppedAtGap = false;
      if (!store.archive().readEvents(account, reader.next - 1, reader)) {
        continue;
      }
      store.scan(
          Records.prefix(account, Records.Kind.EVENTS),
          Records.key(account, Records.Kind.EVENTS, reader.next),
          (_, value) -> decode(value).stream().allMatch(reader));
    } while (reader.stoppedAtGap);
  }

  public static List<Event> decode(byte[] value) {
    return EventsRecord.decode(value);
  }

  public void restore(Store store, int account) {
    lastHeight = lastHeight(store, account).orElse(0);
    last = self.eventsNoted();
    readKept(
        store,
        account,
        last,
        event -> {
          last = event.number();
          return true;
        });
  }

  /**
   * The last block whose money a stopped party has certainly booked, unless it has no event or its
   * last is lost. It may have stopped in the middle of that event's own block.
   */
  public static OptionalLong bookedThrough(Store store, int account) {
    OptionalLong last = lastHeight(store, account);
    return last.isPresent() ? OptionalLong.of(Math.max(0, last.getAsLong() - 1)) : last;
  }

  /** Whether it has yet to make its first event. */
  public static boolean isEmpty(Store store, int account) {
    return PartyState.load(store, account).eventsNoted() == 0
        && lastHeight(store, account).isEmpty();
  }

  private static OptionalLong lastHeight(Store store, int account) {
    long noted = PartyState.load(store, account).eventsNoted();
    long[] height = {-1};
    Predicate<Event> note =
        event -> {
          height[0] = event.height();
          return true;
        };
    readKept(store, account, noted, note);
    if (height[0] < 0 && noted > 0) {
      readKept(store, account, noted - 1, note);
    }
    return height[0] < 0 ? OptionalLong.empty() : OptionalLong.of(height[0]);
  }

  /** Dates the events of some work by an earlier block, or by the last event's if that is later. */
  public void dating(long height, Runnable work) {
    OptionalLong outer = backdated;
    backdated = OptionalLong.of(Math.max(height, lastHeight));
    work.run();
    backdated = outer;
  }

  /**
   * Says whether the ledger's money that is booked from now on may have moved in earlier blocks.
   */
  public void doubtDates(boolean doubt) {
    inDoubt = doubt;
  }

  /** The block that is being booked. */
  public long height() {
    return backdated.orElse(time.height());
  }

  public long last() {
    return last;
  }

  /** Notes something that moved no money. */
  public void note(Event.Kind kind, Hash subject, long amount, String text) {
    money(kind, subject, Event.LEDGER, 0, 0, amount, text);
  }

  public void money(
      Event.Kind kind,
      Hash subject,
      int channel,
      long change,
      long interest,
      long amount,
      String text) {
    money(kind, subject, channel, change, interest, amount, text, null);
  }

  /** The booking ties an end's event to its trade. */
  public void money(
      Event.Kind kind,
      Hash subject,
      int channel,
      long change,
      long interest,
      long amount,
      String text,
      @Nullable Booking booking) {
    lastHeight = height();
    // A lost stake and a write-off have an amount of 0 too, but they have a loss to date.
    boolean booksNothing =
        kind == Event.Kind.PROXY_PAID
            && (change | interest | amount) == 0
            && (booking == null || (booking.gain() | booking.reserve()) == 0)
            && !text.equals(Event.UNPAID);
    boolean orEarlier = inDoubt && kind.booksABlock() && !booksNothing;
    add(
        new Event(
            last + 1,
            lastHeight,
            kind,
            subject,
            channel,
            change,
            interest,
            amount,
            text,
            booking,
            orEarlier,
            null,
            null));
  }

  /** Books a payment in the ledger account. Its block is never in doubt. */
  public void payment(Payment payment, long change, long balance, String charges) {
    lastHeight = height();
    Event.Kind kind =
        switch (payment.kind()) {
          case TRANSFER -> Event.Kind.LEDGER_BALANCE;
          case ISSUED -> Event.Kind.ISSUED;
          case REDEMPTION_ASKED -> Event.Kind.REDEMPTION_ASKED;
          case REDEEMED -> Event.Kind.REDEEMED;
          case REDEMPTION_RETURNED -> Event.Kind.REDEMPTION_RETURNED;
          case SIGNATURE_REFUSED -> throw new IllegalArgumentException("a refusal is not booked");
        };
    add(
        new Event(
            last + 1,
            lastHeight,
            kind,
            Hash.ZERO,
            Event.LEDGER,
            change,
            0,
            balance,
            charges,
            null,
            false,
            payment,
            null));
  }

  public void note(
      Event.Kind kind, Hash subject, long amount, String text, @Nullable Booking booking) {
    money(kind, subject, Event.LEDGER, 0, 0, amount, text, booking);
  }

  /**
   * Notes a contract's step or its end, with what it was until then.
   *
   * @param signedAt the block that the step belongs to, or 0 if that is not kept
   * @param orEarlier whether that block is not kept, and was long ago
   */
  public void note(
      Event.Kind kind,
      Hash contract,
      long amount,
      String text,
      @Nullable Booking booking,
      @Nullable Former former,
      long signedAt,
      boolean orEarlier) {
    lastHeight = height();
    add(
        new Event(
            last + 1,
            lastHeight,
            kind,
            contract,
            Event.LEDGER,
            0,
            0,
            amount,
            text,
            booking,
            orEarlier,
            null,
            former,
            signedAt == 0 ? 0 : Math.max(0, lastHeight - signedAt)));
  }

  public boolean hasFresh() {
    return !fresh.isEmpty();
  }

  /** Visits the events that the next {@link #flush} will write. */
  public void forEachFresh(Consumer<Event> visitor) {
    fresh.forEach(visitor);
  }

  public void noteCount() {
    self.noteEvents(last);
  }

  public void flush(int account, List<Write> writes) {
    for (int from = 0; from < fresh.size(); from += MOST_A_RECORD) {
      List<Event> some = fresh.subList(from, Math.min(fresh.size(), from + MOST_A_RECORD));
      byte[] key = Records.key(account, Records.Kind.EVENTS, some.getLast().number());
      writes.add(new Write(key, EventsRecord.encode(some)));
    }
    fresh.clear();
  }

  private void add(Event event) {
    fresh.add(event);
    if (++last % NOTE_EVERY == 0) {
      noteCount();
    }
  }
}
