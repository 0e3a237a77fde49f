package org.keelrow.ledger.raft;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.ledger.client.KnownSeats;
import org.keelrow.ledger.client.Seats;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;

/**
 * Who the replicas are, as far as this one knows. Changes go through the log, by Raft's joint
 * consensus. Replicas also tell each other the latest that is committed, since a log may be old or
 * purged, and Ratis's snapshots name no group.
 */
public final class Membership {
  private final KnownSeats known;
  private final Tenures tenures;
  private final Fingerprint identity;
  private final int self;
  private final boolean founder;
  private final int configured;

  /** The change in each replica's log, by its seat. */
  private final Map<Integer, List<Seats>> logged = new ConcurrentHashMap<>();

  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
  private volatile @Nullable Seats invited;

  /**
   * @param listed the founders or, if a seat is given, only replicas that it can ask
   */
  public Membership(
      Path data, List<Endpoint> listed, Fingerprint identity, @Nullable Integer seat) {
    requireDistinct(listed);
    this.known = KnownSeats.ofReplica(data, listed, identity);
    this.tenures = new Tenures(data.resolve("tenures"));
    this.identity = identity;
    this.founder = seat == null;
    this.configured = listed.size();
    this.self =
        seat != null
            ? seat
            : known
                .seats()
                .of(identity)
                .or(() -> Seats.founding(listed).of(identity))
                .orElseThrow(
                    () ->
                        new IllegalArgumentException(
                            "no [[ledger]] entry has this replica's fingerprint"))
                .number();
  }

  private static void requireDistinct(List<Endpoint> listed) {
    if (listed.stream().map(Endpoint::fingerprint).distinct().count() != listed.size()) {
      throw new IllegalArgumentException("two [[ledger]] entries have the same fingerprint");
    }
  }

  /** This replica's seat. */
  public int self() {
    return self;
  }

  /**
   * The latest seats that are committed. Until it {@link #knowsSeats}, their numbers are guesses.
   */
  public Seats settled() {
    Seats seats = known.seats();
    return knowsSeats()
        ? known.seats()
        : new Seats(0, seats.replicas().stream().map(this::guess).toList());
  }

  /** The settled seats, each with the time since which its present card has held it. */
  public Seats dated() {
    return knowsSeats() ? tenures.date(this::settled) : settled();
  }

  /** Takes the cards and times that the replica in a seat has. */
  void noteDated(int seat, Seats theirs) {
    tenures.hear(seat, theirs);
    var _ = dated();
  }

  private Seats.Seat guess(Endpoint card) {
    return card.fingerprint().equals(identity)
        ? new Seats.Seat(self, card, 0)
        : Seats.Seat.forNewcomer(card, 0);
  }

  public boolean knowsSeats() {
    return founder || known.isLearnt();
  }

  /** How many founders its config lists, if it goes by that. */
  OptionalInt founders() {
    return founder && known.seats().version() == 0
        ? OptionalInt.of(configured)
        : OptionalInt.empty();
  }

  /** False before it has been admitted, and after it has been removed. */
  public boolean isSeated() {
    return settled().of(identity).isPresent();
  }

  public boolean wasRemoved() {
    return known.hasLeft(identity);
  }

  /** The settled seats, and then any later ones that a log is known to hold. */
  List<Seats> groups() {
    Seats settled = settled();
    return Stream.concat(
            Stream.of(settled),
            logged.values().stream()
                .flatMap(List::stream)
                .filter(seats -> seats.version() > settled.version()))
        .toList();
  }

  /** Every other replica that has a seat, or has one in a change that a log holds, by seat. */
  public Map<Integer, Endpoint> contacts() {
    return cardsIn(groups().stream());
  }

  /** The same, and the newcomers to which this replica is copying the log as their leader. */
  public Map<Integer, Endpoint> dialled() {
    return cardsIn(Stream.concat(groups().stream(), Stream.ofNullable(invited)));
  }

  private Map<Integer, Endpoint> cardsIn(Stream<Seats> groups) {
    Map<Integer, Endpoint> cards = new HashMap<>();
    groups
        .flatMap(seats -> seats.seats().stream())
        .forEach(seat -> cards.putIfAbsent(seat.number(), seat.holder()));
    cards.remove(self);
    return cards;
  }

  /** Whether the holder of this identity may make such a call here. */
  public boolean allows(Fingerprint peer, Call call) {
    Map<Integer, Endpoint> entitled =
        switch (call) {
          case TERM, DIGEST, ARCHIVE, FINISHED -> dialled();
          case VOTE, APPEND, SNAPSHOT, PROGRESS, PROBE, TIME -> contacts();
          case PROPOSE, CHANGE -> cardsIn(Stream.of(settled()));
        };
    return entitled.values().stream().anyMatch(card -> card.fingerprint().equals(peer));
  }

  /** Runs this whenever the seats or the contacts may have changed. */
  public void onChange(Runnable listener) {
    listeners.add(listener);
  }

  /** Lets other machines take over seats. To the log, each is a replica that lost its disk. */
  public void configure(List<Endpoint> listed) {
    requireDistinct(listed);
    if (founders().isPresent()
        && (listed.size() != configured
            || Seats.founding(listed).fingerprints().indexOf(identity) != self)) {
      throw new IllegalArgumentException(
          "the number and order of [[ledger]] entries are fixed. " + SeatCount.ADVICE);
    }
    known.configure(listed);
    changed();
  }

  /** Lets newcomers be sent the log, and read, before any log names them. Null ends that. */
  void invite(@Nullable Seats next) {
    invited = next;
    changed();
  }

  /** These seats are committed. It returns once they are on disk, or else throws. */
  void settle(Seats seats) {
    // Under one version, holders change by edits of the config, and a member goes by its own.
    if (seats.version() > settled().version() || !knowsSeats() || !isSeated()) {
      try {
        known.learn(seats);
      } finally {
        changed();
      }
    }
    known.save();
  }

  void noteLogged(int seat, List<Seats> change) {
    if (!change.equals(logged.put(seat, change))) {
      changed();
    }
  }

  /** The seats of the latest change in this replica's log, which may not be committed. */
  List<Seats> inOwnLog() {
    return logged.getOrDefault(self, List.of());
  }

  Greeting greeting(long term) {
    // In this order, since a change is settled before a later one takes its place in the log.
    List<Seats> change = inOwnLog();
    return new Greeting(term, self, knowsSeats() ? dated() : null, change);
  }

  /** Whether these seats give this replica's own to another, which may still be voting in it. */
  boolean isOustedIn(Seats seats) {
    return seats.seats().stream()
        .anyMatch(seat -> (seat.number() == self) != seat.fingerprint().equals(identity));
  }

  private void changed() {
    listeners.forEach(Runnable::run);
  }
}
