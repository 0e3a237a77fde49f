package org.keelrow.drill.audit;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.HashMap;
import java.util.Map;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Verdict;

/** Notes when each pot was judged, and when it paid its ends. */
final class PotPayouts {
  private final Map<Hash, Long> judgedAt = new HashMap<>();
  private final Map<Hash, Long> paidAt = new HashMap<>();

  synchronized void onStatus(Status.Lease lease, long height) {
    if (lease.verdict() instanceof Verdict.HandedOff) {
      judgedAt.putIfAbsent(lease.address(), height);
    }
    if (lease.potPaid() != null) {
      paidAt.putIfAbsent(lease.address(), height);
    }
  }

  /** A cut-off is the earliest maturity. It counts only if the pot waited for it. */
  synchronized void report(ObjectNode pots, LeaseBook book, RequestRecord requests) {
    long paid = 0;
    long lastDue = 0;
    long lastPaid = 0;
    for (LeasePapers lease : book.all()) {
      Long at = paidAt.get(lease.address());
      if (at != null) {
        Promise promise = requests.promise(lease.terms().contract());
        long matured = promise != null && promise.cutOff <= at ? promise.cutOff : 0;
        paid++;
        lastDue = Math.max(lastDue, Math.max(matured, judgedAt.getOrDefault(lease.address(), 0L)));
        lastPaid = Math.max(lastPaid, at);
      }
    }
    pots.put("paid", paid).put("pay_blocks", lastPaid - lastDue);
  }
}
