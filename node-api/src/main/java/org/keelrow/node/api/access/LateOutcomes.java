package org.keelrow.node.api.access;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import org.keelrow.api.v1.AuditEntry;
import org.keelrow.node.Host;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.crypto.Hash;

/**
 * The commands whose clients were last told that they are pending. It finds how each ends in its
 * party's records, since a client need not ask again and a repeat could start what was never taken.
 */
final class LateOutcomes {
  private record Id(String token, String requestId, long key) {
    Id(AuditEntry entry) {
      this(entry.getToken(), entry.getRequestId(), entry.getKey());
    }
  }

  private final Host host;
  private final Map<Id, AuditEntry> open = new ConcurrentHashMap<>();

  LateOutcomes(Host host) {
    this.host = host;
  }

  /**
   * Takes a command's entry: one with no outcome starts to watch it, and one with an outcome stops.
   */
  void note(AuditEntry entry) {
    if (entry.getOutcomeValue() != 0) {
      open.remove(new Id(entry));
    } else if (entry.getDigest() != 0) {
      open.put(new Id(entry), entry.toBuilder().clearRequest().build());
    }
  }

  boolean follows(AuditEntry entry) {
    return open.get(new Id(entry)) instanceof AuditEntry followed
        && followed.getDigest() == entry.getDigest();
  }

  /** Blocks. Gives each command that has ended, once. */
  synchronized void sweep(BiConsumer<AuditEntry, Reply> ended) {
    open.forEach(
        (id, entry) -> {
          Integer account = host.directory().accountNamed(entry.getParty());
          Hash contract =
              entry.getContract().isEmpty() ? Hash.ZERO : Hash.parse(entry.getContract());
          Reply reply =
              account == null || !host.accounts().contains(account)
                  ? null
                  : host.views(account).outcome(entry.getRequestId(), entry.getDigest(), contract);
          if (!(reply instanceof Reply.Pending) && open.remove(id, entry) && reply != null) {
            ended.accept(entry, reply);
          }
        });
  }
}
