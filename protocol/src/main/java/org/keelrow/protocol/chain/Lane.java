package org.keelrow.protocol.chain;

/** The shares of a block, in order of priority. */
public enum Lane {
  /** Answers whose window ends in this block. They always fit. */
  LAST_ANSWERS,
  ANSWERS,
  HAND_OFFS,
  /** Always empty. It keeps the others' places in a block's header and in the turns for floors. */
  UNUSED,
  CLAIMS,
  REST;

  /** A lane's floor is this fraction of the block's places, and of its budget for windows. */
  private static final int FLOORS_IN_A_BLOCK = 30;

  /** The places that each lane gets, however much waits in those before it. */
  public static int floor(Params params) {
    return Math.max(1, params.blockCap() / FLOORS_IN_A_BLOCK);
  }

  public static Lane of(Item item) {
    return switch (item) {
      case Item.HandOff _, Item.FastHandOff _, Item.ShortHandOff _ -> HAND_OFFS;
      case Item.ClaimChannel _,
          Item.ClaimLease _,
          Item.ClaimContract _,
          Item.ClaimPot _,
          Item.Notice _,
          Item.WithdrawAlone _ ->
          CLAIMS;
      default -> REST;
    };
  }
}
