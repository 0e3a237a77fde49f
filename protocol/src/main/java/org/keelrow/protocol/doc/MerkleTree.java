package org.keelrow.protocol.doc;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.crypto.Hash;

/**
 * The leaves of a channel's proxies, in numbered slots. A change costs one path, however many there
 * are. Empty subtrees vanish and pairs are hashed in order of value, so the root does not depend on
 * the tree's capacity and a proof is only a list of siblings.
 */
public final class MerkleTree {
  public static final int MAX_DEPTH = 24;

  /** Node n has children 2n and 2n + 1, and four words. Leaves start at {@code capacity}. */
  private long[] words = new long[8];

  private int capacity = 1;
  private final BitSet loaded = new BitSet(0);

  public static boolean proves(Hash root, Hash leaf, List<Hash> siblings) {
    Hash node = leaf;
    for (Hash sibling : siblings) {
      node = join(node, sibling);
    }
    return node.equals(root);
  }

  public Hash root() {
    return node(1);
  }

  /** The root that the tree would have with these slots changed. A zero leaf empties its slot. */
  public Hash rootWith(NavigableMap<Integer, Hash> changes) {
    return overlay(changes, false);
  }

  /** A copy with these slots changed. */
  public MerkleTree with(NavigableMap<Integer, Hash> changes) {
    MerkleTree copy = new MerkleTree();
    copy.words = words.clone();
    copy.capacity = capacity;
    copy.apply(changes);
    return copy;
  }

  public void apply(NavigableMap<Integer, Hash> changes) {
    overlay(changes, true);
  }

  /** Sets a leaf without its path. After a run of these, {@link #rehash} once. */
  public void load(int slot, Hash leaf) {
    reach(slot);
    set(capacity + slot, leaf);
    loaded.set(slot);
  }

  public void rehash() {
    BitSet below = loaded;
    for (int first = capacity / 2; first >= 1; first /= 2) {
      BitSet level = new BitSet();
      for (int i = below.nextSetBit(0); i >= 0; i = below.nextSetBit((i | 1) + 1)) {
        int n = first + i / 2;
        set(n, join(node(2 * n), node(2 * n + 1)));
        level.set(i / 2);
      }
      below = level;
    }
    loaded.clear();
  }

  public List<Hash> proof(int slot) {
    List<Hash> siblings = new ArrayList<>();
    for (int n = capacity + slot; n > 1; n /= 2) {
      if (!node(n ^ 1).isZero()) {
        siblings.add(node(n ^ 1));
      }
    }
    return siblings;
  }

  private Hash overlay(NavigableMap<Integer, Hash> changes, boolean keep) {
    if (changes.isEmpty()) {
      return root();
    }
    reach(changes.lastKey());
    int count = 0;
    int[] nodes = new int[changes.size()];
    Hash[] values = new Hash[changes.size()];
    for (Map.Entry<Integer, Hash> change : changes.entrySet()) {
      nodes[count] = capacity + change.getKey();
      values[count++] = change.getValue();
    }
    while (true) {
      for (int i = 0; keep && i < count; i++) {
        set(nodes[i], values[i]);
      }
      if (nodes[0] == 1) {
        return values[0];
      }
      int parents = 0;
      int i = 0;
      while (i < count) {
        boolean both = i + 1 < count && nodes[i + 1] == (nodes[i] ^ 1);
        values[parents] = join(values[i], both ? values[i + 1] : node(nodes[i] ^ 1));
        nodes[parents++] = nodes[i] / 2;
        i += both ? 2 : 1;
      }
      count = parents;
    }
  }

  /** Doubles the tree until it has the slot. The old tree becomes the left half, unchanged. */
  private void reach(int slot) {
    while (slot >= capacity) {
      long[] grown = new long[words.length * 2];
      for (int level = 1; level <= capacity; level *= 2) {
        System.arraycopy(words, 4 * level, grown, 8 * level, 4 * level);
      }
      System.arraycopy(words, 4, grown, 4, 4);
      words = grown;
      capacity *= 2;
    }
  }

  private Hash node(int n) {
    return new Hash(words[4 * n], words[4 * n + 1], words[4 * n + 2], words[4 * n + 3]);
  }

  private void set(int n, Hash value) {
    words[4 * n] = value.w0();
    words[4 * n + 1] = value.w1();
    words[4 * n + 2] = value.w2();
    words[4 * n + 3] = value.w3();
  }

  /** A pair is 64 bytes and a leaf's content never is, so neither can pass for the other. */
  private static Hash join(Hash one, Hash other) {
    if (one.isZero() || other.isZero()) {
      return one.isZero() ? other : one;
    }
    boolean ordered = one.compareTo(other) <= 0;
    return Hash.of(new Out().put(ordered ? one : other).put(ordered ? other : one));
  }
}
