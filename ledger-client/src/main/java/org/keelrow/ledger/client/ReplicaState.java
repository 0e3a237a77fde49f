package org.keelrow.ledger.client;

import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;

/** A replica's own account of itself. */
public record ReplicaState(Role role, long height) implements Writable {
  public enum Role {
    /** It has not caught up since it started, or it has halted, and answers nothing else. */
    STARTING,
    FOLLOWER,
    LEADER
  }

  public static ReplicaState read(In in) {
    return new ReplicaState(in.choice(Role.values()), in.count());
  }

  @Override
  public void write(Out out) {
    out.choice(role).count(height);
  }
}
