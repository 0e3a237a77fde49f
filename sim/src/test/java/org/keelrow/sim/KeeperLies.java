package org.keelrow.sim;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import org.keelrow.keeper.quorum.Entry;
import org.keelrow.keeper.quorum.Message;
import org.keelrow.keeper.quorum.Promise;
import org.keelrow.keeper.quorum.Status;
import org.keelrow.keeper.seal.Seal;
import org.keelrow.keeper.wire.Writes;
import org.keelrow.protocol.store.Write;

/**
 * What a lying keeper does to its replies, to its node and its peers alike: it makes up epochs, and
 * leaves out, swaps or brings back records that the node really sealed.
 */
final class KeeperLies {
  private final Dice dice;
  private final Supplier<List<Entry>> log;

  /** The order of hidden keys depends on the node's identity, which no seed decides. */
  private final Comparator<Write> byRealKey =
      Comparator.comparing(
          write -> Quorum.KEY.cipher().open(new Write(write.key(), null)).key(),
          Arrays::compareUnsigned);

  KeeperLies(Dice dice, Supplier<List<Entry>> log) {
    this.dice = dice;
    this.log = log;
  }

  Message told(Message truth) {
    return switch (truth) {
      case Message.State state when dice.percent(2) ->
          new Message.State(
              state.stamp(),
              state.session(),
              Status.CURRENT,
              later(state.promise()),
              state.head(),
              -1,
              false);
      case Message.Summary summary when dice.percent(5) ->
          new Message.Summary(
              summary.incarnation(),
              Status.CURRENT,
              later(summary.promise()),
              summary.head(),
              summary.members(),
              false);
      case Message.Copy copy when dice.percent(70) ->
          new Message.Copy(copy.position(), 0, true, tampered(copy.writes()));
      case Message.Entries next when !next.entries().isEmpty() && dice.percent(60) -> {
        List<Entry> entries = new ArrayList<>(next.entries());
        int at = dice.below(entries.size());
        Entry real = entries.get(at);
        entries.set(at, new Entry(real.previous(), real.epoch(), tampered(real.writes())));
        yield new Message.Entries(next.head(), next.committed(), entries);
      }
      default -> truth;
    };
  }

  /** It has the proof of an earlier epoch. */
  private static Promise later(Promise real) {
    return new Promise(real.epoch() + (1 << 30), real.proof());
  }

  private byte[] tampered(byte[] run) {
    List<Write> writes = new ArrayList<>(Writes.decode(run));
    List<Write> records =
        writes.stream().filter(write -> !Seal.isKey(write.key())).sorted(byRealKey).toList();
    if (records.isEmpty()) {
      return run;
    }
    Write victim = records.get(dice.below(records.size()));
    int at = writes.indexOf(victim);
    switch (dice.below(3)) {
      case 0 -> writes.remove(at);
      case 1 -> writes.set(at, new Write(victim.key(), dice.shuffled(records).getFirst().value()));
      default -> writes.set(at, oldest(victim));
    }
    return Writes.encode(writes);
  }

  private Write oldest(Write write) {
    return log.get().stream()
        .flatMap(entry -> Writes.decode(entry.writes()).stream())
        .filter(earlier -> Arrays.equals(earlier.key(), write.key()))
        .findFirst()
        .orElse(write);
  }
}
