package org.keelrow.sim;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.message.ContractMessage;
import org.keelrow.protocol.message.Message;

/** Carries messages between parties as bytes, and may lose, repeat, delay or reorder them. */
final class Wires {
  /** A message on its way. */
  record Letter(int from, int to, Message message) {}

  /** Each sees every message that is sent, and stops it by returning false. */
  final List<Predicate<Letter>> gates = new ArrayList<>();

  /** Each sees every message that arrives. */
  final List<Consumer<Letter>> readers = new ArrayList<>();

  int lossPercent;
  int repeatPercent;
  int latePercent;

  private final World world;
  private final Dice dice;
  private final Map<List<Integer>, Long> lastArrival = new HashMap<>();

  Wires(World world) {
    this.world = world;
    dice = world.dice.fork();
  }

  void send(Letter letter) {
    world.archive.note(letter.message());
    boolean passes = !dice.percent(lossPercent);
    for (Predicate<Letter> gate : gates) {
      passes &= gate.test(letter);
    }
    if (!passes) {
      log(letter, "(lost) -> ");
      return;
    }
    do {
      long most = dice.percent(latePercent) ? dice.oneOf(1, 2, world.window()) * Clock.BLOCK : 30;
      long at = world.clock.now() + dice.between(1, most);
      // Where nothing is late, each connection keeps its order.
      world.clock.at(
          latePercent > 0
              ? at
              : lastArrival.merge(List.of(letter.from(), letter.to()), at, Math::max),
          () -> deliver(letter));
    } while (dice.percent(repeatPercent));
  }

  /** Hands a message over at once, past all faults. */
  void deliver(Letter letter) {
    byte[] bytes = letter.message().encode();
    world.trace.mix(bytes);
    log(letter, "-> ");
    readers.forEach(reader -> reader.accept(letter));
    if (letter.message() instanceof ContractMessage.Request request) {
      world.defences.onAsked(letter.to(), request);
    }
    if (letter.to() < world.hosts.size()) {
      world.host(letter.to()).receive(letter.from(), In.decode(bytes, Message::read));
    }
  }

  private void log(Letter letter, String arrow) {
    if (world.trace.isOn()) {
      String family = letter.message().getClass().getEnclosingClass().getSimpleName();
      world.trace.log(
          world.plan.nameOf(letter.from()),
          arrow + world.plan.nameOf(letter.to()),
          family.replace("Message", ".") + letter.message());
    }
  }
}
