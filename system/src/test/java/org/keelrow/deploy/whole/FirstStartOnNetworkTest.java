package org.keelrow.deploy.whole;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.deploy.whole.OneJvmNetwork.ALICE;
import static org.keelrow.deploy.whole.OneJvmNetwork.BOB;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.protocol.chain.Payment;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Event;

@Timeout(240)
class FirstStartOnNetworkTest {
  @Test
  void paymentsFromBeforeAPartysFirstStartEachHaveTheirEvent(@TempDir Path folder)
      throws Exception {
    try (var network = new OneJvmNetwork(folder)) {
      network.startWith("alice");
      network.run("alice", ALICE, "1", new Command.Transfer(BOB, 5, "rent"));
      network.run("alice", ALICE, "2", new Command.Transfer(BOB, 7, "fuel"));
      network.start("bob");
      network.run("bob", BOB, "3", new Command.Transfer(ALICE, 2, "change"));

      List<Event> events = new ArrayList<>();
      network.node("bob").views(BOB).events(0, events::add);
      assertThat(
              events.stream()
                  .flatMap(event -> Stream.ofNullable(event.payment()))
                  .map(Payment::reference))
          .containsExactly("rent", "fuel", "change");
      assertThat(
              events.stream()
                  .filter(event -> event.channel() == Event.LEDGER)
                  .mapToLong(Event::change)
                  .sum())
          .as("its opening money, the payments and one fee")
          .isEqualTo(1_000_000_000 + 5 + 7 - 2 - 1);
    }
  }
}
