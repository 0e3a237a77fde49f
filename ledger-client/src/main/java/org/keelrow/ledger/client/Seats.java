package org.keelrow.ledger.client;

import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.keelrow.net.Address;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;

/**
 * The ledger's replicas at one time.
 *
 * @param version how often replicas have been admitted or removed
 * @param seats in order of number
 */
public record Seats(long version, List<Seat> seats) implements Writable {
  /** Founders are numbered by their places in the config, which are all below this. */
  public static final int MOST = 64;

  /** The problem of a replica that has yet to be admitted, or has been removed. */
  public static final String NO_SEAT = "no_seat";

  private static final int LONGEST_ADDRESS = 1024;

  /**
   * @param number what the log knows it by. A replacement takes it over.
   * @param sinceMs when its holder took it, as far as is known, or 0 for a founder
   */
  public record Seat(int number, Endpoint holder, long sinceMs) implements Writable {
    /** Its number comes from its identity, so that newcomers need not agree on theirs. */
    public static Seat forNewcomer(Endpoint holder, long sinceMs) {
      return new Seat(
          MOST + (ByteBuffer.wrap(holder.fingerprint().bytes()).getInt() >>> 2), holder, sinceMs);
    }

    public static Seat read(In in) {
      return new Seat(in.id(), readCard(in), in.count());
    }

    public Fingerprint fingerprint() {
      return holder.fingerprint();
    }

    Seat heldBy(Endpoint next) {
      return new Seat(number, next, sinceMs);
    }

    @Override
    public void write(Out out) {
      out.count(number).put(card(holder)).count(sinceMs);
    }
  }

  public Seats {
    seats = seats.stream().sorted(Comparator.comparingInt(Seat::number)).toList();
  }

  /** Those of a ledger that has had no change. */
  public static Seats founding(List<Endpoint> replicas) {
    return new Seats(
        0,
        IntStream.range(0, replicas.size())
            .mapToObj(i -> new Seat(i, replicas.get(i), 0))
            .toList());
  }

  public static Seats read(In in) {
    long version = in.count();
    List<Seat> listed = in.list(MOST, Seat::read);
    var read = new Seats(version, listed);
    Malformed.unless(
        !listed.isEmpty() && read.seats.equals(listed), "no seats, or seats out of order");
    return read;
  }

  public static Writable card(Endpoint process) {
    return out -> out.text(process.address().toString()).bytes(process.fingerprint().bytes());
  }

  public static Endpoint readCard(In in) {
    try {
      String text = in.text(LONGEST_ADDRESS);
      Address address = Address.parse(text);
      Malformed.unless(address.toString().equals(text), "a port with leading zeros");
      return new Endpoint(address, Fingerprint.of(in.bytes(Fingerprint.BYTES)));
    } catch (IllegalArgumentException e) {
      throw new Malformed("not a card");
    }
  }

  public List<Endpoint> replicas() {
    return seats.stream().map(Seat::holder).toList();
  }

  public List<Fingerprint> fingerprints() {
    return seats.stream().map(Seat::fingerprint).toList();
  }

  public List<Integer> numbers() {
    return seats.stream().map(Seat::number).toList();
  }

  public Optional<Seat> of(Fingerprint holder) {
    return seats.stream().filter(seat -> seat.fingerprint().equals(holder)).findAny();
  }

  /** The same, but a replica that is among these keeps the address that it has there. */
  public Seats dialledAs(List<Endpoint> known) {
    Map<Fingerprint, Endpoint> cards = new HashMap<>();
    known.forEach(card -> cards.putIfAbsent(card.fingerprint(), card));
    return new Seats(
        version,
        seats.stream()
            .map(seat -> seat.heldBy(cards.getOrDefault(seat.fingerprint(), seat.holder)))
            .toList());
  }

  @Override
  public void write(Out out) {
    out.count(version).list(seats);
  }
}
