package org.keelrow.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.LEASE;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.party.Packable;
import org.keelrow.protocol.party.core.Requests;
import org.keelrow.protocol.store.Archive;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Write;
import org.keelrow.rules.ForwardOperation;

/** What a party lets leave its live records, and what it does while that has not come back. */
class PackingTest {
  private final Scene scene = new Scene(1);
  private final World world = scene.world;
  private final Host alice = world.host(ALICE);
  private final Hash contract = scene.open(2 * LEASE);

  @Test
  void aRepeatedPaymentWaitsForItsPackedIdAndPaysOnce() {
    Clients.Request payment = scene.done(scene.pay(ALICE, contract, 5));
    for (int i = 0; i < 20; i++) {
      scene.done(scene.pay(ALICE, contract, 1));
    }
    pack(packable());
    assertThat(live(Records.Kind.REQUEST)).as("only the open's").hasSize(1);
    assertThat(live(Records.Kind.CONTRACT)).hasSize(1);
    assertThat(live(Records.Kind.LEASE)).hasSize(1);

    alice.archive.hasArrived = false;
    scene.restart(ALICE);
    scene.done(scene.pay(BOB, contract, 100));
    assertThat(run(payment.id, payment.command).toString()).contains("NOT_READY");
    alice.archive.hasArrived = true;
    assertThat(run(payment.id, payment.command)).isInstanceOf(Reply.Done.class);
    assertThat(Math.abs(scene.gain(ALICE, contract))).isEqualTo(75);
  }

  @Test
  void aMarkThatIsFiledMeanwhileHidesNoPackedRequestWithItsId() {
    Hash forward = scene.openForward(2 * LEASE);
    var mark = new Command.Update(forward, new ForwardOperation.Mark(Scene.PRICE + 1).toBlob());
    var other = new Command.SetPolicy(alice.policy);
    long version = ((Reply.Done) run("twice", mark)).number();
    Reply done = run("twice", other);
    assertThat(done).isInstanceOf(Reply.Done.class);
    pack(packable());

    world.host(BOB).kill();
    alice.onReply = (_, _) -> {};
    for (int i = 0; i < 12; i++) {
      alice.command(i, "later " + i, mark);
    }
    world.run(1);
    alice.archive.hasArrived = false;
    world.host(BOB).start();
    world.run(8);
    assertThat(
            alice.keepers.disk.get(
                Records.key(ALICE, Records.Kind.REQUEST, Requests.idOf(ALICE, "twice"))))
        .isNotNull();
    alice.archive.hasArrived = true;
    assertThat(run("twice", other)).isEqualTo(done);
    assertThat(run("twice", mark))
        .isInstanceOfSatisfying(
            Reply.Done.class, again -> assertThat(again.number()).isEqualTo(version));
  }

  @Test
  void anOfferWaitsUntilItsEndCanTellThatItIsNew() {
    world.host(BOB).archive.hasArrived = false;
    Clients.Request open = scene.askToOpen(2 * LEASE);
    world.run(3);
    assertThat(world.host(BOB).contracts()).hasSize(1);
    world.host(BOB).archive.hasArrived = true;
    scene.done(open);
  }

  @Test
  void aRecordThatHasChangedSinceItWasPackedStays() {
    scene.awaitTheEnd();
    List<Write> ended = live(Records.Kind.CONTRACT);
    run(
        "",
        new Command.DropPacked(List.of(List.of(new Write(ended.getFirst().key(), new byte[1])))));
    assertThat(live(Records.Kind.CONTRACT)).hasSize(1);
  }

  @Test
  void aPackedContractThatIsClaimedComesBackWithItsTerms() {
    scene.awaitTheEnd();
    ContractView ended = scene.view(ALICE, contract);
    world.run(9 * LEASE);
    pack(packable());
    Archive.BY_KEY.forEach(kind -> assertThat(live(kind)).as(kind.name()).isEmpty());

    assertThat(world.chain.submitNow(BOB, new Item.ClaimContract(ended.terms(), ended.signed())))
        .isNull();
    world.run(3);
    assertThat(live(Records.Kind.CONTRACT)).hasSize(1);
    assertThat(live(Records.Kind.TERMS)).hasSize(1);
    alice.archive.hasArrived = false;
    scene.restart(ALICE);
    assertThat(scene.view(ALICE, contract).terms()).isEqualTo(ended.terms());
  }

  @Test
  void aClosedLeaseAndItsContractStayWhileAMandateRuns() {
    long mandated = settleEarly();
    world.run(mandated - world.height() - 1);
    pack(packable().stream().filter(one -> one.since() < world.height()).toList());
    assertThat(live(Records.Kind.LEASE)).hasSize(1);
    assertThat(live(Records.Kind.CONTRACT)).as("each stays for a whole mandate").hasSize(2);

    pack(packable());
    assertThat(live(Records.Kind.LEASE)).as("its party refuses to drop it").hasSize(1);
    world.run(2 * Scene.WINDOW);
    pack(packable());
    assertThat(live(Records.Kind.LEASE)).isEmpty();
  }

  @Test
  void whatWasPackedTooSoonGoesBackToTheKeepers() {
    settleEarly();
    List<List<Write>> groups = packable().stream().map(Packable::records).toList();
    List<Write> all = groups.stream().flatMap(List::stream).toList();
    alice.kill();
    alice.archive.records.apply(all);
    alice.keepers.disk.apply(all.stream().map(one -> new Write(one.key(), null)).toList());
    alice.start();
    world.run(1);

    run("", new Command.Unpack(groups));

    assertThat(live(Records.Kind.LEASE)).hasSize(2);
    all.forEach(one -> assertThat(alice.keepers.disk.get(one.key())).isEqualTo(one.value()));
  }

  /** Ends a long contract as well as the first, and gives the last height of its mandate. */
  private long settleEarly() {
    Hash early = scene.open(20 * LEASE);
    long mandated =
        alice.leases().stream()
            .mapToLong(lease -> requireNonNull(lease.term()).mandates().getFirst().last())
            .max()
            .orElseThrow();
    scene.done(scene.clients.ask(ALICE, new Command.Settle(early, 0L)));
    scene.awaitTheEnd();
    return mandated;
  }

  private Reply run(String id, Command command) {
    var clients = alice.onReply;
    List<Reply> replies = new ArrayList<>();
    alice.onReply = (_, reply) -> replies.add(reply);
    alice.command(Long.MAX_VALUE, id, command);
    assertThat(world.runUntil(3, () -> !replies.isEmpty())).isTrue();
    alice.onReply = clients;
    return replies.getFirst();
  }

  private List<Packable> packable() {
    var finder = new Packable.Finder(alice.keepers.disk, world.plan.params(), alice.rules);
    return Archive.BY_KEY.stream()
        .flatMap(kind -> live(kind).stream())
        .flatMap(record -> Stream.ofNullable(finder.find(record, 0)))
        .toList();
  }

  private void pack(List<Packable> found) {
    found.forEach(one -> alice.archive.records.apply(one.records()));
    run("", new Command.DropPacked(found.stream().map(Packable::records).toList()));
  }

  private List<Write> live(Records.Kind kind) {
    byte[] prefix = Records.prefix(ALICE, kind);
    return Records.page(alice.keepers.disk, prefix, prefix, 1000);
  }
}
