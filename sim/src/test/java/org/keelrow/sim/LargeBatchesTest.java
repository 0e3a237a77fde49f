package org.keelrow.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.keelrow.keeper.client.KeeperLog;
import org.keelrow.keeper.wire.Writes;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.Policy;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.party.Effects;
import org.keelrow.protocol.party.Party;
import org.keelrow.protocol.party.Setup;
import org.keelrow.protocol.party.Views;
import org.keelrow.protocol.party.core.Journal;
import org.keelrow.protocol.party.core.LedgerTime;
import org.keelrow.protocol.party.core.MachineContext;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.store.Instalments;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Write;
import org.keelrow.rules.BalancePayment;
import org.keelrow.rules.BalanceRules;
import org.keelrow.rules.BalanceTerms;
import org.keelrow.rules.StandardRules;

/** Flushes that write more than one entry of the keepers' log can hold. */
class LargeBatchesTest {
  private static final int SCHEDULES = Integer.getInteger("instalments.seeds", 60);

  private final BareParties parties = new BareParties(1, Stamps::keyOf, _ -> Stamps.SCHEME);

  @Test
  void aCrashAtAnyPointLeavesAllOfABatchOrNoneEvenIfTheNextStartCrashesToo() {
    Disk before = new Disk();
    before.apply(IntStream.range(0, 20).mapToObj(i -> note(i, "old")).toList());
    List<Write> batch = new ArrayList<>();
    IntStream.range(10, 50).forEach(i -> batch.add(note(i, "new")));
    batch.add(new Write(note(1, "").key(), null));
    batch.add(note(10, "newer"));
    Disk after = before.copy();
    after.apply(batch);
    List<List<Write>> pieces = new ArrayList<>();
    new Instalments(2000).save(batch, pieces::add);
    assertThat(pieces).hasSizeGreaterThan(10);

    for (int saved = 0; saved <= pieces.size(); saved++) {
      Disk crashed = before.copy();
      pieces.subList(0, saved).forEach(crashed::apply);
      List<List<Write>> rest = new ArrayList<>();
      Instalments.resume(crashed, rest::add);
      for (int resumed = 0; resumed <= rest.size(); resumed++) {
        Disk again = crashed.copy();
        rest.subList(0, resumed).forEach(again::apply);
        Instalments.resume(again, again::apply);
        assertThat(contents(again)).isEqualTo(contents(saved < pieces.size() / 2 ? before : after));
      }
    }
  }

  /** Keepers then defend a part of a batch, while its node is down. */
  @Test
  void everyPromiseHoldsWhenNearlyEveryBatchIsSavedInInstalments() {
    LongStream.iterate(0, seed -> seed + 1)
        .mapToObj(Plan::of)
        .filter(plan -> plan.quorums().isEmpty())
        .limit(SCHEDULES)
        .forEach(
            plan -> {
              Schedule schedule = new Schedule(plan, null);
              schedule.world.hosts.forEach(host -> host.instalments = new Instalments(1500));
              schedule.run();
            });
  }

  @Test
  void theEventsOfOneFlushFitTheLogHoweverManyTheyAre() {
    int events = 30_000;
    Disk disk = new Disk();
    Setup setup =
        new Setup(
            0,
            Stamps.keyOf(0),
            parties.network,
            parties.get(0).directory(),
            StandardRules.BOOK,
            disk,
            Policy.DEFAULT,
            () -> false);
    Journal journal = new MachineContext(setup, new LedgerTime()).journal;
    for (int i = 0; i < events; i++) {
      journal.note(
          Event.Kind.POT_PAID, Hash.ZERO, i, Integer.toString(i % 10).repeat(Event.MAX_TEXT));
    }
    List<Write> batch = new ArrayList<>();
    journal.flush(0, batch);
    assertThat(Writes.size(batch)).isGreaterThan(KeeperLog.MAX_BATCH_BYTES);

    save(batch, disk);
    List<Long> amounts = new ArrayList<>();
    Journal.read(disk, 0, 0, event -> amounts.add(event.amount()));
    assertThat(amounts).isEqualTo(LongStream.range(0, events).boxed().toList());
  }

  @Test
  void postsOfFixingsThatTheLedgerHasNotTakenAreRefusedBeforeTheyOutgrowARecord() {
    Party publisher = parties.get(0).party();
    int posts = 70;
    for (int index = 0; index < posts; index++) {
      publisher.onCommand(index, "post-" + index, history(index));
    }
    List<Reply> replies = new ArrayList<>();
    while (publisher.hasWork()) {
      Effects effects = parties.flush(0);
      save(effects.writes(), new Disk());
      effects.replies().forEach(answered -> replies.add(answered.reply()));
    }
    assertThat(replies)
        .hasSizeBetween(1, posts - 10)
        .allMatch(reply -> ((Reply.Failed) reply).code() == Refusal.OVERLOADED);
  }

  @Test
  void aBookWhoseProposalsAreAllOverdueIsWorkedThroughOverSeveralFlushes() {
    int book = 5000;
    Blob terms = new BalanceTerms(new Amounts(100_00, 100_00), 1_000_000).toBlob();
    Party first = parties.get(0).party();
    for (int i = 0; i < book; i++) {
      first.onCommand(
          i, "open-" + i, new Command.Open(1, BalanceRules.NAME, terms, "", Route.via(List.of(2))));
    }
    parties.settle();
    parties.stop(1);
    new Views(0, parties.network, parties.get(0).disk())
        .contracts(
            Hash.ZERO,
            view -> {
              Command pay = new Command.Update(view.address(), new BalancePayment(1).toBlob());
              first.onCommand(-1, "pay-" + view.address(), pay);
              return true;
            });
    parties.settle();

    List<Integer> sends = new ArrayList<>();
    parties.watcher = effects -> sends.add(effects.sends().size());
    for (int i = 0; i < 20 && sends.stream().mapToInt(n -> n).sum() < book; i++) {
      parties.nextBlock();
      parties.settle();
    }
    assertThat(sends.stream().mapToInt(n -> n).sum()).isGreaterThanOrEqualTo(book);
    assertThat(sends).allMatch(count -> count < book);
  }

  private static Command history(int index) {
    String name = "Dry route %03d time charter".formatted(index);
    return new Command.PostFixings(
        IntStream.range(0, Command.PostFixings.MAX_VALUES)
            .mapToObj(
                day -> new Command.PostFixings.Value(name, 14_000 + day, 2_000_000, "day", false))
            .toList(),
        true,
        20_000);
  }

  private static void save(List<Write> batch, Disk disk) {
    Instalments.STANDARD.save(
        batch,
        piece -> {
          assertThat(Writes.size(piece)).isLessThan(KeeperLog.MAX_BATCH_BYTES);
          disk.apply(piece);
        });
  }

  private static Write note(int id, String text) {
    return new Write(
        Records.key(3 + id % 2, Records.Kind.NOTE, id), Records.begin(null).text(text).toBytes());
  }

  private static Blob contents(Disk disk) {
    return new Blob(Writes.encode(disk.all()));
  }
}
