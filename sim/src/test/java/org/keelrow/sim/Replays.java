package org.keelrow.sim;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.message.ChannelMessage;
import org.keelrow.protocol.message.LeaseMessage;
import org.keelrow.protocol.message.Message;

/** The cheats send what they have seen to anyone, at any time, and with a field changed. */
final class Replays {
  /** What follows the byte of a stamp that says whose it is. */
  private static final byte[] KEY_TAIL = new byte[28];

  private final World world;
  private final Forgeries forgeries;
  private final Dice dice;
  private final int percent;
  private final List<Wires.Letter> seen = new ArrayList<>();

  Replays(World world, Forgeries forgeries) {
    this.world = world;
    this.forgeries = forgeries;
    dice = world.dice.fork();
    percent = dice.oneOf(0, 0, 5, 30);
  }

  /** Called before the letter goes on, so that a changed copy may overtake it. */
  void onLetter(Wires.Letter letter) {
    seen.add(letter);
    if (!dice.percent(percent)) {
      return;
    }
    Wires.Letter model = dice.percent(70) ? letter : dice.pick(seen);
    boolean asAddressed = dice.percent(60);
    boolean fromCheat = !world.plan.isHonest(model.from());
    int from =
        !asAddressed ? dice.pick(world.plan.cheats()) : fromCheat ? model.from() : model.to();
    int to =
        !asAddressed ? dice.pick(world.honest()).account : fromCheat ? model.to() : model.from();
    forgeries.send(from, to, dice.percent(60) ? changed(model.message()) : model.message());
  }

  private Message changed(Message message) {
    byte[] bytes = message.encode();
    for (int tries = 0; tries < 20; tries++) {
      int at = dice.below(bytes.length);
      // Small bytes are mostly numbers, flags and tags, and not parts of a hash.
      if ((Byte.toUnsignedInt(bytes[at]) < 16 || dice.percent(10)) && !namesASigner(bytes, at)) {
        byte[] mutant = bytes.clone();
        mutant[at] =
            (byte) (dice.percent(70) ? bytes[at] + dice.oneOf(-2, -1, 1, 2) : dice.below(128));
        try {
          Message decoded = In.decode(mutant, Message::read);
          if (channelsOf(decoded).stream().allMatch(id -> id < world.genesis.channels().size())) {
            return decoded;
          }
        } catch (Malformed _) {
          // A node drops those before its party sees them.
        }
      }
    }
    return message;
  }

  /** The cheats' other moves look these up, so they must exist. */
  private static List<Integer> channelsOf(Message message) {
    return switch (message) {
      case ChannelMessage about -> List.of(about.channel());
      case LeaseMessage.Offer offer -> offer.terms().channels();
      case LeaseMessage.Signatures signatures -> signatures.terms().channels();
      case LeaseMessage.Complete complete -> complete.terms().channels();
      default -> List.of();
    };
  }

  /** Changing that byte would forge another party's signature. */
  private static boolean namesASigner(byte[] bytes, int at) {
    int end = at + 1 + KEY_TAIL.length;
    return end <= bytes.length && Arrays.equals(bytes, at + 1, end, KEY_TAIL, 0, KEY_TAIL.length);
  }
}
