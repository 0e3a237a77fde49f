package org.keelrow.protocol.party.seam;

import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.Proxy;
import org.keelrow.protocol.message.Change;

/** A read-only view of what a lease wants of its proxy in a channel, and what it allows. */
public interface ProxyFacts {
  /** The total of its stakes. */
  long total();

  /** The account that began it. */
  int firstEnd();

  /** Whether it can do nothing with a proxy until signatures come from the right. */
  boolean awaitsSignatures();

  /** The change to propose now, if any. A new proxy takes the given slot. */
  @Nullable Change wanted(ChannelFacts channel, int freeSlot);

  /** The proxy that the left party is about to add, if this party may propose that for it. */
  @Nullable Proxy expected();

  /** Rules 2 and 4: refuses a neighbour's change unless this party is content with it. */
  void check(ChannelFacts channel, Change change);

  /** Whether the fee reserve, the owner's limits and the bound on interest allow that proxy. */
  boolean mayLock(ChannelFacts channel, Proxy proxy);

  Movement movement(ChannelFacts channel, Change change);

  /** What such a proxy pays each side of the channel. The ledger must have the verdict. */
  Amounts shares(ChannelFacts channel, Proxy proxy);
}
