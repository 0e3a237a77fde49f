package org.keelrow.node.history;

import java.util.ArrayList;
import java.util.List;
import org.keelrow.keeper.history.Segment;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.command.Event;

/** What is gathered for the next segment of one kind. */
public final class SegmentDraft {
  /** Before it is deflated. */
  static final int FULL_BYTES = 4 << 20;

  final Segment.Kind kind;
  final List<SegmentLayout.Piece> pieces = new ArrayList<>();
  private long bytes;

  public SegmentDraft(Segment.Kind kind) {
    this.kind = kind;
  }

  /** They are in order, but may have gaps. */
  public void addEvents(int account, List<Event> events) {
    for (int from = 0, to = 1; from < events.size(); from = to++) {
      while (to < events.size()
          && to - from < EventColumns.MOST
          && events.get(to).number() == events.get(to - 1).number() + 1) {
        to++;
      }
      List<Event> run = events.subList(from, to);
      add(
          new Run(account, run.getFirst().number(), run.getLast().number(), 0),
          out -> EventColumns.write(out, run));
    }
  }

  public boolean isFull() {
    return bytes >= FULL_BYTES;
  }

  void add(Run run, Writable content) {
    pieces.add(new SegmentLayout.Piece(run, new Blob(content.encode())));
    bytes += pieces.getLast().bytes().size();
  }

  long latest() {
    return pieces.stream().mapToLong(piece -> piece.run().latest()).max().orElse(0);
  }

  void clear() {
    pieces.clear();
    bytes = 0;
  }
}
