import java.lang.management.ManagementFactory;
import java.util.*;
import java.util.stream.IntStream;
import org.keelrow.protocol.codec.*;
import org.keelrow.protocol.crypto.*;
import org.keelrow.protocol.doc.MerkleTree;

/** One Ed25519 signature on the root of many digests, and one digest's path to that root. */
record BatchedSignature(Signature onRoot, List<Hash> siblings) implements Writable {
  static List<BatchedSignature> signAll(Signer key, List<Hash> digests) {
    MerkleTree tree = new MerkleTree();
    IntStream.range(0, digests.size()).forEach(i -> tree.load(i, digests.get(i)));
    tree.rehash();
    Signature onRoot = key.sign(tree.root());
    return IntStream.range(0, digests.size())
        .mapToObj(i -> new BatchedSignature(onRoot, tree.proof(i)))
        .toList();
  }

  /** The set holds the roots that this party has already found signed by this key. */
  boolean isBy(Verifier key, Hash digest, Set<List<Object>> known) {
    Hash root = digest;
    for (Hash sibling : siblings) {
      boolean ordered = root.compareTo(sibling) <= 0;
      root = Hash.of(new Out().put(ordered ? root : sibling).put(ordered ? sibling : root).toBytes());
    }
    List<Object> signed = List.of(root, onRoot);
    return known.contains(signed) || (key.verifies(root, onRoot.bytes()) && known.add(signed));
  }

  /** A lone signature is as today. */
  @Override
  public void write(Out out) {
    out.put(onRoot);
    if (!siblings.isEmpty()) {
      out.list(siblings);
    }
  }

  /** Thread CPU for each document, when one party checks the whole batch. The best of five. */
  public static void main(String[] args) {
    Signer key = Ed25519.SCHEME.signer(new byte[32]);
    Verifier verifier = Ed25519.SCHEME.verifier(key.publicKey());
    var threads = ManagementFactory.getThreadMXBean();
    for (int size : List.of(1, 2, 8, 64)) {
      List<Hash> digests =
          IntStream.range(0, size).mapToObj(i -> Hash.of(new byte[] {(byte) i})).toList();
      double signing = Double.MAX_VALUE;
      double checking = Double.MAX_VALUE;
      for (int round = 0; round < 5; round++) {
        long began = threads.getCurrentThreadCpuTime();
        var batches = IntStream.range(0, 2000).mapToObj(_ -> signAll(key, digests)).toList();
        long signed = threads.getCurrentThreadCpuTime();
        for (List<BatchedSignature> batch : batches) {
          Set<List<Object>> known = new HashSet<>();
          for (int i = 0; i < size; i++) {
            if (!batch.get(i).isBy(verifier, digests.get(i), known)) {
              throw new AssertionError();
            }
          }
        }
        checking = Math.min(checking, (threads.getCurrentThreadCpuTime() - signed) / 2e6 / size);
        signing = Math.min(signing, (signed - began) / 2e6 / size);
      }
      BatchedSignature one = signAll(key, digests).getFirst();
      if (one.isBy(verifier, Hash.ZERO, new HashSet<>())) {
        throw new AssertionError();
      }
      System.out.printf(
          "batch of %2d: sign %.1f us, check %.1f us, %d bytes%n",
          size, signing, checking, one.encode().length);
    }
  }
}
