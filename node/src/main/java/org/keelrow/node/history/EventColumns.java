package org.keelrow.node.history;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.crypto.Hash;

/**
 * A run of one party's events, with like fields together so that they deflate well. Subjects are
 * hashes, which do not deflate, so each is there once.
 */
final class EventColumns {
  static final int MOST = 2048;

  private EventColumns() {}

  static void write(Out out, List<Event> events) {
    Map<Hash, Integer> subjects = new LinkedHashMap<>();
    Out rows = new Out();
    long height = 0;
    for (Event event : events) {
      int known = subjects.size();
      rows.count(known - subjects.computeIfAbsent(event.subject(), _ -> known));
      rows.signed(event.height() - height).put(placed(event, 0, 0, Hash.ZERO));
      height = event.height();
    }
    out.list(subjects.keySet()).raw(rows.toBytes());
  }

  /** Visits those after a number. Returns false if the visitor did. */
  static boolean read(In in, Run run, long after, Predicate<Event> visitor) {
    List<Hash> subjects = in.list(MOST, Hash::read);
    int known = 0;
    long height = 0;
    for (long number = run.first(); number <= run.last(); number++) {
      int back = in.id();
      Hash subject = subjects.get(back == 0 ? known++ : known - back);
      height += in.signed();
      Event rest = Event.read(in);
      if (number > after && !visitor.test(placed(rest, number, height, subject))) {
        return false;
      }
    }
    return true;
  }

  private static Event placed(Event event, long number, long height, Hash subject) {
    return new Event(
        number,
        height,
        event.kind(),
        subject,
        event.channel(),
        event.change(),
        event.interest(),
        event.amount(),
        event.text(),
        event.booking(),
        event.orEarlier(),
        event.payment(),
        event.former(),
        event.delay());
  }
}
