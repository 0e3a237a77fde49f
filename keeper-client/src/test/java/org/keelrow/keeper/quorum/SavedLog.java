package org.keelrow.keeper.quorum;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** The simulation's referee: all that anyone ever took to be saved must be one log. */
final class SavedLog {
  private final Map<Position, Entry> written = new HashMap<>();
  private final List<Position> saved = new ArrayList<>(List.of(Position.START));

  private final Set<Position> shown = new HashSet<>();

  void onWritten(Entry entry) {
    written.put(entry.position(), entry);
  }

  Entry entry(Position position) {
    return Objects.requireNonNull(written.get(position));
  }

  /** The saved entry with this number. */
  Entry entry(long seq) {
    return entry(saved.get((int) seq));
  }

  void onSaved(Position position) {
    if (position.seq() >= saved.size()) {
      onSaved(entry(position).previous());
      saved.add(position);
    }
    require(position);
  }

  void require(Position position) {
    if (position.seq() >= saved.size() || !saved.get((int) position.seq()).equals(position)) {
      throw new AssertionError(position + " is not part of the saved log " + saved);
    }
  }

  /** A watchtower may have used this entry, so it must end up saved. */
  void onShown(Position position) {
    shown.add(position);
  }

  void requireAllShown() {
    shown.stream().filter(position -> !position.isAfter(end())).forEach(this::require);
  }

  Position end() {
    return saved.getLast();
  }
}
