package org.keelrow.protocol.party.channel;

/** Opens a channel's stored form to the simulator. */
public final class ChannelCodec {
  private ChannelCodec() {}

  public static byte[] recode(int account, byte[] value) {
    return ChannelRecord.decode(account, value).encode();
  }
}
