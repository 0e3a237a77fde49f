package org.keelrow.ledger.raft;

import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.ledger.client.Seats;
import org.keelrow.ledger.wire.RecordFrames;
import org.keelrow.net.Endpoint;
import org.keelrow.net.PlainFiles;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Since when each seat has had its present key and address. A replacement is an edit of configs, so
 * each replica notes when it sees one, and takes any later time that another has noted. A new
 * address counts only once most replicas list it, since each may dial a seat in its own way.
 */
final class Tenures {
  private static final Logger LOG = LoggerFactory.getLogger(Tenures.class);
  private static final int FORMAT = 1;

  private final Path file;
  private final Map<Integer, Seats> heard = new HashMap<>();

  /** Each seat has the card that most replicas last listed. */
  private @Nullable Seats noted;

  Tenures(Path file) {
    this.file = file;
    for (Blob stored : RecordFrames.readWhole(() -> Files.newInputStream(file), 0, 1)) {
      noted = Seats.read(new In(stored.bytes()).format(FORMAT));
    }
  }

  synchronized void hear(int replica, Seats theirs) {
    heard.put(replica, theirs);
  }

  /** The seats with their times. */
  synchronized Seats date(Supplier<Seats> settled) {
    Seats now = settled.get();
    heard.keySet().retainAll(now.numbers());
    var dated =
        new Seats(
            now.version(),
            now.seats().stream().map(seat -> date(seat, now.seats().size())).toList());
    if (!dated.equals(noted)) {
      noted = dated;
      try {
        PlainFiles.write(file, RecordFrames.frame(0, new Out().u8(FORMAT).put(dated).toBytes()));
      } catch (UncheckedIOException e) {
        LOG.warn("Cannot note since when the replicas have served: {}", e.getMessage());
      }
    }
    return dated.dialledAs(now.replicas());
  }

  private Seats.Seat date(Seats.Seat own, int replicas) {
    List<Seats.Seat> views =
        Stream.concat(
                Stream.of(own),
                heard.values().stream().flatMap(theirs -> theirs.of(own.fingerprint()).stream()))
            .toList();
    Seats.Seat old =
        Stream.ofNullable(noted)
            .flatMap(seats -> seats.seats().stream())
            .filter(seat -> seat.number() == own.number())
            .findAny()
            .orElse(own);
    List<Endpoint> cards = views.stream().map(Seats.Seat::holder).toList();
    Endpoint common =
        cards.stream()
            .filter(card -> Collections.frequency(cards, card) > replicas / 2)
            .findAny()
            .orElse(old.fingerprint().equals(own.fingerprint()) ? old.holder() : own.holder());
    // One that lists another card cannot tell how old the common one is, and hears that instead.
    boolean isNew = !common.equals(old.holder()) && common.equals(own.holder());
    long since = Math.max(old.sinceMs(), isNew ? System.currentTimeMillis() : 0);
    return new Seats.Seat(
        own.number(),
        common,
        views.stream().mapToLong(Seats.Seat::sinceMs).reduce(since, Math::max));
  }
}
