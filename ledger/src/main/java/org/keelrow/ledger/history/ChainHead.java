package org.keelrow.ledger.history;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.keelrow.ledger.client.BlockHeader;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.crypto.Hash;

/**
 * The end of the hash chain, with all that is needed to go on from it.
 *
 * @param recent the hashes of the latest blocks, oldest first, which replicas may still sign
 * @param steps the hash of the steps since the last block
 * @param certificates by seat
 */
public record ChainHead(long height, List<Hash> recent, Hash steps, List<Blob> certificates)
    implements Writable {
  private static final int RECENT_BLOCKS = 8;
  public static final int MAX_SEATS = 64;

  public ChainHead {
    Malformed.unless(!recent.isEmpty(), "a chain has a last block");
  }

  /** The chain of a ledger that had made so many blocks before it had one. */
  public static ChainHead first(Hash network, long height) {
    Hash root = new BlockHeader(height, Hash.ZERO, network).hash();
    return new ChainHead(height, List.of(root), Hash.ZERO, List.of());
  }

  public static ChainHead read(In in) {
    return new ChainHead(
        in.count(),
        in.list(RECENT_BLOCKS, Hash::read),
        Hash.read(in),
        in.list(MAX_SEATS, each -> Blob.read(each, Attestation.MAX_FIELD_BYTES)));
  }

  /** It is empty until that seat has signed. */
  public Blob certificateOf(int seat) {
    return seat < certificates.size() ? certificates.get(seat) : Blob.EMPTY;
  }

  /** The last block's hash. */
  public Hash hash() {
    return recent.getLast();
  }

  /** Null unless that block is a recent one. */
  public @Nullable Hash hashAt(long block) {
    long age = height - block;
    return age < 0 || age >= recent.size() ? null : recent.reversed().get((int) age);
  }

  /** Takes any step but the end of a block. */
  public ChainHead after(Step step) {
    List<Blob> seated = certificates;
    if (step instanceof Step.Seating(int seat, Blob certificate)) {
      Malformed.unless(seat < MAX_SEATS, "too many seats");
      seated =
          IntStream.range(0, Math.max(seat + 1, certificates.size()))
              .mapToObj(each -> each == seat ? certificate : certificateOf(each))
              .toList();
    }
    return new ChainHead(height, recent, steps.extend(step.encode()), seated);
  }

  /** The header of the next block, if it is made with these arguments and has these results. */
  public BlockHeader next(int ration, boolean packsHandOffs, long epochMs, Hash results) {
    Out content = new Out().put(steps).count(ration).flag(packsHandOffs).count(epochMs);
    return new BlockHeader(height + 1, hash(), Hash.of(content.put(results).toBytes()));
  }

  public ChainHead after(BlockHeader block) {
    List<Hash> hashes = new ArrayList<>(recent);
    hashes.add(block.hash());
    if (hashes.size() > RECENT_BLOCKS) {
      hashes.removeFirst();
    }
    return new ChainHead(block.height(), hashes, Hash.ZERO, certificates);
  }

  @Override
  public void write(Out out) {
    out.count(height).list(recent).put(steps).list(certificates);
  }
}
