package org.keelrow.deploy.whole;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.deploy.whole.OneJvmNetwork.ALICE;
import static org.keelrow.deploy.whole.OneJvmNetwork.await;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.deploy.Folders;
import org.keelrow.keeper.client.KeeperLog;
import org.keelrow.keeper.seal.LogKey;
import org.keelrow.net.Identity;
import org.keelrow.net.ProcessConfig;
import org.keelrow.net.Transport;
import org.keelrow.node.PartyKeys;
import org.keelrow.node.store.RocksCache;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.store.Instalments;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Write;

/** A node whose party writes more at once than one entry of its keepers' log can hold. */
@Timeout(240)
class LargeBatchOnNetworkTest {
  private static final int NOTES = 200;

  private OneJvmNetwork network;

  @BeforeEach
  void start(@TempDir Path folder) throws Exception {
    network = new OneJvmNetwork(folder);
    network.start();
  }

  @AfterEach
  void stop() throws Exception {
    network.close();
  }

  @Test
  void itIsSavedWholeAtTheKeepers() throws Exception {
    Map<Blob, Blob> notes = new HashMap<>();
    Blob large = new Blob(new byte[KeeperLog.MAX_SEALED_BYTES / NOTES]);
    IntStream.range(0, NOTES).forEach(i -> notes.put(new Blob(new byte[] {(byte) i}), large));
    network.run("alice", ALICE, "large", new Command.PutNotes(notes));

    network.stop("alice");
    Folders.delete(network.home("alice").data());
    network.start("alice");
    assertThat(count(Records.Kind.NOTE)).isEqualTo(NOTES);
    assertThat(count(Records.Kind.INSTALMENT)).isZero();
  }

  @Test
  void aStartDropsOneThatWasNotDecidedAndFinishesOneThatWas(@TempDir Path disks) throws Exception {
    List<List<Write>> pieces = new ArrayList<>();
    new Instalments(4000)
        .save(IntStream.range(0, NOTES).mapToObj(i -> note(i)).toList(), pieces::add);

    dieAfterSaving(pieces.subList(0, pieces.size() / 2 - 1), disks.resolve("first"));
    assertThat(count(Records.Kind.NOTE)).isZero();
    assertThat(count(Records.Kind.INSTALMENT)).isZero();

    dieAfterSaving(pieces.subList(0, pieces.size() / 2 + 1), disks.resolve("second"));
    assertThat(count(Records.Kind.NOTE)).isEqualTo(NOTES);
    assertThat(count(Records.Kind.INSTALMENT)).isZero();
  }

  /** Another copy of the node saves just these pieces, and the node then starts again. */
  private void dieAfterSaving(List<List<Write>> pieces, Path disk) throws Exception {
    network.stop("alice");
    ProcessConfig config = network.home("alice").config();
    var key = new LogKey(PartyKeys.read(config.nodeSettings().keys()).logKey());
    AtomicLong saved = new AtomicLong();
    KeeperLog.Listener listener =
        new KeeperLog.Listener() {
          @Override
          public void onSaved(long ticket, byte[] watermark) {
            saved.set(ticket);
          }

          @Override
          public void onFenced() {}
        };
    try (var transport = new Transport(Identity.read(config.identity()), null, 1);
        var cache = new RocksCache(disk);
        var log = KeeperLog.open(transport, key, config.keepers(), cache, listener)) {
      List<Write> all = pieces.stream().flatMap(List::stream).toList();
      long ticket = log.append(all);
      await("the save", () -> saved.get() == ticket);
    }
    network.start("alice");
  }

  private static Write note(int id) {
    return new Write(
        Records.key(ALICE, Records.Kind.NOTE, id), Records.begin(null).put(Blob.EMPTY).toBytes());
  }

  private int count(Records.Kind kind) {
    List<byte[]> keys = new ArrayList<>();
    byte[] prefix = Records.prefix(ALICE, kind);
    network.node("alice").store().scan(prefix, prefix, (key, _) -> keys.add(key));
    return keys.size();
  }
}
