package org.keelrow.keeper.quorum;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.keelrow.keeper.quorum.Message.Append;
import org.keelrow.keeper.quorum.Message.Copy;
import org.keelrow.keeper.quorum.Message.Entries;
import org.keelrow.keeper.quorum.Message.Fence;
import org.keelrow.keeper.seal.Junction;
import org.keelrow.keeper.seal.Seal;
import org.keelrow.keeper.wire.Writes;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Write;

/** The referee. It knows every entry that was signed, and all that is saved must be one history. */
final class SavedLog {
  /** An entry, with the sealed records after it. Their seal comes first. */
  private record Written(Entry entry, List<Write> records) {}

  final List<Position> positions = new ArrayList<>(List.of(Position.START));
  final List<Promise> promises = new ArrayList<>(List.of(Promise.NONE));
  private final Map<Position, Written> written = new HashMap<>();
  private Position saved = Position.START;

  static void check(boolean holds, String otherwise) {
    if (!holds) {
      throw new AssertionError(otherwise);
    }
  }

  Position saved() {
    return saved;
  }

  /** Notes the epochs and first entries that a start signs. */
  void onSent(Message message) {
    if (message instanceof Fence fence && !promises.contains(fence.promise())) {
      promises.add(fence.promise());
    } else if (message instanceof Append append) {
      append.entries().stream()
          .filter(each -> !written.containsKey(each.position()))
          .forEach(this::onWritten);
    }
  }

  void onWritten(Entry entry) {
    Map<byte[], Write> records =
        new TreeMap<>(
            Comparator.comparingInt(Records::account).thenComparing(Arrays::compareUnsigned));
    List<Write> junctions = new ArrayList<>();
    Stream.concat(recordsAt(entry.previous()).stream(), Writes.decode(entry.writes()).stream())
        .forEach(
            write -> {
              if (Junction.of(write.key()) != null) {
                junctions.add(write);
              } else {
                records.compute(write.key(), (_, _) -> write.value() == null ? null : write);
              }
            });
    List<Write> all = Stream.concat(records.values().stream(), junctions.stream()).toList();
    check(
        written.put(entry.position(), new Written(entry, all)) == null,
        "two entries were signed for one position");
    positions.add(entry.position());
  }

  void onSaved(Position position) {
    if (position.isAfter(saved)) {
      check(leadsTo(saved, position), "a node went on without a save");
      saved = position;
    }
    check(leadsTo(position, saved), "a fenced node confirmed a save that the log lacks");
  }

  /** An operator has given up what a log that ends here lacks. */
  void giveUpBeyond(Position kept) {
    while (!leadsTo(saved, kept)) {
      saved = entryAt(saved).previous();
    }
  }

  void requireWritten(Entry entry) {
    Written real = written.get(entry.position());
    check(real != null && real.entry.equals(entry), "a keeper took a forged entry");
  }

  void requireState(Position position, List<Write> records) {
    check(
        Arrays.equals(withoutSeal(records), withoutSeal(recordsAt(position))),
        "a disk took records that the node never had together");
  }

  boolean leadsTo(Position earlier, Position later) {
    Position at = later;
    while (at.seq() > earlier.seq()) {
      at = entryAt(at).previous();
    }
    return at.equals(earlier);
  }

  List<Entry> entriesAfter(long seq, Position end) {
    List<Entry> entries = new ArrayList<>();
    for (Position at = end; at.seq() > seq; at = entries.getLast().previous()) {
      entries.add(entryAt(at));
    }
    return entries.reversed();
  }

  List<Write> recordsAt(Position position) {
    return position.equals(Position.START)
        ? List.of()
        : requireNonNull(written.get(position)).records;
  }

  Membership membersAt(Position position) {
    return position.equals(Position.START) ? Membership.NONE : Seal.membersIn(entryAt(position));
  }

  /** The reply of a keeper that has a copy at one position, and the entries from another on. */
  Message serve(List<Position> asked, long retained, Position copy, long committed, Position head) {
    for (Position after : asked) {
      if (after.seq() >= retained
          && (after.epoch() == 0 ? after.seq() <= head.seq() : leadsTo(after, head))) {
        List<Entry> next = entriesAfter(after.seq(), head);
        return new Entries(head, committed, next.subList(0, Math.min(next.size(), 5)));
      }
    }
    return new Copy(copy, 0, true, Writes.encode(recordsAt(copy)));
  }

  private static byte[] withoutSeal(List<Write> records) {
    return Writes.encode(records.stream().filter(each -> !Seal.isKey(each.key())).toList());
  }

  private Entry entryAt(Position position) {
    return requireNonNull(written.get(position)).entry;
  }
}
