package org.keelrow.node.api;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.doc.Amounts;

/** The rates that one token was last quoted. They hold its opens that name no rate of their own. */
final class QuotedRates {
  private static final Duration STANDS_FOR = Duration.ofHours(1);
  private static final int MOST = 1024;

  /** All that decides a quote's path. */
  private record Key(int account, int peer, List<Integer> via, Amounts stakes) {
    Key(int account, Command.Open open) {
      this(account, open.peer(), open.route().via(), TermsMapping.stakesOf(open));
    }
  }

  private record Quoted(long ratePpm, long atNanos) {}

  private final SequencedMap<Key, Quoted> quotes = new LinkedHashMap<>();

  synchronized void put(int account, Command.Open open, long ratePpm) {
    quotes.putLast(new Key(account, open), new Quoted(ratePpm, System.nanoTime()));
    if (quotes.size() > MOST) {
      quotes.pollFirstEntry();
    }
  }

  synchronized @Nullable Long get(int account, Command.Open open) {
    Quoted quoted = quotes.isEmpty() ? null : quotes.get(new Key(account, open));
    return quoted == null || System.nanoTime() - quoted.atNanos > STANDS_FOR.toNanos()
        ? null
        : quoted.ratePpm;
  }

  Command.Open hold(int account, Command.Open open) {
    Ask.Scope scope = open.scope();
    Long ratePpm = scope.ratePpm() == null ? get(account, open) : null;
    return ratePpm == null
        ? open
        : new Command.Open(
            open.peer(),
            open.rules(),
            open.params(),
            open.reference(),
            open.route(),
            new Ask.Scope(scope.seenVersion(), scope.lifetimeMs(), ratePpm),
            open.confirmed());
  }
}
