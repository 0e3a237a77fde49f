package org.keelrow.keeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.keeper.history.RemoteHolders;
import org.keelrow.keeper.history.SegmentFiles;
import org.keelrow.keeper.quorum.Entry;
import org.keelrow.keeper.quorum.Membership;
import org.keelrow.keeper.quorum.Message;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.quorum.Replica;
import org.keelrow.keeper.seal.LogKey;
import org.keelrow.keeper.seal.Signatures;
import org.keelrow.keeper.wire.Download;
import org.keelrow.net.Connection;
import org.keelrow.net.Identity;
import org.keelrow.net.ProcessConfig.Served;
import org.keelrow.net.Transport;

/** Connections with a node's TLS identity that do not show the key of its log. */
@Timeout(120)
class StolenIdentityTest {
  private static final Message PROBE = new Message.Probe(Message.Probe.CASUAL);

  @TempDir Path folder;
  private final MapCache disk = new MapCache();
  private Keepers keepers;
  private Transport transport;
  private LogKey key;

  @BeforeEach
  void start() throws Exception {
    keepers = new Keepers(folder);
    keepers.run(disk, 3);
    key = new LogKey(keepers.node);
    transport = new Transport(keepers.node, null, 1);
  }

  @AfterEach
  void stop() throws IOException {
    transport.close();
    keepers.close();
  }

  @Test
  void theyCanReadButSayNothingForTheNode() throws Exception {
    Position head = keepers.head(0);
    for (Message message :
        List.of(
            append(),
            new Message.Fence(1, keepers.at(0, Replica::promise), List.of()),
            new Message.Resign(head.epoch()),
            new Message.Watch(0, true))) {
      try (Download thief = connect(_ -> {})) {
        assertThat(thief.ask(PROBE)).isInstanceOf(Message.Summary.class);
        assertThatThrownBy(() -> thief.ask(message)).isInstanceOf(IOException.class);
      }
    }
    assertThat(keepers.head(0)).isEqualTo(head);
  }

  @Test
  void aPassThatAnotherKeeperGotIsWorthNothing() throws Exception {
    byte[] pass = key.notary().passFor(keepers.identity(1).fingerprint()).encode();
    assertThat(isTaken(keeper -> keeper.send(pass))).isFalse();
    assertThat(isTaken(new LogKey(Identity.generate())::showTo)).isFalse();
    assertThat(isTaken(key::showTo)).isTrue();
  }

  @Test
  void aKeyThatHasBeenReplacedMakesNoPass() throws Exception {
    Identity second = Identity.generate();
    keepers.serve(
        List.of(
            Served.withKeys(
                key.id(), List.of(key.id(), second.fingerprint()), keepers.endpoints())));
    assertThat(isTaken(key::showTo)).isFalse();
    assertThat(isTaken(new LogKey(List.of(keepers.node, second), Signatures.ECDSA)::showTo))
        .isTrue();
  }

  @Test
  void theyCannotFillTheQuotaWithSegments() throws IOException {
    var files = new SegmentFiles(folder.resolve("own"));
    var members = new Membership(keepers.endpoints());
    try (var thief = new RemoteHolders(transport, key.id(), keepers.endpoints());
        var node = new RemoteHolders(transport, key, keepers.endpoints())) {
      assertThat(thief.and(files).spread(1, new byte[100], members)).isFalse();
      assertThat(node.and(files).spread(1, new byte[100], members)).isTrue();
    }
  }

  @Test
  void aSurveyTellsWhenEveryCopyHasBeenSpoilt() {
    for (int keeper : keepers.all()) {
      assertThat(keepers.survey(new MapCache()).needsDamagedCopies()).isFalse();
      keepers.get(keeper).peers().close(); // Or it would mend itself.
      keepers.at(
          keeper,
          replica -> {
            replica.setCondition(Replica.Condition.DAMAGED);
            return true;
          });
    }
    assertThat(keepers.survey(new MapCache()).needsDamagedCopies()).isTrue();
    assertThat(keepers.survey(disk).needsDamagedCopies()).isFalse();
  }

  private boolean isTaken(Consumer<Connection> opening) throws InterruptedException {
    Position before = keepers.head(0);
    try (Download keeper = connect(opening)) {
      keeper.ask(append());
    } catch (IOException refused) {
      // The head tells.
    }
    return keepers.head(0).isAfter(before);
  }

  private Message append() {
    Position head = keepers.head(0);
    return new Message.Append(
        1,
        head.epoch(),
        head,
        0,
        head.seq() + 1,
        false,
        List.of(new Entry(head, head.epoch(), new byte[0])));
  }

  private Download connect(Consumer<Connection> opening) {
    return new Download(transport, keepers.endpoints().getFirst(), key.id()).openingWith(opening);
  }
}
