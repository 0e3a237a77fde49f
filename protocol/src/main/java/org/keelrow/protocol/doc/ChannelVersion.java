package org.keelrow.protocol.doc;

import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.crypto.Hash;

/**
 * A state of a channel.
 *
 * @param net cents transferred to the first side; negative if to the second
 * @param locked what each side has in proxies, and for good in those handed off from this channel
 * @param root the Merkle root of the proxies
 */
public record ChannelVersion(
    int channel, long number, long base, long net, Amounts locked, Hash root)
    implements Cosigned.Version {

  public static ChannelVersion initial(int channel) {
    return new ChannelVersion(channel, 0, 0, 0, Amounts.NONE, Hash.ZERO);
  }

  public static ChannelVersion read(In in) {
    return new ChannelVersion(
        in.id(), in.count(), in.count(), in.signedCents(), Amounts.read(in), Hash.read(in));
  }

  /** Each side's free balance, which is what the end of a claim's window pays it. */
  public Amounts free(Amounts deposited, Amounts withdrawn) {
    return deposited.minus(withdrawn).plus(new Amounts(net, -net)).minus(locked);
  }

  @Override
  public Hash digest(Hash network) {
    return Domain.CHANNEL_VERSION.digest(network, this);
  }

  @Override
  public void write(Out out) {
    out.count(channel).count(number).count(base).signed(net).put(locked).put(root);
  }
}
