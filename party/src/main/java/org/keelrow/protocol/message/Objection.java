package org.keelrow.protocol.message;

import java.util.List;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.rules.Refusal;

/** Why the change at this position of a proposal was refused. */
public record Objection(int index, Refusal code) implements Writable {
  static List<Objection> readAll(In in) {
    return in.list(Proposal.MAX_CHANGES, i -> new Objection(i.id(), Refusal.read(i)));
  }

  @Override
  public void write(Out out) {
    out.count(index).choice(code);
  }
}
