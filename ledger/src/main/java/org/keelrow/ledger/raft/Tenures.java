package org.keelrow.ledger.raft;

import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.keelrow.ledger.client.Seats;
import org.keelrow.ledger.wire.RecordFrames;
import org.keelrow.net.PlainFiles;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Since when each seat has had its present key and address. A replacement is an edit of configs, so
 * each replica notes when it sees one, and takes any later time that another has noted.
 */
final class Tenures {
  private static final Logger LOG = LoggerFactory.getLogger(Tenures.class);
  private static final int FORMAT = 1;

  private final Path file;
  private @Nullable Seats noted;

  Tenures(Path file) {
    this.file = file;
    for (Blob stored : RecordFrames.readWhole(() -> Files.newInputStream(file), 0, 1)) {
      noted = Seats.read(new In(stored.bytes()).format(FORMAT));
    }
  }

  /** The seats with their times, given those that another replica has. */
  synchronized Seats date(Supplier<Seats> settled, List<Seats.Seat> heard) {
    Seats now = settled.get();
    var dated =
        new Seats(now.version(), now.seats().stream().map(seat -> date(seat, heard)).toList());
    if (!dated.equals(noted)) {
      noted = dated;
      try {
        PlainFiles.write(file, RecordFrames.frame(0, new Out().u8(FORMAT).put(dated).toBytes()));
      } catch (UncheckedIOException e) {
        LOG.warn("Cannot note since when the replicas have served: {}", e.getMessage());
      }
    }
    return dated;
  }

  private Seats.Seat date(Seats.Seat seat, List<Seats.Seat> heard) {
    long since = seat.sinceMs();
    for (Seats.Seat old : noted == null ? List.<Seats.Seat>of() : noted.seats()) {
      if (old.number() == seat.number()) {
        since =
            Math.max(
                since,
                old.holder().equals(seat.holder()) ? old.sinceMs() : System.currentTimeMillis());
      }
    }
    for (Seats.Seat theirs : heard) {
      if (theirs.fingerprint().equals(seat.fingerprint())) {
        since = Math.max(since, theirs.sinceMs());
      }
    }
    return new Seats.Seat(seat.number(), seat.holder(), since);
  }
}
