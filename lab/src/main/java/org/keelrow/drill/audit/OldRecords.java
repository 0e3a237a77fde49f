package org.keelrow.drill.audit;

import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.keelrow.api.v1.Contract;
import org.keelrow.drill.market.Roster;
import org.keelrow.drill.run.Threads;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.LeaseVersion;

/**
 * Nodes delete contracts and leases some time after they end, so a long drill copies them first. A
 * copy stands in for a record only once its node may have deleted it. Any thread may use it.
 */
final class OldRecords {
  /** More than one, since a node may be down for some. */
  private static final int COPIES_BEFORE_DELETION = 4;

  private record End(Hash contract, int party) {}

  private final Evidence evidence;
  private final long retention;
  private final Map<Hash, LeasePapers> leases = new ConcurrentHashMap<>();
  private final Map<End, Contract> contracts = new ConcurrentHashMap<>();

  /**
   * @param retention for how many blocks a node keeps what has ended
   */
  OldRecords(Evidence evidence, long retention) {
    this.evidence = evidence;
    this.retention = retention;
  }

  /** Runs until the drill ends. Most drills end before the first copy. */
  void watch(Exports exports) {
    long gap = retention / COPIES_BEFORE_DELETION;
    for (long due = 2 * gap; ; due += gap) {
      while (evidence.ledger().height() < due) {
        Threads.sleep(Duration.ofSeconds(1));
      }
      copy(exports);
    }
  }

  void copy(Exports exports) {
    Roster roster = evidence.market().roster();
    LeaseBook book = new LeaseBook(evidence.genesis(), evidence.ledger(), exports);
    Exports.inParallel(
        IntStream.range(roster.hubs(), roster.parties()).boxed().toList(),
        trader -> {
          try {
            book.read(trader);
            exports.contracts(trader, contract -> keep(trader, contract));
          } catch (StatusRuntimeException away) {
            // If every copy fails, the audit reports the records as missing.
          }
        });
    book.all().forEach(lease -> leases.put(lease.address(), lease));
  }

  /** The leases that their first ends may have deleted by now. */
  List<LeasePapers> expiredLeases() {
    return leases.values().stream()
        .filter(
            lease -> {
              LeaseVersion.Active term = lease.term();
              return hasExpired(term == null ? lease.terms().armBy() : term.deadline());
            })
        .toList();
  }

  /** An end's contract as it ended, if that end may have deleted it by now. */
  @Nullable Contract expiredContract(Promise promise, int party) {
    long earliestEnd =
        promise.settledAt != null
            ? promise.settleAskedAt
            : promise.closedOutAt != null || promise.gainsInDoubt().findAny().isPresent()
                ? promise.askedAt
                : promise.cutOff;
    return hasExpired(earliestEnd) ? contracts.get(new End(promise.id, party)) : null;
  }

  /** The same whether or not its deletion is due. */
  @Nullable Contract endedContract(Hash id, int party) {
    return contracts.get(new End(id, party));
  }

  private void keep(int party, Contract contract) {
    if (contract.getPhase() == Contract.Phase.ENDED) {
      contracts.put(new End(Hash.parse(contract.getId()), party), contract);
    }
  }

  private boolean hasExpired(long endedAt) {
    return evidence.ledger().height() + evidence.skew() > endedAt + retention;
  }
}
