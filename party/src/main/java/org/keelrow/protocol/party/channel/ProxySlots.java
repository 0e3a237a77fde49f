package org.keelrow.protocol.party.channel;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.MerkleTree;
import org.keelrow.protocol.doc.Proxy;
import org.keelrow.protocol.message.Change;
import org.keelrow.protocol.message.Proposal;

/** Which lease has which slot of a channel's Merkle tree. Rebuilt from the leases at a restart. */
final class ProxySlots {
  final MerkleTree tree = new MerkleTree();
  private final BitSet taken = new BitSet(0);
  private long[] leases = new long[0];
  private int count;
  private int lowestFree;

  boolean isTaken(int slot) {
    return taken.get(slot);
  }

  int count() {
    return count;
  }

  int nextFree(int from) {
    lowestFree = taken.nextClearBit(lowestFree);
    return taken.nextClearBit(Math.max(from, lowestFree));
  }

  /** Whether a neighbour may put a proxy here. Low slots keep the tree small. */
  boolean mayTake(int slot) {
    return !taken.get(slot)
        && slot < count + Proposal.MAX_CHANGES
        && slot < 1 << MerkleTree.MAX_DEPTH;
  }

  void take(int slot, Hash lease) {
    if (leases.length <= 4 * slot) {
      leases = Arrays.copyOf(leases, 4 * (slot + slot / 4 + 2));
    }
    leases[4 * slot] = lease.w0();
    leases[4 * slot + 1] = lease.w1();
    leases[4 * slot + 2] = lease.w2();
    leases[4 * slot + 3] = lease.w3();
    taken.set(slot);
    count++;
  }

  void free(int slot) {
    taken.clear(slot);
    lowestFree = Math.min(lowestFree, slot);
    count--;
  }

  /** Takes a stored lease's proxy. The tree is right again once it is rehashed. */
  void load(int slot, Proxy proxy) {
    take(slot, proxy.lease());
    tree.load(slot, proxy.leaf());
  }

  void unload(int slot) {
    free(slot);
    tree.load(slot, Hash.ZERO);
  }

  Hash leaseAt(int slot) {
    return new Hash(
        leases[4 * slot], leases[4 * slot + 1], leases[4 * slot + 2], leases[4 * slot + 3]);
  }

  void forEach(Consumer<Hash> visitor) {
    taken.stream().mapToObj(this::leaseAt).forEach(visitor);
  }

  /** The leaves that these changes set, or empty. */
  static NavigableMap<Integer, Hash> leaves(List<Change> changes) {
    NavigableMap<Integer, Hash> leaves = new TreeMap<>();
    for (Change change : changes) {
      leaves.put(change.slot(), change.pays() == null ? change.proxy().leaf() : Hash.ZERO);
    }
    return leaves;
  }
}
