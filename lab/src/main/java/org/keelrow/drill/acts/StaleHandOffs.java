package org.keelrow.drill.acts;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.keelrow.api.v1.Documents;
import org.keelrow.api.v1.Lease;
import org.keelrow.api.v1.LeaseQuery;
import org.keelrow.drill.audit.Exports;
import org.keelrow.drill.scenario.Act;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.SignedLease;

/**
 * A hub's neighbours hand off leases that have closed. Half of those past their arm-by go fast, and
 * the rest in full, by the last term that was kept.
 */
final class StaleHandOffs implements Play {
  /** Listing a busy hub whole, again and again, would disturb what the drill measures. */
  private static final int MOST_WATCHED = 50_000;

  private record Term(LeaseTerms terms, SignedLease signed) {
    long deadline() {
      return ((LeaseVersion.Active) signed.version()).deadline();
    }
  }

  private final Stage stage;
  private final Act act;
  private final int hub;
  private final Map<Hash, Term> terms = new ConcurrentHashMap<>();
  private final Set<Hash> closed = ConcurrentHashMap.newKeySet();

  StaleHandOffs(Stage stage, Act act) {
    this.stage = stage;
    this.act = act;
    this.hub = requireNonNull(act.hub());
  }

  /** A node drops a term's signatures when the lease closes, so they must be kept beforehand. */
  @Override
  public void collect() {
    AtomicInteger seen = new AtomicInteger();
    stage.ifUp(
        hub,
        () ->
            stage
                .exports()
                .leases(
                    hub,
                    LeaseQuery.getDefaultInstance(),
                    lease -> {
                      keep(lease);
                      return seen.incrementAndGet() < MOST_WATCHED;
                    }));
  }

  @Override
  public Score perform() {
    collect();
    long height = stage.ledger().height();
    List<Hash> eligible =
        terms.entrySet().stream()
            .filter(kept -> closed.contains(kept.getKey()) && kept.getValue().deadline() > height)
            .map(Map.Entry::getKey)
            .toList();
    return stage.cheat(
        stage.share(act, eligible, lease -> lease).stream().map(this::handOff).toList());
  }

  private void keep(Lease lease) {
    Hash address = Hash.parse(lease.getId());
    Documents documents = lease.getDocuments();
    SignedLease term = Exports.decode(documents.getSigned(), SignedLease::read);
    if (!documents.getClosed().isEmpty()) {
      closed.add(address);
    } else if (term != null && !term.signatures().isEmpty()) {
      terms.put(
          address, new Term(In.decode(documents.getTerms().toByteArray(), LeaseTerms::read), term));
    }
  }

  private Stage.Attempt handOff(Hash lease) {
    Term term = requireNonNull(terms.get(lease));
    int position = term.terms().parties().indexOf(hub);
    boolean fromLeft = lease.spread(2) == 0;
    int cheat = term.terms().parties().get(fromLeft ? position - 1 : position + 1);
    int hop = fromLeft ? position - 1 : position;
    boolean fast = (lease.w2() & 1) == 0 && stage.ledger().height() > term.terms().armBy();
    return fast
        ? stage.handOffFast(cheat, term.terms(), hop)
        : stage.onLease(cheat, lease, new Item.HandOff(term.terms(), hop, term.signed(), null));
  }
}
