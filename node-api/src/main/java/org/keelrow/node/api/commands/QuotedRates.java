package org.keelrow.node.api.commands;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.api.v1.AccessToken.Role;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.node.Host;
import org.keelrow.node.api.access.Caller;
import org.keelrow.node.api.common.ApiError;
import org.keelrow.node.api.common.Notes;
import org.keelrow.node.api.common.TermsMapping;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.command.Command;

/**
 * The rates that each token was quoted. The cheapest that stands holds its opens that name no rate
 * of their own, since the node cannot know which replies were read. A quote is saved with its
 * party's records before it is shown, so it outlasts the node and its disk.
 */
final class QuotedRates {
  private static final int MAX_TOKEN_ID = 64;
  private static final Duration STANDS_FOR = Duration.ofHours(1);
  private static final int FORMAT = 2;

  /** A rate, and the last height at which it holds. */
  private record Hold(long ratePpm, long until) {
    /** As strict as both. */
    Hold and(Hold other) {
      return new Hold(Math.min(ratePpm, other.ratePpm), Math.max(until, other.until));
    }
  }

  /**
   * Any number of quotes, in a fixed size. None is loosened, and a rate that the hubs have left
   * behind lapses within two hours however often they are asked.
   *
   * @param cheapest holds first
   * @param rest holds after that, for the dearer quotes that came later
   * @param token the id of the token that was quoted
   */
  private record Quoted(Hold cheapest, Hold rest, String token) implements Writable {
    /** Format 1 has one rate. */
    static Quoted read(In in) {
      int format = in.formatUpTo(FORMAT);
      Hold cheapest = new Hold(in.count(), in.count());
      String token = in.text(MAX_TOKEN_ID);
      return new Quoted(cheapest, format == 1 ? cheapest : new Hold(in.count(), in.count()), token);
    }

    long until() {
      return rest.until;
    }

    long rateAt(long height) {
      return height <= cheapest.until ? cheapest.ratePpm : rest.ratePpm;
    }

    /** As strict as both, from this height on. One of them must stand. */
    Quoted and(@Nullable Quoted other, long height) {
      if (other == null) {
        return this;
      }
      List<Hold> holds =
          Stream.of(cheapest, rest, other.cheapest, other.rest)
              .filter(hold -> hold.until >= height)
              .sorted(
                  Comparator.comparingLong(Hold::ratePpm).thenComparingLong(hold -> -hold.until))
              .toList();
      Hold first = holds.getFirst();
      Hold later =
          holds.stream().filter(hold -> hold.until > first.until).reduce(Hold::and).orElse(first);
      return new Quoted(first, later, token);
    }

    @Override
    public void write(Out out) {
      out.u8(FORMAT).count(cheapest.ratePpm).count(cheapest.until).text(token);
      out.count(rest.ratePpm).count(rest.until);
    }
  }

  private final Host host;
  private final int mostPerParty;
  private final Map<Integer, Map<Blob, Quoted>> byAccount = new ConcurrentHashMap<>();

  QuotedRates(Host host, int mostPerParty) {
    this.host = host;
    this.mostPerParty = mostPerParty;
  }

  /** Blocks. A token that cannot open has nothing to hold. */
  void put(Caller caller, int account, Command.Open open, long ratePpm) {
    if (caller.token().getRole() == Role.READ_ONLY) {
      return;
    }
    if (!host.health().isReady()) {
      throw new ApiError(ErrorCode.NOT_READY, "the node cannot save a quote, or open, just now");
    }
    String token = caller.token().getId();
    Map<Blob, Quoted> quotes = of(account);
    synchronized (quotes) {
      long height = host.health().height();
      long until = height + Math.ceilDiv(STANDS_FOR.toMillis(), host.network().params().blockMs());
      Blob id = idOf(token, open);
      Map<Blob, Blob> changes = makeRoom(quotes, id, height);
      Hold fresh = new Hold(ratePpm, until);
      Quoted strictest =
          new Quoted(fresh, fresh, token).and(holding(quotes, token, id, height), height);
      changes.put(id, new Blob(strictest.encode()));
      new Notes(host, account).put(changes);
      // What is added comes first, so that no open finds neither a quote nor the floor that has it.
      changes.forEach((key, note) -> keep(quotes, key, note));
      changes.forEach(
          (key, note) -> quotes.compute(key, (_, now) -> note.size() == 0 ? null : now));
    }
  }

