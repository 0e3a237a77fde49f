package org.keelrow.keeper.quorum;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;

/**
 * The simulation's referee: all that anyone ever took to be saved must be one log. It also stands
 * in for signatures, since it knows what nodes really wrote.
 */
final class SavedLog implements Witness {
  private final Map<Position, Entry> written = new HashMap<>();
  private final List<Position> saved = new ArrayList<>(List.of(Position.START));

  private final List<Entry> all = new ArrayList<>();
  private final Set<Position> shown = new HashSet<>();

  private final Set<Long> epochs = new HashSet<>();
  private final Map<Position, Long> savedThen = new HashMap<>();

  Promise promise(long epoch) {
    epochs.add(epoch);
    return Promise.unproven(epoch);
  }

  void onWritten(Entry entry, long savedBefore) {
    written.put(entry.position(), entry);
    savedThen.put(entry.position(), savedBefore);
    all.add(entry);
  }

  /** Every entry that a node wrote, saved or not. */
  List<Entry> all() {
    return all;
  }

  @Override
  public boolean isGenuine(Promise promise) {
    return epochs.contains(promise.epoch());
  }

  @Override
  public OptionalLong savedBefore(Entry entry) {
    return entry.equals(written.get(entry.position()))
        ? OptionalLong.of(savedThen.getOrDefault(entry.position(), 0L))
        : OptionalLong.empty();
  }

  boolean wasWritten(Position position) {
    return written.containsKey(position);
  }

  Entry entry(Position position) {
    return Objects.requireNonNull(written.get(position));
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
