package org.keelrow.protocol.doc;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.crypto.Hash;

class MerkleTreeTest {
  @Property(tries = 200)
  void anyHistoryOfChangesMatchesATreeBuiltAfreshAndProvesOnlyItsLeaves(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    MerkleTree tree = new MerkleTree();
    NavigableMap<Integer, Hash> slots = new TreeMap<>();
    List<Hash> gone = new ArrayList<>();
    for (int round = 0; round < 12; round++) {
      NavigableMap<Integer, Hash> changes = new TreeMap<>();
      for (int i = random.nextInt(8); i > 0; i--) {
        Hash leaf = random.nextInt(3) == 0 ? Hash.ZERO : leaf(random.nextLong());
        changes.put(random.nextInt(1 << random.nextInt(8)), leaf);
      }
      Hash before = tree.root();
      Hash predicted = tree.rootWith(changes);
      assertThat(tree.root()).isEqualTo(before);
      tree.apply(changes);
      changes.keySet().stream().filter(slots::containsKey).map(slots::get).forEach(gone::add);
      slots.putAll(changes);
      slots.values().removeIf(Hash::isZero);

      MerkleTree fresh = new MerkleTree();
      slots.forEach(fresh::load);
      fresh.rehash();
      assertThat(tree.root()).isEqualTo(predicted).isEqualTo(fresh.root());
    }
    slots.forEach(
        (slot, leaf) -> {
          List<Hash> proof = tree.proof(slot);
          assertThat(MerkleTree.proves(tree.root(), leaf, proof)).isTrue();
          assertThat(gone).noneMatch(old -> MerkleTree.proves(tree.root(), old, proof));
        });
  }

  @Test
  void anEmptiedTreeHasTheZeroRootAndProofsGrowWithTheLogarithm() {
    MerkleTree tree = new MerkleTree();
    NavigableMap<Integer, Hash> all = new TreeMap<>();
    IntStream.range(0, 4096).forEach(slot -> all.put(slot, leaf(slot)));
    tree.apply(all);
    assertThat(tree.proof(77)).hasSize(12);
    all.replaceAll((_, _) -> Hash.ZERO);
    assertThat(tree.rootWith(all)).isEqualTo(Hash.ZERO);
  }

  /** A leaf whose content were 64 bytes long could pass for a pair of nodes. */
  @Test
  void theLongestProxyIsShorterThanAPair() {
    int hashed = 2 + new Proxy(Hash.ZERO, In.MAX_CENTS, In.MAX_CENTS).encode().length;
    assertThat(hashed).isLessThan(64);
  }

  private static Hash leaf(long seed) {
    return Hash.of(new Out().i64(seed).toBytes());
  }
}
