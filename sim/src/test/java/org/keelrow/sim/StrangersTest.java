package org.keelrow.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Directory;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.party.Effects;
import org.keelrow.protocol.party.Views;

/** What another account can make a party keep, or write at once, through the ledger. */
class StrangersTest {
  private static final int VICTIM = 2;
  private static final int STRANGER = 0;
  private static final int FIRST_ID = 100;
  private static final int MANY = 150_000;

  private final BareParties parties = new BareParties(1, Stamps::keyOf, _ -> Stamps.SCHEME);
  private final BareParties.Member victim = parties.get(VICTIM);
  private final Views views = new Views(VICTIM, parties.network, victim.disk());
  private long height;

  @Test
  void aPartyKeepsOnlySoManyChannelsThatItDidNotChoose() {
    block(MANY, id -> channel(id, new Amounts(1, 0), false));
    assertThat(recorded()).isEqualTo(10_000);

    int ignored = FIRST_ID + MANY - 1;
    victim.party().onCommand(1, "chosen", new Command.Deposit(ignored, 100));
    assertThat(parties.flush(VICTIM).submissions()).hasSize(1);
    assertThat(views.channel(ignored)).isNotNull();

    assertThat(block(MANY, id -> channel(id, new Amounts(1, 0), true))).isLessThan(1 << 20);
    assertThat(recorded()).isEqualTo(10_001);
  }

  @Test
  void noBlockMakesABatchTooLargeToSave() {
    assertThat(block(MANY, id -> channel(id, new Amounts(1, 1), false))).isLessThan(1 << 20);
    assertThat(recorded()).isEqualTo(MANY);
  }

  @Test
  void aNodeForgetsOthersChannelsThatNoLeaseCanCross() {
    Directory directory = new Directory(Stamps.SCHEME, account -> account == 7);
    Amounts funded = new Amounts(5, 5);
    apply(directory, channel(1, funded, false), channel(2, Amounts.NONE, false));
    assertThat(directory.channel(2)).isNull();
    assertThat(directory.neighbours(STRANGER)).containsEntry(VICTIM, 1);
    apply(directory, channel(1, funded, true));
    assertThat(directory.channel(1)).isNull();
    assertThat(directory.neighbours(STRANGER)).isEmpty();
  }

  @Test
  void aNodeIndexesOnlyTheFixingsOfPublishersThatItAsksAbout() {
    Directory directory = new Directory(Stamps.SCHEME, account -> account == VICTIM);
    List<Status> posted = new ArrayList<>(List.of(new Status.Fixing(1, "C5", 9, 1, 2400, 1)));
    IntStream.range(0, MANY)
        .forEach(i -> posted.add(new Status.Fixing(STRANGER, "x" + i, 9, 1, 7, 1)));
    directory.apply(new Block(1, false, List.of(), posted));
    assertThat(directory.fixings().latest(1, "C5")).hasValue(2400);

    posted.add(new Status.Fixing(1, "C5", 9, 2, 2500, 2));
    directory.apply(new Block(2, true, List.of(), posted));
    assertThat(directory.fixings().latest(1, "C5")).hasValue(2500);
    assertThat(directory.fixings().size()).isEqualTo(MANY + 2);
    assertThat(directory.fixings().packedBytes()).isBetween(10L * MANY, 20L * MANY);
    assertThat(directory.fixings().of(STRANGER)).hasSize(MANY);
  }

  private static void apply(Directory directory, Status... statuses) {
    directory.apply(new Block(1, false, List.of(), List.of(statuses)));
  }

  /** Gives the victim a block, and returns the bytes of the largest batch that it then writes. */
  private long block(int channels, IntFunction<Status> status) {
    List<Status> statuses =
        IntStream.range(FIRST_ID, FIRST_ID + channels).mapToObj(status).toList();
    victim.directory().apply(new Block(++height, false, List.of(), statuses));
    victim.party().onBlock(height, statuses);
    long largest = 0;
    while (victim.party().hasWork()) {
      Effects effects = parties.flush(VICTIM);
      long bytes =
          effects.writes().stream()
              .mapToLong(w -> w.key().length + (w.value() == null ? 0 : w.value().length))
              .sum();
      largest = Math.max(largest, bytes);
    }
    return largest;
  }

  private long recorded() {
    List<Integer> ids = new ArrayList<>();
    views.channels(0, channel -> ids.add(channel.status().id()));
    return ids.stream().filter(id -> id >= FIRST_ID).count();
  }

  private static Status channel(int id, Amounts deposits, boolean closed) {
    Amounts none = Amounts.NONE;
    long holds = closed ? 0 : deposits.total();
    return new Status.Channel(
        id, STRANGER, VICTIM, id, deposits, none, holds, 0, null, closed, 0, none);
  }
}
