package org.keelrow.protocol.party.seam;

import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.ChannelVersion;
import org.keelrow.protocol.doc.Side;

/** What one proxy's change does to a channel's totals, by the channel's own sides. */
public record Movement(long net, Amounts locked) {
  /** The change in a side's free balance. */
  public long freed(Side side) {
    return side.pick(net, -net) - locked.of(side);
  }

  public ChannelVersion applyTo(ChannelVersion v) {
    return new ChannelVersion(
        v.channel(), v.number(), v.base(), v.net() + net, v.locked().plus(locked), v.root());
  }
}
