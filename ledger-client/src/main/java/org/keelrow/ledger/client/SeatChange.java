package org.keelrow.ledger.client;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.keelrow.net.Endpoint;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.rules.Refused;

/**
 * An operator's wish that replicas join or leave. It names no starting point, so it can be
 * repeated.
 *
 * @param forsakeAbsent whether it may leave no replica that a member who has been off still knows
 */
public record SeatChange(List<Endpoint> joining, List<Endpoint> leaving, boolean forsakeAbsent) {
  private static final int FEWEST = 3;
  private static final int MOST = 9;
  private static final Duration LONGEST_ABSENCE = Duration.ofDays(14);
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final Duration PAUSE = Duration.ofMillis(250);

  public static SeatChange admitting(List<Endpoint> joining) {
    return new SeatChange(joining, List.of(), false);
  }

  public static SeatChange removing(List<Endpoint> leaving, boolean forsakeAbsent) {
    return new SeatChange(List.of(), leaving, forsakeAbsent);
  }

  /**
   * Asks until the ledger has made the change, and gives its seats then.
   *
   * @param waiting is told each time why the change is not made yet
   * @throws Refused with a transient code if it meets obstacles for 30 s in a row, and the change
   *     may still be made; with {@code NEEDS_APPROVAL} if other operators have yet to ask for it
   */
  public Seats carryOut(Operator operator, Consumer<String> waiting) throws InterruptedException {
    long started = System.nanoTime();
    boolean begun = false;
    while (true) {
      Refused why;
      try {
        Seats now = operator.ledger().seats().join();
        Seats next = applyTo(now, Instant.now());
        if (next.equals(now)) {
          return now;
        }
        operator.approve(ledger -> ledger.changeSeats(next));
        begun = true;
        started = System.nanoTime();
        why =
            Refusal.NOT_READY.because(
                joining.isEmpty()
                    ? "the replicas have yet to agree"
                    : "the newcomers are copying the ledger");
      } catch (CompletionException e) {
        why = (Refused) Replicas.cause(e);
      } catch (Refused refused) {
        why = refused;
      }
      if (begun && joining.isEmpty() && !why.code().isTransient()) {
        // The leader removes one at a time, and goes on though the first ends the approvals.
        why = Refusal.NOT_READY.because("the leader has yet to finish the change");
      }
      if (!why.code().isTransient() || System.nanoTime() - started > PATIENCE.toNanos()) {
        throw why;
      }
      waiting.accept(why.detail());
      Thread.sleep(PAUSE);
    }
  }

  /** The same seats, if there is nothing left to do. */
  Seats applyTo(Seats now, Instant time) {
    List<Seats.Seat> seats = new ArrayList<>(now.seats());
    leaving.forEach(card -> now.of(card.fingerprint()).ifPresent(seats::remove));
    boolean shrinks = seats.size() < now.seats().size();
    for (Endpoint card : joining) {
      if (seats.stream().noneMatch(seat -> seat.fingerprint().equals(card.fingerprint()))) {
        seats.add(Seats.Seat.forNewcomer(card, time.toEpochMilli()));
      }
    }
    if (seats.equals(now.seats())) {
      return now;
    }
    var next = new Seats(now.version() + 1, seats);
    Refusal.INVALID.unless(
        seats.size() >= FEWEST && seats.size() <= MOST,
        "the ledger would have %d replicas, and needs from %d to %d"
            .formatted(seats.size(), FEWEST, MOST));
    Refusal.INVALID.unless(
        Set.copyOf(next.numbers()).size() == seats.size(),
        "a newcomer's seat is taken. Make another with 'keelrow replica add'");
    long longAgo = time.minus(LONGEST_ABSENCE).toEpochMilli();
    Refusal.WRONG_STATE.unless(
        !shrinks || forsakeAbsent || seats.stream().anyMatch(seat -> seat.sinceMs() <= longAgo),
        "no replica would stay that has served for 14 days, so a member that has been off could not find the ledger. Keep one until then, or give --without-absent");
    return next;
  }
}
