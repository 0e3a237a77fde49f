package org.keelrow.protocol.store;

/** A read needed events that are lost, so whatever it has gathered is not whole. */
public final class MissingEvents extends RuntimeException {
  private static final long serialVersionUID = 1;

  public MissingEvents(long first, long last) {
    super(
        "events %d to %d are lost; put back any archive from before release 0.7 and restart the node, or ask for what came after event %d"
            .formatted(first, last, last),
        null,
        false,
        false);
  }
}
