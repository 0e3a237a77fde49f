package org.keelrow.keeper.quorum;

import java.util.OptionalLong;
import org.keelrow.keeper.quorum.Message.Entries;

/** Tells what a node really wrote from what a keeper made up. */
public interface Witness {
  boolean isGenuine(Promise promise);

  /** How far the node knew its log to be saved when it wrote this entry; empty if it never did. */
  OptionalLong savedBefore(Entry entry);

  /** A keeper's reply, saved as far as the node signed. It has no entries if one is forged. */
  default Entries proven(Entries claimed) {
    long saved = 0;
    for (Entry entry : claimed.entries()) {
      OptionalLong signed = savedBefore(entry);
      if (signed.isEmpty()) {
        return Entries.NONE;
      }
      saved = Math.max(saved, signed.getAsLong());
    }
    return new Entries(claimed.head(), saved, claimed.entries());
  }
}
