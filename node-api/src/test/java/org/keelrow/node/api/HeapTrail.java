package org.keelrow.node.api;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.keelrow.api.v1.AuditEntry;
import org.keelrow.node.AuditTrail;

/** An audit trail in memory. */
public final class HeapTrail implements AuditTrail {
  public final List<AuditTrail.Batch> batches = new CopyOnWriteArrayList<>();
  public volatile boolean saves = true;

  /** How many batches there were when the API last started. */
  private volatile int earlier;

  @Override
  public void append(List<AuditEntry> entries) {
    batches.add(new AuditTrail.Batch(FIRST + batches.size(), entries));
  }

  @Override
  public boolean awaitSaved() {
    return saves;
  }

  @Override
  public void scan(long from, long below, long sinceMs, Predicate<AuditTrail.Batch> visitor) {
    var _ =
        batches.stream()
            .filter(one -> from <= one.number() && one.number() < below)
            .allMatch(visitor);
  }

  @Override
  public AuditTrail.@Nullable Batch lastOfEarlierRuns() {
    return earlier == 0 ? null : batches.get(earlier - 1);
  }

  @Override
  public void beforeStop(Runnable last) {
    earlier = batches.size();
  }
}
