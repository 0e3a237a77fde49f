package org.keelrow.ledger.proof;

/** Says, in a sentence or two for its user, why an export proves nothing. */
public final class WrongExport extends Exception {
  private static final long serialVersionUID = 1;

  /** After every block, so that any true fault is reported first. */
  private static final long UNKNOWN_RULES = Long.MAX_VALUE;

  private final long block;

  /** The fault is not in any block. */
  WrongExport(String why) {
    this(0, why);
  }

  WrongExport(long block, String why) {
    super(why);
    this.block = block;
  }

  static WrongExport withUnknownRules(String why) {
    return new WrongExport(UNKNOWN_RULES, why);
  }

  /** Whether no fault was found, but the rest needs rules that this program lacks. */
  public boolean hasUnknownRules() {
    return block == UNKNOWN_RULES;
  }

  static WrongExport at(long block, String why) {
    return between(block, block, why);
  }

  /** The last of these blocks shows the fault, and nothing vouches for the others. */
  static WrongExport between(long first, long last, String why) {
    return new WrongExport(
        first,
        first == last
            ? "Block %d is the first that is wrong: %s.".formatted(first, why)
            : "The first block that is wrong is one of %d to %d: %s.".formatted(first, last, why));
  }

  /** The first block that may be wrong, or 0 if the fault comes before them all. */
  public long block() {
    return block;
  }
}