  @Nullable Long get(Caller caller, int account, Command.Open open) {
    Map<Blob, Quoted> quotes = of(account);
    if (quotes.isEmpty()) {
      return null;
    }
    String token = caller.token().getId();
    long height = host.health().height();
    Quoted quoted = holding(quotes, token, idOf(token, open), height);
    return quoted == null ? null : quoted.rateAt(height);
  }

  Command.Open hold(Caller caller, int account, Command.Open open) {
    Ask.Scope scope = open.scope();
    Long ratePpm = scope.ratePpm() == null ? get(caller, account, open) : null;
    return ratePpm == null
        ? open
        : new Command.Open(
            open.peer(),
            open.rules(),
            open.params(),
            open.reference(),
            open.route(),
            scope.heldToQuote(ratePpm),
            open.confirmed(),
            open.limit());
  }

  /**
   * Deletes what has lapsed. If the party is still full, its oldest quote joins that token's floor,
   * which holds every open that has no quote of its own.
   */
  private Map<Blob, Blob> makeRoom(Map<Blob, Quoted> quotes, Blob id, long height) {
    Map<Blob, Blob> changes = new HashMap<>();
    quotes.forEach(
        (key, quoted) -> {
          if (quoted.until() < height) {
            changes.put(key, Blob.EMPTY);
          }
        });
    if (changes.isEmpty() && quotes.size() >= mostPerParty && !quotes.containsKey(id)) {
      quotes.entrySet().stream()
          .filter(entry -> !entry.getKey().equals(floorOf(entry.getValue().token)))
          .min(Comparator.comparingLong(entry -> entry.getValue().until()))
          .ifPresent(
              oldest -> {
                Blob floor = floorOf(oldest.getValue().token);
                changes.put(oldest.getKey(), Blob.EMPTY);
                changes.put(
                    floor, new Blob(oldest.getValue().and(quotes.get(floor), height).encode()));
              });
    }
    return changes;
  }

  private Map<Blob, Quoted> of(int account) {
    return byAccount.computeIfAbsent(
        account,
        _ -> {
          Map<Blob, Quoted> quotes = new ConcurrentHashMap<>();
          new Notes(host, account)
              .quotes(
                  (id, note) -> {
                    keep(quotes, id, note);
                    return true;
                  });
          return quotes;
        });
  }

  private static void keep(Map<Blob, Quoted> quotes, Blob id, Blob note) {
    if (note.size() > 0) {
      quotes.put(id, In.decode(note.bytes(), Quoted::read));
    }
  }

  private static @Nullable Quoted holding(
      Map<Blob, Quoted> quotes, String token, Blob id, long height) {
    Quoted own = standing(quotes, id, height);
    return own != null ? own : standing(quotes, floorOf(token), height);
  }

  private static @Nullable Quoted standing(Map<Blob, Quoted> quotes, Blob id, long height) {
    Quoted quoted = quotes.get(id);
    return quoted == null || quoted.until() < height ? null : quoted;
  }

  private static Blob floorOf(String token) {
    return new Blob(new Out().u8(Notes.QUOTE).text(token).toBytes());
  }

  /** It has all that decides a quote's path. */
  private static Blob idOf(String token, Command.Open open) {
    Out id = new Out().u8(Notes.QUOTE).text(token).count(open.peer());
    id.put(TermsMapping.stakesOf(open));
    open.route().via().forEach(id::count);
    return new Blob(id.toBytes());
  }
}
