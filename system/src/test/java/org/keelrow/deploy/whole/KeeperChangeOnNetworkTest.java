package org.keelrow.deploy.whole;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.deploy.whole.OneJvmNetwork.ALICE;
import static org.keelrow.deploy.whole.OneJvmNetwork.BOB;
import static org.keelrow.deploy.whole.OneJvmNetwork.await;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.deploy.Home;
import org.keelrow.keeper.history.Segment;
import org.keelrow.keeper.history.SegmentName;
import org.keelrow.net.Endpoint;
import org.keelrow.net.TomlFiles;
import org.keelrow.node.Node;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Tx;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.crypto.Ed25519;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.ContractTerms;
import org.keelrow.protocol.store.Notices;
import org.keelrow.protocol.store.Write;

/** A node's history and its notices hold back a change of its keepers. */
class KeeperChangeOnNetworkTest {
  @TempDir Path folder;

  @Test
  void noKeeperLeavesWhileTheOthersLackASegment() throws Exception {
    var segment = new Segment(SegmentName.of(1, new byte[] {1}), 1, Segment.Kind.EVENTS, 0);
    try (OneJvmNetwork network = new OneJvmNetwork(folder)) {
      network.startWith("alice");
      network.node("alice").save(segment.write()).get();
      network.stop("alice");
      Home home = network.home("alice");
      List<Endpoint> all = home.config().keepers();
      TomlFiles.change(
          home.configFile(), Map.of("keepers", all), Map.of("keepers", all.subList(0, 3)));

      network.start("alice");
      await("all keepers to be in step", () -> !has(network.node("alice"), "keeper_away"));
      for (int save = 0; save < 5; save++) {
        network.node("alice").save(segment.write()).get();
      }
      assertThat(has(network.node("alice"), "keeper_change")).isTrue();

      network.node("alice").save(segment.retired().write()).get();
      network.stop("alice");
      network.start("alice");
      await("the change", () -> !has(network.node("alice"), "keeper_change"));
    }
  }

  @Test
  void aChangeLastsUntilNoSavedNoticeNamesTheFormerKeepers() throws Exception {
    try (OneJvmNetwork network = new OneJvmNetwork(folder)) {
      network.startWith("alice");
      Node node = network.node("alice");
      List<Endpoint> all = network.home("alice").config().keepers();
      await("all keepers", () -> node.health().keepers().inStep() == all.size());
      // Its party knows nothing of this one, and so does not sign it again.
      node.save(noticeNaming(all)).get();

      List<Endpoint> next = all.subList(0, 3);
      TomlFiles.change(
          network.home("alice").configFile(), Map.of("keepers", all), Map.of("keepers", next));
      node.useKeepers(next);
      await("the new keepers", () -> node.health().keepers().inStep() == next.size());
      assertThat(has(node, "keeper_change")).isTrue();

      node.save(noticeNaming(next)).get();
      await("the change", () -> !has(node, "keeper_change"));
    }
  }

  private static Write noticeNaming(List<Endpoint> keepers) {
    var terms = new ContractTerms(ALICE, BOB, "any", Blob.EMPTY, Hash.ZERO);
    List<Hash> named = keepers.stream().map(one -> Hash.parse("" + one.fingerprint())).toList();
    Item item = new Item.ContractNotice(terms, null, 2, new Item.Notice.Due(1_000_000, named));
    var key = Ed25519.SCHEME.signer(new Hash(1, 1, 1, 1).encode());
    Tx notice = Tx.sign(Hash.ZERO, ALICE, key, 2_000_000, List.of(item));
    return Notices.write(ALICE, terms.address(), List.of(notice));
  }

  private static boolean has(Node node, String cause) {
    return node.problems().now().stream().anyMatch(problem -> problem.cause().equals(cause));
  }
}
