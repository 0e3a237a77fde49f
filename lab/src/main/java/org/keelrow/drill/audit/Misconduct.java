package org.keelrow.drill.audit;

import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;

/** What the acts have had parties do. Everyone else is honest. Any thread may use it. */
public final class Misconduct {
  /** The stakes of each lease that strangers make up. No node can be asked about those. */
  public static final Amounts STRANGERS_STAKES = new Amounts(1, 1);

  private final Map<Integer, Integer> attempts = new ConcurrentHashMap<>();
  private final Set<Hash> frozen = ConcurrentHashMap.newKeySet();
  private final Set<Hash> disputed = ConcurrentHashMap.newKeySet();
  private final Map<Hash, Long> invented = new ConcurrentHashMap<>();

  /** A party is about to hand off a lease that nobody has signed. */
  public void invents(Hash lease, long total) {
    invented.put(lease, total);
  }

  @Nullable Long inventedTotal(Hash lease) {
    return invented.get(lease);
  }

  /** The party is about to put one bond at stake. */
  public void cheats(int party) {
    attempts.merge(party, 1, Integer::sum);
  }

  /** One end is about to claim the contract. */
  public void freezes(Hash contract) {
    frozen.add(contract);
  }

  /** A cheat is about to claim or hand off the lease. */
  public void disputes(Hash lease) {
    disputed.add(lease);
  }

  boolean disputed(Hash lease) {
    return disputed.contains(lease);
  }

  boolean isCheat(int party) {
    return attempts.containsKey(party);
  }

  int bondsStaked(int party) {
    return attempts.getOrDefault(party, 0);
  }

  boolean froze(Hash contract) {
    return frozen.contains(contract);
  }
}
