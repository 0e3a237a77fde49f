package org.keelrow.protocol.chain;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Tells whom each channel joins, which never changes. */
@FunctionalInterface
public interface ChannelEnds {
  long UNKNOWN = -1;

  /** What {@link #of} gives for that channel. */
  long endsOf(int channel);

  /** The first side's account in the upper half, and the second's in the lower. */
  static long of(Status.@Nullable Channel channel) {
    return channel == null ? UNKNOWN : (long) channel.first() << Integer.SIZE | channel.second();
  }

  static ChannelEnds in(IntFunction<Status.@Nullable Channel> channels) {
    return id -> of(channels.apply(id));
  }

  /** The parties along two or more channels, or null unless those make a path with no loop. */
  default @Nullable List<Integer> pathThrough(List<Integer> channels) {
    long first = endsOf(channels.get(0));
    boolean inward = peer(endsOf(channels.get(1)), (int) first) >= 0;
    int party = (int) (inward ? first >> Integer.SIZE : first);
    List<Integer> parties = new ArrayList<>(channels.size() + 1);
    parties.add(party);
    for (int id : channels) {
      party = peer(endsOf(id), party);
      if (party < 0 || parties.contains(party)) {
        return null;
      }
      parties.add(party);
    }
    return parties;
  }

  /** It is negative unless the channel is known and joins that party. */
  private static int peer(long ends, int party) {
    int first = (int) (ends >> Integer.SIZE);
    int second = (int) ends;
    return party == first ? second : party == second ? first : -1;
  }
}
