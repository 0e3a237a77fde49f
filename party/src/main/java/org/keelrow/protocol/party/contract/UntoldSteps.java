package org.keelrow.protocol.party.contract;

import java.util.List;
import java.util.stream.Stream;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.party.core.Stored;

/** The events of steps whose versions are complete and do not count yet (rule 3), in order. */
final class UntoldSteps extends Stored.Part {
  /** One step's event. */
  record Untold(long version, Event.Kind kind, long amount, String text) {}

  private List<Untold> all;

  UntoldSteps(List<Untold> all) {
    this.all = List.copyOf(all);
  }

  List<Untold> all() {
    return all;
  }

  /** Whether the open is among them, in a higher version than this. */
  boolean opensAfter(long version) {
    return all.stream()
        .anyMatch(untold -> untold.kind == Event.Kind.CONTRACT_OPENED && untold.version > version);
  }

  void add(List<Untold> more) {
    if (!more.isEmpty()) {
      all = Stream.concat(all.stream(), more.stream()).toList();
      save();
    }
  }

  void dropFirst(int count) {
    if (count > 0) {
      all = List.copyOf(all.subList(count, all.size()));
      save();
    }
  }
}
