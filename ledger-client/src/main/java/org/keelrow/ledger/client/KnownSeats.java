package org.keelrow.ledger.client;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.ledger.wire.RecordFrames;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.PlainFiles;
import org.keelrow.net.ProcessConfig;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The ledger's replicas as one process knows them: those of its config until the ledger names
 * others, which it remembers in {@code data/replicas}. A copy beside {@code data} outlasts an old
 * or empty one, whose process might know only replicas that have left. Any thread may call.
 */
public final class KnownSeats {
  private static final Logger LOG = LoggerFactory.getLogger(KnownSeats.class);
  private static final int FORMAT = 1;
  private static final int MOST_EARLIER = 64;

  private record Stored(
      Path from,
      List<Endpoint> configured,
      Seats seats,
      List<Seats> earlier,
      @Nullable Fingerprint owner) {
    boolean isOfOtherThan(@Nullable Fingerprint replica) {
      return owner != null && replica != null && !owner.equals(replica);
    }
  }

  private final Path file;
  private final Path copy;
  private final boolean mayStartOver;

  /** A replica names itself in its file, since its {@code data} may be copied to another. */
  private final @Nullable Fingerprint owner;

  private volatile Seats seats;

  // Guarded by this.
  private final List<Seats> earlier = new ArrayList<>();

  /** Its config when the seats were saved. Empty if another replica saved them. */
  private List<Endpoint> configured;

  private boolean learnt;
  private boolean unsaved;

  /**
   * Writes nothing, so a command may use it beside the process.
   *
   * @param listed by the config, which may have been edited since the file was written
   */
  public KnownSeats(Path data, List<Endpoint> listed) {
    this(data, listed, true, null);
  }

  /** A replica never goes back to its config alone, since it would then count another majority. */
  public static KnownSeats ofReplica(Path data, List<Endpoint> listed, Fingerprint identity) {
    return new KnownSeats(data, listed, false, identity);
  }

  private KnownSeats(
      Path data, List<Endpoint> listed, boolean mayStartOver, @Nullable Fingerprint owner) {
    this.mayStartOver = mayStartOver;
    this.owner = owner;
    this.file = data.resolve("replicas");
    this.configured = listed;
    this.seats = Seats.founding(listed);
    this.copy = copyBeside(data);
    Optional<Stored> inData = read(file);
    Optional<Stored> beside = read(copy);
    Optional<Stored> own = inData.filter(stored -> !stored.isOfOtherThan(owner));
    Stream.of(own, beside, inData).flatMap(Optional::stream).forEach(this::takeIfLater);
    unsaved =
        inData.isPresent() != beside.isPresent()
            || (owner != null && inData.filter(stored -> owner.equals(stored.owner)).isEmpty());
    configure(listed);
  }

  public static Path copyBeside(Path data) {
    return data.resolveSibling(data.getFileName() + ".replicas");
  }

  private static Optional<Stored> read(Path from) {
    try (InputStream stored = Files.newInputStream(from)) {
      In in = new In(RecordFrames.read(stored, 0)).format(FORMAT);
      return Optional.of(
          new Stored(
              from,
              Seats.read(in).replicas(),
              Seats.read(in),
              in.list(MOST_EARLIER, Seats::read),
              in.isDone() ? null : Fingerprint.of(in.raw(Fingerprint.BYTES))));
    } catch (NoSuchFileException nothingLearnt) {
      // It goes by the config.
    } catch (IOException | Malformed e) {
      LOG.warn("Doing without the replicas in {}, which cannot be read: {}", from, e.toString());
    }
    return Optional.empty();
  }

  private void takeIfLater(Stored stored) {
    if (!learnt || stored.seats.version() > seats.version()) {
      boolean isOwn = stored.from.equals(copy) || !stored.isOfOtherThan(owner);
      configured = isOwn ? stored.configured : List.of();
      seats = stored.seats;
      earlier.clear();
      earlier.addAll(stored.earlier);
      learnt = true;
    }
  }

  public static KnownSeats of(ProcessConfig config) {
    return new KnownSeats(
        config.data(), config.ledger(), config.role() != ProcessConfig.Role.LEDGER, null);
  }

  /** Another file of that process's data. */
  Path beside(String name) {
    return file.resolveSibling(name);
  }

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
      save();
      return;
    }
    if (next.version() > seats.version() || !next.fingerprints().equals(seats.fingerprints())) {
      earlier.remove(seats);
      earlier.add(seats);
      earlier.subList(0, Math.max(0, earlier.size() - MOST_EARLIER)).clear();
    }
    seats = next;
    LOG.info("The ledger's replicas are now {}", next.replicas());
    unsaved = true;
    save();
  }

  /** Writes the files if one is missing or the last try failed, or else throws as that did. */
  public synchronized void save() {
    if (!unsaved || !learnt) {
      return;
    }
    byte[] stored = stored();
    PlainFiles.write(file, stored);
    unsaved = false;
    try {
      PlainFiles.write(copy, stored);
    } catch (UncheckedIOException e) {
      LOG.warn(
          "If its data is lost, this process needs today's replicas in its config: {}",
          e.getMessage());
    }
  }

  /** What its file holds once it {@link #isLearnt}. */
  public synchronized byte[] stored() {
    Out out = new Out().u8(FORMAT).put(Seats.founding(configured)).put(seats).list(earlier);
    return RecordFrames.frame(0, (owner == null ? out : out.raw(owner.bytes())).toBytes());
  }

  /** Takes an edit of the config. A new card that fits no seat makes it go by the config alone. */
  public synchronized void configure(List<Endpoint> listed) {
    List<Seats.Seat> next = new ArrayList<>(seats.seats());
    for (Endpoint card : listed) {
      if (!configured.contains(card) && !hasLeft(card.fingerprint())) {
        Optional<Seats.Seat> seat = seats.of(card.fingerprint()).or(() -> replacedBy(card, listed));
        seat.ifPresent(old -> next.set(seats.seats().indexOf(old), old.heldBy(card)));
        learnt &= seat.isPresent() || !mayStartOver;
      }
    }
    unsaved |= owner != null && !listed.equals(configured);
    configured = listed;
    seats = learnt ? new Seats(seats.version(), next) : Seats.founding(listed);
  }

  /** Whether that replica had a seat before an admission or a removal, and has none now. */
  public synchronized boolean hasLeft(Fingerprint replica) {
    Map<Long, Seats> lastOfVersion = new HashMap<>();
    earlier.forEach(then -> lastOfVersion.put(then.version(), then));
    lastOfVersion.remove(seats.version());
    return seats.of(replica).isEmpty()
        && lastOfVersion.values().stream().anyMatch(then -> then.of(replica).isPresent());
  }

  /**
   * The one that stood at its place, among today's seats or else in the config. With no earlier
   * config the card may be a removed founder's, so only that founder's own seat will do.
   */
  private Optional<Seats.Seat> replacedBy(Endpoint card, List<Endpoint> listed) {
    int place = listed.indexOf(card);
    Stream<Seats.Seat> candidates =
        configured.isEmpty()
            ? seats.seats().stream().filter(seat -> seat.number() == place)
            : Stream.of(seats.replicas(), configured)
                .filter(before -> before.size() == listed.size())
                .flatMap(before -> seats.of(before.get(place).fingerprint()).stream());
    return candidates
        .filter(seat -> Seats.founding(listed).of(seat.fingerprint()).isEmpty())
        .findFirst();
  }
}
