package org.keelrow.ledger.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.ledger.history.Attestor;
import org.keelrow.ledger.history.ChainHead;
import org.keelrow.ledger.wire.Request.AskPostings.After;
import org.keelrow.net.Identity;
import org.keelrow.protocol.chain.Posting;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.crypto.Hash;

class ArchiveFilesOfAReplicaTest {
  @TempDir Path data;

  @Test
  void aBlockThatNoMajorityMadeIsNeverShownEvenAfterASnapshotHasSteppedOverIt() throws Exception {
    try (Archive archive = open()) {
      Recording faulty = paying(666, archive);
      assertThat(balances(archive, faulty)).containsExactly("gap");
    }
    try (Archive archive = open()) {
      Recording majority = paying(777, (_, _) -> {});
      archive.skipTo(majority.tip());
      assertThat(balances(archive, majority)).containsExactly("gap");
    }
  }

  @Test
  void whatWasSavedStaysThoughTheReplicaStartsFromAnOlderSnapshot() throws Exception {
    Recording history;
    try (Archive archive = open()) {
      history = paying(777, archive);
      archive.save(history.tip());
    }
    try (Archive archive = open()) {
      archive.skipTo(new Recording(ChainHead.first(Hash.ZERO, 0), archive).tip());
      archive.skipTo(history.tip());
      assertThat(balances(archive, history)).containsExactly("777");
    }
  }

  @Test
  void afterAFailedWriteTheLogMayNotBePurged() throws Exception {
    try (Archive archive = open()) {
      Path inTheWay = Files.createDirectory(data.resolve("archive/0000000000.blocks"));
      Recording history = paying(777, archive);
      assertThatIOException().isThrownBy(() -> archive.save(history.tip()));
      Files.delete(inTheWay);
      assertThatIOException().isThrownBy(() -> archive.save(history.tip()));
      assertThatThrownBy(archive::checkHealth).hasMessageContaining(inTheWay.toString());
    }
  }

  @Test
  void aFileThatCannotBeOpenedForAWhileIsNoGap() throws Exception {
    try (Archive archive = open()) {
      Recording history = paying(777, archive);
      archive.save(history.tip());
      Path file = data.resolve("archive/0000000000.blocks");
      Path away = Files.move(file, data.resolve("away"));
      Files.createSymbolicLink(file, file); // Not even root can open that.
      assertThatThrownBy(() -> balances(archive, history)).hasMessageContaining("within reach");

      Files.delete(file);
      assertThat(balances(archive, history)).containsExactly("gap");
      Files.move(away, file);
      assertThat(balances(archive, history)).containsExactly("777");
    }
  }

  private Archive open() throws IOException {
    var attestor = new Attestor(Hash.ZERO, Identity.generate());
    return new Archive(
        data.resolve("archive"), Archive.Settings.keeping(null), new NoPeers(), attestor);
  }

  private static Recording paying(long cents, Recording.Sink sink) {
    var history = new Recording(ChainHead.first(Hash.ZERO, 0), sink);
    var posting = new Posting(1, new Status.Balance(0, cents, 0, 0, 0, 0), List.of(), List.of());
    history.endBlock(1, true, 0, Hash.ZERO, new TreeMap<>(Map.of(0, posting)));
    return history;
  }

  private static List<String> balances(Archive archive, Recording history) {
    return archive
        .postings(List.of(new After(0, 0)), List.of(history.lastPosting(0)), _ -> List.of())
        .join()
        .accounts()
        .getFirst()
        .stream()
        .map(each -> In.decode(each.bytes(), Posting::read))
        .map(posting -> posting.balance() == null ? "gap" : Long.toString(posting.balance().free()))
        .toList();
  }
}
