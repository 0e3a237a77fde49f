package org.keelrow.keeper.client;

import java.util.List;
import java.util.Optional;
import org.keelrow.protocol.store.Store;
import org.keelrow.protocol.store.Write;

/**
 * Has the last word on the records that a start goes on from. A quorum of keepers cannot vouch for
 * them alone, since a recovery may have gone on without those keepers.
 */
public interface Clearance {
  /** For a log that has nothing but its keepers to ask. */
  Clearance ALWAYS = (_, _) -> Optional.of(List.of());

  /** What an operator has given up for this start. */
  enum GivenUp {
    NOTHING,
    /** Some keepers, who are not told. */
    KEEPERS,
    /** Any save that these records lack. */
    SAVES
  }

  /**
   * Is asked just before an epoch's first entry, and again for as long as it refuses. It may block.
   *
   * @return what that entry is to write as well, or empty if the start must not go on
   */
  Optional<List<Write>> clear(Store records, GivenUp givenUp) throws InterruptedException;
}
