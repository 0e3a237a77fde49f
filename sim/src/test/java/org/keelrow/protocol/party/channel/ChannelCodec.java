package org.keelrow.protocol.party.channel;

import java.util.List;
import org.keelrow.protocol.doc.ChannelVersion;
import org.keelrow.protocol.message.Change;
import org.keelrow.protocol.message.Proposal;

/** Opens a channel's stored form to the simulator. */
public final class ChannelCodec {
  private ChannelCodec() {}

  public static byte[] recode(int account, byte[] value) {
    return ChannelRecord.decode(account, value).encode();
  }

  /** As 0.5.0 wrote it once that proposal had been overtaken. */
  public static byte[] withOvertaken(
      int account, byte[] value, Proposal<ChannelVersion, Change> own) {
    ChannelState channel = ChannelRecord.decode(account, value);
    channel.counted.await(List.of(), List.of(own), channel.counted.removalsGiven());
    channel.counted.noteOvertaken();
    channel.counted.dropTheRest();
    return channel.encode();
  }
}
