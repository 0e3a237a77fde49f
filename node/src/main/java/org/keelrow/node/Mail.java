package org.keelrow.node;

import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.message.Message;

/** A message between two accounts. A frame between nodes is the format and then any number. */
record Mail(int from, int to, Message message) implements Writable {
  static Mail read(In in) {
    return new Mail(in.id(), in.id(), Message.read(in));
  }

  @Override
  public void write(Out out) {
    out.count(from).count(to).put(message);
  }
}
