package org.keelrow.node.api.books;

import org.keelrow.node.api.common.BlockClock;
import org.keelrow.protocol.command.Event;

/** The times of events that come in order. It words each block's time once, on one thread. */
final class EventTimes {
  private final BlockClock clock;
  private long height = -1;
  private String time = "";

  EventTimes(BlockClock clock) {
    this.clock = clock;
  }

  String of(Event event) {
    if (event.height() != height) {
      height = event.height();
      time = clock.timeOf(height);
    }
    return time;
  }
}
