package org.keelrow.protocol.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.Directory;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.command.TokenLimit;
import org.keelrow.protocol.command.Urgency;
import org.keelrow.protocol.crypto.Ed25519;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.message.CreditMessage;

/** An engine that does so many commands in each tenth of a second. */
class AdmissionTest {
  private static final Params PARAMS = Params.DEFAULT;
  private static final int TICK_MS = 100;
  private static final int CAPACITY = 50;
  private static final Command.Update MARK = new Command.Update(Hash.ZERO, Blob.EMPTY);
  private static final TokenLimit LIMIT = new TokenLimit("token", 100, _ -> 1);

  private record Begun(int account, long ticket, Command command) {}

  private final Credits credits = new Credits(PARAMS, new Directory(Ed25519.SCHEME), () -> 0);
  private final Admission admission = new Admission(PARAMS, new Owner());
  private final Admission.Client busy = client(1);
  private final Admission.Client quiet = client(2);
  private final Queue<Begun> underWay = new ArrayDeque<>();
  private final List<Begun> done = new ArrayList<>();
  private final List<Long> refused = new ArrayList<>();
  private List<Admission.Client> crowd = List.of(busy);
  private int capacity = CAPACITY;
  private int room = CAPACITY;
  private CommandQueues queues = CommandQueues.EMPTY;
  private long millis;
  private long tickets;
  private long revokedUpTo;
  private boolean displacing;

  @Test
  void aBurstOfAMinutesWorkIsDoneInOrderAndNotRefused() {
    add(busy, 600 * CAPACITY);
    run(61, () -> 0);
    assertThat(done).hasSize(600 * CAPACITY).extracting(Begun::ticket).isSorted();
  }

  @Test
  void aClientWithAWindowIsNeverRefused() {
    run(60, () -> (int) (200 * CAPACITY - (tickets - done.size())));
    assertThat(refused).isEmpty();
  }

  @Test
  void anOutageIsNoOverload() {
    capacity = 0;
    run(15, () -> CAPACITY * 7 / 10);
    capacity = CAPACITY;
    run(40, () -> CAPACITY * 7 / 10);
    assertThat(refused).isEmpty();
    assertThat(done).hasSize((int) tickets - CAPACITY * 7 / 10);
  }

  @Test
  void aColdNodeRefusesNothingThatItCanDoOnceItIsWarm() {
    for (double speed = 2; speed < CAPACITY; speed *= 1.2) {
      capacity = (int) Math.round(speed);
      run(1, () -> CAPACITY * 7 / 10);
    }
    capacity = CAPACITY;
    run(40, () -> CAPACITY * 7 / 10);
    assertThat(refused).isEmpty();
    assertThat(queues).isEqualTo(CommandQueues.EMPTY);
  }

  @Test
  void norDoesOneThatIsStarvedForAWhile() {
    capacity = CAPACITY / 2;
    run(20, () -> CAPACITY * 7 / 10);
    capacity = CAPACITY;
    run(20, () -> CAPACITY * 7 / 10);
    assertThat(refused).isEmpty();
    assertThat(queues).isEqualTo(CommandQueues.EMPTY);
  }

  @Test
  void aSlightOverloadThatLastsIsRefusedBeforeAnyoneWaitsLong() {
    for (int seconds = 0; seconds < 90; seconds += 2) {
      run(2, () -> CAPACITY * 12 / 10);
      assertThat(queues.oldestNanos()).isLessThan(Duration.ofSeconds(11).toNanos());
    }
    assertThat(queues.refusing()).isTrue();
  }

  @Test
  void anOverloadCostsOnlyItsExcessAndEndsWithIt() {
    run(30, () -> 5 * CAPACITY);
    assertThat(done).hasSize(299 * CAPACITY);
    assertThat(queues.refusing()).isTrue();
    assertThat(queues.oldestNanos()).isLessThan(Duration.ofMillis(2500).toNanos());
    assertThat(done).extracting(Begun::ticket).doesNotContainAnyElementsOf(refused.subList(0, 100));

    refused.clear();
    run(6, () -> CAPACITY / 2);
    assertThat(refused).isEmpty();
    assertThat(queues).isEqualTo(CommandQueues.EMPTY);
  }

  @Test
  void aPartysFloodDoesNotHoldUpAnotherParty() {
    run(10, () -> 5 * CAPACITY);
    add(quiet, 10);
    run(1, () -> 5 * CAPACITY);
    assertThat(done).filteredOn(each -> each.account == 2).hasSize(10);
  }

  @Test
  void norIsThatOtherPartyRefused() {
    for (int second = 0; second < 30; second++) {
      add(quiet, 10);
      run(1, () -> 5 * CAPACITY);
    }
    assertThat(refused).isNotEmpty();
    assertThat(done).filteredOn(each -> each.account == 2).hasSize(300);
  }

