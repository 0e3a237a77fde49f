package org.keelrow.node;

import java.util.List;
import java.util.function.Supplier;
import org.keelrow.keeper.quorum.Membership;
import org.keelrow.net.Endpoint;
import org.keelrow.node.history.History;
import org.keelrow.protocol.store.Write;

/** A node's log, as its history uses it. */
record HistoryLog(Saver saver, Supplier<List<Endpoint>> wanted) implements History.Log {
  @Override
  public void append(List<Write> batch) {
    saver.append(batch);
  }

  @Override
  public Membership keepers() {
    return saver.keepers();
  }

  @Override
  public List<Endpoint> configured() {
    return wanted.get();
  }
}
