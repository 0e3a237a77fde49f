package org.keelrow.keeper.quorum;

/** A peer that keeps a {@link Replica} from saving for its node. It may be away, or lying. */
public record Holdup(int peer, Reason reason) {
  public enum Reason {
    /** It has not answered, or only with an epoch that the node never signed. */
    SILENT,
    /** It says that it has a longer log, which the replica has not got from it. */
    CLAIMS_MORE,
    /** It says that it has a pledge out to the third keeper. */
    WAITS_FOR_THIRD,
    /** It has the replica's pledge, and neither follows the node nor gives the pledge back. */
    HOLDS_OUR_PLEDGE
  }
}
