package org.keelrow.keeper;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.keelrow.keeper.seal.Pass;
import org.keelrow.net.Connection;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.FrameHandler;

/**
 * Decides which connections speak for a node. Its TLS identity alone, which no passphrase guards,
 * may only read.
 */
final class Passes {
  private final Fingerprint self;
  private final Supplier<Roster> roster;

  /** The keys that its log had when each connection showed a {@link Pass}. */
  private final Map<Connection, List<Fingerprint>> shown = new ConcurrentHashMap<>();

  Passes(Fingerprint self, Supplier<Roster> roster) {
    this.self = self;
    this.roster = roster;
  }

  /** From any thread. */
  boolean mayWrite(Connection from, Fingerprint log) {
    Roster now = roster.get();
    return now.isNodeOf(log, from.peer()) && now.keysOf(log).equals(shown.get(from));
  }

  /** A handler that takes passes, and hands on all other frames. */
  FrameHandler before(FrameHandler others) {
    return new FrameHandler() {
      @Override
      public void onFrame(Connection from, byte[] frame) {
        if (Pass.isOne(frame)) {
          check(from, Pass.decode(frame));
        } else {
          others.onFrame(from, frame);
        }
      }

      @Override
      public void onClose(Connection connection) {
        shown.remove(connection);
        others.onClose(connection);
      }
    };
  }

  private void check(Connection from, Pass pass) {
    Roster now = roster.get();
    Fingerprint log = now.logs().get(from.peer());
    if (log != null && !shown.containsKey(from)) {
      shown.put(from, now.proofs(log).isGenuine(pass, self) ? now.keysOf(log) : List.of());
    }
  }
}