  @Test
  void anOverloadOfThousandsOfPartiesIsRefusedAndEndsWithIt() {
    crowd = IntStream.range(0, 5000).mapToObj(i -> client(10 + i)).toList();
    run(30, () -> 5 * CAPACITY);
    assertThat(done).hasSize(299 * CAPACITY);
    assertThat(queues.refusing()).isTrue();

    run(6, () -> CAPACITY / 2);
    assertThat(queues).isEqualTo(CommandQueues.EMPTY);
  }

  @Test
  void aBurstOfThousandsOfPartiesWaitsForCreditWhileTheOtherNodeWorks() {
    capacity = 1;
    room = Integer.MAX_VALUE;
    for (int i = 0; i < 1000; i++) {
      admission.add(client(10 + i), Flow.Kind.CHANGE, 3, request(MARK));
    }
    for (int second = 0; second < 101; second++) {
      run(1, () -> 0);
      assertThat(underWay).hasSizeLessThanOrEqualTo(CreditLine.UNASKED);
    }
    assertThat(done).hasSize(1000);
  }

  @Test
  void allGoToTheirPartiesOnceTheOtherNodeHasDoneNothingForLong() {
    capacity = 0;
    room = Integer.MAX_VALUE;
    for (int i = 0; i < 1000; i++) {
      admission.add(client(10 + i), Flow.Kind.CHANGE, 3, request(MARK));
    }
    run(22, () -> 0);
    assertThat(underWay).hasSize(1000);
  }

  @Test
  void aMarksAgeIncludesItsWait() {
    add(busy, 600 * CAPACITY);
    run(61, () -> 0);
    assertThat(((Command.Update) done.getLast().command).ageMs()).isBetween(55_000L, 60_000L);
  }

  @Test
  void anAskEndsWhenItWouldHaveWithNoWait() {
    add(busy, 100 * CAPACITY);
    long lifetimeMs = 8L * PARAMS.blockMs();
    var scope = new Ask.Scope(0, lifetimeMs);
    for (Command ask :
        List.of(
            new Command.Open(3, "", Blob.EMPTY, "", Route.ANY, scope),
            new Command.Update(Hash.ZERO, Blob.EMPTY, 0, scope),
            new Command.Settle(Hash.ZERO, 0L, scope),
            new Command.Reroute(Hash.ZERO, Route.ANY, scope))) {
      admission.add(busy, Flow.Kind.LOCAL, 0, request(ask));
    }
    run(11, () -> 0);
    // They were taken in block 4.
    assertThat(done.subList(100 * CAPACITY, done.size()))
        .hasSize(4)
        .extracting(each -> scopeOf(each.command))
        .containsOnly(new Ask.Scope(0, lifetimeMs / 2));
  }

  @Test
  void anAskThatHasWaitedOutItsLifetimeCannotBeSigned() {
    add(busy, 100 * CAPACITY);
    var settle = new Command.Settle(Hash.ZERO, 0L, new Ask.Scope(0, PARAMS.blockMs()));
    admission.add(busy, Flow.Kind.LOCAL, 0, request(new Command.Limited(settle, LIMIT)));
    run(11, () -> 0);
    assertThat(done.getLast().command).isInstanceOf(Command.Limited.class);
    assertThat(scopeOf(done.getLast().command).until()).isEqualTo(1);
  }

  @Test
  void aWaitChangesNothingElseOfAnOpen() {
    add(busy, 100 * CAPACITY);
    var open = new Command.Open(3, "rules", Blob.EMPTY, "T-1", Route.ANY, Ask.Scope.USUAL, true, 7);
    admission.add(busy, Flow.Kind.LOCAL, 0, request(open));
    run(11, () -> 0);
    assertThat(done.getLast().command)
        .usingRecursiveComparison()
        .ignoringFields("scope.lifetimeMs")
        .isEqualTo(open);
  }

  @Test
  void whileTheKeepersAreSwampedFewOpensBeginOnHoweverManyPaths() {
    room = Integer.MAX_VALUE;
    capacity = 0;
    admission.onSwamped();
    for (int open = 0; open < 200; open++) {
      addOpenOnANewPath(10 + open % 10);
    }
    add(quiet, 1);
    run(4, () -> 0);
    assertThat(underWay).hasSize(128 + 1);

    run(4, () -> 0);
    assertThat(underWay).hasSize(200 + 1);
  }

  @Test
  void anOverloadOfOpensIsRefusedOnHoweverManyPaths() {
    capacity = room = 2;
    run(
        30,
        () -> {
          for (int open = 0; open < 10; open++) {
            addOpenOnANewPath(3);
          }
          return 0;
        });
    assertThat(tickets - done.size() - refused.size()).isLessThan(100);
  }

  @Test
  void whatStillWaitsWhenItsTokenIsRevokedIsRefused() {
    for (int i = 0; i < 200; i++) {
      admission.add(busy, Flow.Kind.CHANGE, 3, request(MARK));
    }
    capacity = 0;
    run(1, () -> 0);
    revokedUpTo = 150;
    capacity = CAPACITY;
    run(5, () -> 0);
    assertThat(refused).hasSize(150 - CAPACITY).startsWith(CAPACITY + 1L).endsWith(150L);
    assertThat(done).hasSize(CAPACITY + 50);
  }

