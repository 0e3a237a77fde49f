package org.keelrow.protocol.party;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.keelrow.protocol.message.ContractMessage;
import org.keelrow.protocol.message.LeaseMessage;
import org.keelrow.protocol.message.Message;
import org.keelrow.protocol.party.core.Counts;
import org.keelrow.protocol.party.core.MachineContext;
import org.keelrow.protocol.party.seam.ChannelFacts;

/**
 * Messages that rely on a block which this party has not seen yet. Only those that it deals with
 * may have it keep any. One that is dropped costs a few blocks, until its sender repeats it.
 */
final class EarlyMessages {
  private static final int MOST_WEIGHT = 200_000;

  /** A neighbour has so many places, and one more for each $100 in its channel. */
  private static final int FOR_ANY_NEIGHBOUR = 16;

  private static final long CENTS_PER_PLACE = 100_00;

  private record Letter(int from, Message message) {}

  private final List<Letter> letters = new ArrayList<>();
  private final Map<Integer, Integer> weightFrom = new HashMap<>();
  private int weight;

  void offer(MachineContext c, Router machines, int from, Message message) {
    if (message.height() <= c.height() + c.params.window()
        && weight < MOST_WEIGHT
        && isWelcome(c, machines, from, message)) {
      letters.add(new Letter(from, message));
      count(from, message.weight());
    }
  }

  /** Gives up those whose block has come, the last to arrive first. */
  void takeDue(long height, BiConsumer<Integer, Message> taker) {
    for (Letter letter : letters.reversed()) {
      if (letter.message.height() <= height) {
        count(letter.from, -letter.message.weight());
        taker.accept(letter.from, letter.message);
      }
    }
    letters.removeIf(letter -> letter.message.height() <= height);
  }

  private boolean isWelcome(MachineContext c, Router machines, int from, Message message) {
    if (message instanceof ContractMessage about) {
      return machines.contracts.isFundedWith(about.contract(), from);
    } else if (message instanceof LeaseMessage.Releasing releasing) {
      return machines.leases.endsWith(releasing.release().lease(), from);
    }
    Integer id = c.directory.neighbours(c.account).get(from);
    ChannelFacts channel = id == null ? null : machines.channels.facts(id);
    return channel != null
        && weightFrom.getOrDefault(from, 0)
            < FOR_ANY_NEIGHBOUR + channel.status().holds() / CENTS_PER_PLACE;
  }

  private void count(int from, int more) {
    weight += more;
    Counts.add(weightFrom, from, more);
  }
}
