package org.keelrow.protocol.command;

import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Side;

/**
 * One operation in a contract version.
 *
 * @param id names the request, among those of the end that made it
 * @param operation for APPLY, and for a MOVE that changes the collateral, the rules' operation
 * @param gain for SETTLE, the first end's
 * @param lease for a MOVE, the new lease, once it is known; an open is a MOVE from no lease
 */
public record Step(Side by, long id, Kind kind, Blob operation, long gain, Hash lease)
    implements Writable {
  public static final int MAX_OPERATION = 128;

  /** The id of a margin step that the first end's node asks for by itself ends in this. */
  public static final int MARGIN_TAG = 0x6d61726e;

  /** Likewise for a move to other hubs. */
  public static final int MOVE_TAG = 0x6d6f7665;

  /** What a step does. */
  public enum Kind {
    APPLY,
    SETTLE,
    MOVE
  }

  private static final Kind[] KINDS = Kind.values();

  public Step {
    Malformed.unless(operation.size() <= MAX_OPERATION, "operation too long");
    Malformed.unless(gain >= -In.MAX_CENTS && gain <= In.MAX_CENTS, "gain out of range");
  }

  public static Step read(In in) {
    Side by = Side.read(in);
    long id = in.i64();
    Kind kind = in.choice(KINDS);
    Blob operation = Blob.read(in, MAX_OPERATION);
    return new Step(
        by, id, kind, operation, in.signedCents(), kind == Kind.MOVE ? Hash.read(in) : Hash.ZERO);
  }

  /** Whether an id has one of the tags. The end that makes a step can choose any id. */
  public static boolean isTagged(long id) {
    return (int) id == MARGIN_TAG || (int) id == MOVE_TAG;
  }

  public Step onto(Hash newLease) {
    return new Step(by, id, kind, operation, gain, newLease);
  }

  /** Whether it only names a lease: an open, or a move with no change of collateral. */
  public boolean isPathOnly() {
    return kind == Kind.MOVE && operation.size() == 0;
  }

  /** Whether this is what was asked for, on whichever lease. */
  public boolean fulfils(Step asked) {
    return onto(Hash.ZERO).equals(asked);
  }

  @Override
  public void write(Out out) {
    out.choice(by).i64(id).choice(kind).put(operation).signed(gain);
    if (kind == Kind.MOVE) {
      out.put(lease);
    }
  }
}
