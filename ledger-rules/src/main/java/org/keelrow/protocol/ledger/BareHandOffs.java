package org.keelrow.protocol.ledger;

import java.util.List;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.codec.Malformed;

/**
 * Release 0.1.0 took hand-offs that showed no version. These rules would give another state from a
 * log or an image with one still open, so such data stops the replica and stays as it is.
 */
final class BareHandOffs {
  private BareHandOffs() {}

  /** {@link Admission} passes none, and a lease never loses a version, so any here is that old. */
  static void refuseAmong(List<Item> items, Leases leases) {
    for (Item item : items) {
      refuseIf(item instanceof Item.HandOff handOff && leases.versionFor(handOff) == null);
    }
  }

  static boolean showsNothing(Item item) {
    return item instanceof Item.HandOff handOff && handOff.version() == null;
  }

  static void refuseIf(boolean found) {
    Malformed.unless(
        !found,
        "the ledger's data has a bare hand-off, which only release 0.1.0 can finish: run that until"
            + " the hand-off's window has ended and a snapshot has followed (see CHANGELOG.md)");
  }
}
