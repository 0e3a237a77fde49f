package org.keelrow.node.api.blotter;

import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableListMultimap;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.api.v1.BlotterRow.State;
import org.keelrow.node.Host;
import org.keelrow.node.api.common.Notes;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.rules.Labels;

/** Finds a blotter's saved row by any spelling of its id. */
final class SavedTrades {
  /** Releases up to 0.5.0 saved a row for each spelling. The greatest of them is the trade's. */
  private static final Comparator<TradeNote> STANDING =
      Comparator.comparing(TradeNote::isOpened)
          .thenComparing(note -> !note.stopped().isEmpty())
          .thenComparing(note -> note.state() != State.CANCELLED)
          .thenComparingLong(TradeNote::pricedAt)
          .thenComparing(TradeNote::id);

  private final Host host;
  private final int account;

  /** The ids in a spelling that only those releases saved, by their keys. */
  private final Supplier<ImmutableListMultimap<String, String>> mixed =
      Suppliers.memoize(this::readMixed);

  SavedTrades(Host host, int account) {
    this.host = host;
    this.account = account;
  }

  /** A cancellation stops the terms of every spelling. */
  @Nullable TradeNote find(String id) {
    List<TradeNote> all =
        Stream.concat(Labels.spellings(id).stream(), mixed.get().get(Labels.key(id)).stream())
            .map(this::asSpelt)
            .filter(Objects::nonNull)
            .toList();
    TradeNote standing = all.stream().max(STANDING).orElse(null);
    return standing == null || standing.stopped().isEmpty()
        ? standing
        : standing.stopping(all.stream().map(TradeNote::trade).toList());
  }

  @Nullable TradeNote asSpelt(String id) {
    Blob note = host.views(account).note(TradeNote.keyOf(id));
    return note == null ? null : TradeNote.of(note);
  }

  /** Whether another row stands for this one's trade. */
  boolean isReplaced(TradeNote note) {
    if (Labels.spellings(note.id()).size() == 1) {
      return false;
    }
    TradeNote standing = find(note.id());
    return standing != null && !standing.id().equals(note.id());
  }

  private ImmutableListMultimap<String, String> readMixed() {
    var found = ImmutableListMultimap.<String, String>builder();
    TradeNote.visit(
        new Notes(host, account),
        "",
        note -> {
          if (!Labels.toSave(note.id()).equals(note.id())) {
            found.put(Labels.key(note.id()), note.id());
          }
          return true;
        });
    return found.build();
  }
}
