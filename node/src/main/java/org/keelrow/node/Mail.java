package org.keelrow.node;

import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.message.Message;

/** A message between two accounts. A frame between nodes is the format and then some of these. */
record Mail(int from, int to, Message message) implements Writable {
  /** No message starts this far into a frame, which bounds what one frame can decode to. */
  static final int FRAME_BYTES = 64 << 10;

  static Mail read(In in) {
    return new Mail(in.id(), in.id(), Message.read(in));
  }

  @Override
  public void write(Out out) {
    out.count(from).count(to).put(message);
  }
}
