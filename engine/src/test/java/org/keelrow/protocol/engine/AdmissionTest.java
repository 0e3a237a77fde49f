package org.keelrow.protocol.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.Directory;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.crypto.Ed25519;
import org.keelrow.protocol.crypto.Hash;

/** An engine that does so many commands in each tenth of a second. */
class AdmissionTest {
  private static final Params PARAMS = Params.DEFAULT;
  private static final int TICK_MS = 100;
  private static final int CAPACITY = 50;
  private static final Command.Update MARK = new Command.Update(Hash.ZERO, Blob.EMPTY);

  private record Begun(int account, long ticket, Command command) {}

  private final Credits credits = new Credits(PARAMS, new Directory(Ed25519.SCHEME), () -> 0);
  private final Admission admission = new Admission(PARAMS, new Owner());
  private final Admission.Client busy = client(1);
  private final Admission.Client quiet = client(2);
  private final Queue<Begun> underWay = new ArrayDeque<>();
  private final List<Begun> done = new ArrayList<>();
  private final List<Long> refused = new ArrayList<>();
  private int capacity = CAPACITY;
  private CommandQueues queues = CommandQueues.EMPTY;
  private long millis;
  private long tickets;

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
  void aMarksAgeIncludesItsWait() {
    add(busy, 600 * CAPACITY);
    run(61, () -> 0);
    assertThat(((Command.Update) done.getLast().command).ageMs()).isBetween(55_000L, 60_000L);
  }

  private Admission.Client client(int account) {
    return new Admission.Client(account, credits.open(account, new CreditsTest.Idle()));
  }

  private void add(Admission.Client client, int count) {
    for (int i = 0; i < count; i++) {
      admission.add(client, Flow.Kind.LOCAL, 0, ++tickets, "", MARK);
    }
  }

  private void run(int seconds, IntSupplier aTick) {
    for (long end = millis + 1000L * seconds; millis < end; ) {
      millis += TICK_MS;
      admission.onTime(Duration.ofMillis(millis).toNanos());
      for (int i = 0; i < capacity && !underWay.isEmpty(); i++) {
        done.add(underWay.remove());
        admission.onReply(done.getLast().ticket, Reply.Done.with(1));
      }
      add(busy, aTick.getAsInt());
      admission.admit();
      if (millis % PARAMS.blockMs() == 0) {
        queues = admission.onBlock(millis / PARAMS.blockMs());
      }
    }
  }

  private final class Owner implements Admission.Owner {
    @Override
    public boolean hasRoom() {
      return underWay.size() < CAPACITY;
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