  private static Ask.Scope scopeOf(Command command) {
    return switch (command.asGiven()) {
      case Command.Update update -> update.scope();
      case Command.Settle settle -> settle.scope();
      default -> ((Command.Priced) command).scope();
    };
  }

  @Test
  void aFloodOfMarksHasNoProtectiveCommandRefusedNorOvertaken() {
    List<Long> protective = new ArrayList<>();
    run(
        30,
        () -> {
          admission.add(busy, Flow.Kind.LOCAL, 0, request(MARK, Urgency.PROTECTIVE));
          protective.add(tickets);
          return 5 * CAPACITY;
        });
    run(20, () -> 0);

    assertThat(refused).hasSizeGreaterThan(500 * CAPACITY).doesNotContainAnyElementsOf(protective);
    assertThat(done.stream().map(Begun::ticket).toList()).isSorted().containsAll(protective);
  }

  @Test
  void whileStepsNeedTheNodeMarksAreRefusedAndBulkOnesWait() {
    room = 0;
    add(busy, 1);
    room = CAPACITY;
    displacing = true;
    add(busy, 1);
    admission.add(busy, Flow.Kind.LOCAL, 0, request(MARK, Urgency.ORDINARY));
    admission.add(busy, Flow.Kind.BULK, 3, request(MARK, Urgency.BULK));
    run(60, () -> 0);
    assertThat(refused).containsExactlyInAnyOrder(1L, 2L);
    assertThat(done).extracting(Begun::ticket).containsExactly(3L);
    assertThat(queues.refusing()).isTrue();

    displacing = false;
    add(busy, 1);
    run(3, () -> 0);
    assertThat(done).extracting(Begun::ticket).containsExactlyInAnyOrder(3L, 4L, 5L);
  }

  @Test
  void butATopUpThatIsSentInBulkGoesOn() {
    displacing = true;
    var topUp =
        new Command.Update(
            Hash.ZERO,
            Blob.EMPTY,
            0,
            Command.Update.AgeBy.NOT_A_MARK,
            Ask.Scope.USUAL,
            Urgency.PROTECTIVE);
    admission.add(busy, Flow.Kind.BULK, 3, request(topUp, Urgency.BULK));
    run(1, () -> 0);
    assertThat(done).hasSize(1);
  }

  private Admission.Request request(Command command) {
    return request(command, Urgency.of(command));
  }

  private Admission.Request request(Command command, Urgency urgency) {
    return new Admission.Request(++tickets, "", command, urgency);
  }

  private Admission.Client client(int account) {
    return new Admission.Client(account, credits.open(account, new Woken()));
  }

  private void add(Admission.Client client, int count) {
    for (int i = 0; i < count; i++) {
      admission.add(client, Flow.Kind.LOCAL, 0, request(MARK));
    }
  }

  private void addOpenOnANewPath(int peer) {
    Route route = Route.via(List.of(1000 + (int) tickets));
    var open = new Command.Open(peer, "rules", Blob.EMPTY, "", route, Ask.Scope.USUAL, true, 7);
    admission.add(busy, Flow.Kind.OPEN, peer, request(open));
  }

  private void run(int seconds, IntSupplier aTick) {
    for (long end = millis + 1000L * seconds; millis < end; ) {
      millis += TICK_MS;
      admission.onTime(Duration.ofMillis(millis).toNanos());
      for (int i = 0; i < capacity && !underWay.isEmpty(); i++) {
        done.add(underWay.remove());
        admission.onReply(done.getLast().ticket, Reply.Done.with(1));
      }
      for (int left = aTick.getAsInt(); left > 0; left--) {
        add(crowd.get((int) (tickets % crowd.size())), 1);
      }
      admission.admit();
      if (millis % PARAMS.blockMs() == 0) {
        credits.onBlock(millis / PARAMS.blockMs());
        queues = admission.onBlock(millis / PARAMS.blockMs());
      }
    }
  }

  private final class Woken implements Credits.Owner {
    @Override
    public void post(Runnable task) {
      task.run();
    }

    @Override
    public void send(int to, CreditMessage message) {}

    @Override
    public void wake(Object ticket) {
      admission.onCredit((Long) ticket);
    }
  }

  private final class Owner implements Admission.Owner {
    @Override
    public boolean hasRoom() {
      return underWay.size() < room;
    }

    @Override
    public boolean displacesMarks() {
      return displacing;
    }

    @Override
    public boolean isRevoked(long ticket) {
      return ticket <= revokedUpTo;
    }

    @Override
    public void begin(int account, long ticket, String requestId, Command command) {
      underWay.add(new Begun(account, ticket, command));
    }

    @Override
    public void refuse(int account, long ticket, Reply reply) {
      refused.add(ticket);
    }
  }
}
