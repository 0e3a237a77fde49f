package org.keelrow.ledger.client;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.keelrow.ledger.wire.RecordFrames;
import org.keelrow.net.Endpoint;
import org.keelrow.net.PlainFiles;
import org.keelrow.net.ProcessConfig;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The ledger's replicas as one process knows them: those of its config until the ledger names
 * others, which it remembers in {@code data/replicas}. Any thread may call.
 */
public final class KnownSeats {
  private static final Logger LOG = LoggerFactory.getLogger(KnownSeats.class);
  private static final int FORMAT = 1;
  private static final int MOST_EARLIER = 64;

  private final Path file;
  private volatile Seats seats;

  // Guarded by this.
  private final List<Seats> earlier = new ArrayList<>();
  private List<Endpoint> configured;
  private boolean learnt;

  /**
   * Writes nothing, so a command may use it beside the process.
   *
   * @param listed by the config, which may have been edited since the file was written
   */
  public KnownSeats(Path data, List<Endpoint> listed) {
    this.file = data.resolve("replicas");
    this.configured = listed;
    this.seats = Seats.founding(listed);
    try (InputStream stored = Files.newInputStream(file)) {
      In in = new In(RecordFrames.read(stored, 0)).format(FORMAT);
      configured = Seats.read(in).replicas();
      seats = Seats.read(in);
      earlier.addAll(in.list(MOST_EARLIER, Seats::read));
      learnt = true;
    } catch (NoSuchFileException nothingLearnt) {
      // It goes by the config.
    } catch (IOException | Malformed e) {
      LOG.warn("Going by the config's replicas, since {} cannot be read: {}", file, e.toString());
    }
    configure(listed);
  }

  public static KnownSeats of(ProcessConfig config) {
    return new KnownSeats(config.data(), config.ledger());
  }

  /** Another file of that process's data. */
Path beside(String name) { return file.resolveSibling(name); }

public Seats seats() {
    return seats;
  }

  /** Whether they came from the ledger, and not only from the config. */
  public synchronized boolean isLearnt() {
    return learnt;
  }

  /** Those that it knew before each change, oldest first. */
  public synchronized List<Seats> earlier() {
    return List.copyOf(earlier);
  }

  /**
   * Takes a replica's word, unless it knows of a later change. If it cannot write the file it
   * throws {@link UncheckedIOException}, but goes by the new seats all the same.
   */
  public synchronized void learn(Seats told) {
    Seats next = told.dialledAs(seats.replicas());
    if (next.version() < seats.version()) {
      return;
    }
    learnt = true;
    if (next.equals(seats)) {
      return;
    }
    if (next.version() > seats.version()) {
      earlier.add(seats);
      earlier.subList(0, Math.max(0, earlier.size() - MOST_EARLIER)).clear();
    }
    seats = next;
    LOG.info("The ledger's replicas are now {}", next.replicas());
    Out out = new Out().u8(FORMAT).put(Seats.founding(configured)).put(seats).list(earlier);
    PlainFiles.write(file, RecordFrames.frame(0, out.toBytes()));
  }

  /**
   * Takes an edit of the config. If that lists as many replicas as are known, a new card takes the
   * seat at its place. Any other edit with a new card makes it go by the config alone.
   */
  public synchronized void configure(List<Endpoint> listed) {
    List<Endpoint> added = new ArrayList<>(listed);
    added.removeAll(configured);
    added.removeAll(seats.replicas());
    configured = listed;
    if (!learnt || (!added.isEmpty() && listed.size() != seats.seats().size())) {
      seats = Seats.founding(listed);
      learnt = false;
      return;
    }
    List<Seats.Seat> next = new ArrayList<>(seats.seats());
    for (Endpoint card : added) {
      int place =
          seats.of(card.fingerprint()).map(seats.seats()::indexOf).orElse(listed.indexOf(card));
      next.set(place, next.get(place).heldBy(card));
    }
    seats = new Seats(seats.version(), next);
  }
}
