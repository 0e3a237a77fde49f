package org.keelrow.deploy.whole;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.deploy.whole.OneJvmNetwork.ALICE;
import static org.keelrow.deploy.whole.OneJvmNetwork.BOB;
import static org.keelrow.deploy.whole.OneJvmNetwork.FAR_HUB;
import static org.keelrow.deploy.whole.OneJvmNetwork.NEAR_HUB;
import static org.keelrow.deploy.whole.OneJvmNetwork.await;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.deploy.Folders;
import org.keelrow.keeper.client.Restore;
import org.keelrow.node.LogOpening;
import org.keelrow.node.store.RocksCache;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.party.Views;
import org.keelrow.protocol.store.Write;
import org.keelrow.rules.ForwardOperation;
import org.keelrow.rules.ForwardRules;
import org.keelrow.rules.ForwardTerms;
import org.keelrow.rules.LotUnit;
import org.keelrow.rules.PricingDates;

@Timeout(240)
class DeltasOnNetworkTest {
  @Test
  void aProposalThatOnlyADeltaHoldsOutlivesItsNodesDisk(@TempDir Path folder) throws Exception {
    try (var network = new OneJvmNetwork(folder)) {
      Hash contract = stopWithAProposalOut(network);
      Path data = network.home("alice").data();
      try (var disk = new RocksCache(data.resolve("records"))) {
        assertThat(new Views(ALICE, network.node("hubs").network(), disk).contract(contract))
            .as("the stored record, with no delta")
            .matches(stored -> !requireNonNull(stored).pending());
      }
      Folders.delete(data);
      network.start("alice");

      assertThat(view(network, contract).pending()).isTrue();
    }
  }

  @Test
  void aStandbysHeadStartHearsOfWhatItsTakeoverFolds() throws Exception {
    Path folder = Files.createTempDirectory("deltas");
    try (var network = new OneJvmNetwork(folder)) {
      Hash contract = stopWithAProposalOut(network);
      List<Boolean> pending = new ArrayList<>();
      try (var disk = new RocksCache(network.home("alice").data().resolve("records"))) {
        Views stored = new Views(ALICE, network.node("hubs").network(), disk);
        LogOpening.run(
            network.home("alice").config(),
            disk,
            new Restore.Observer() {
              @Override
              public void onWrites(List<Write> writes, Runnable apply) {
                pending.add(requireNonNull(stored.contract(contract)).pending());
                apply.run();
                pending.add(requireNonNull(stored.contract(contract)).pending());
              }
            });
      }
      assertThat(pending).containsExactly(false, true);
    } finally {
      Folders.delete(folder);
    }
  }

  private static Hash stopWithAProposalOut(OneJvmNetwork network) throws Exception {
    network.start();
    Hash contract = open(network);
    network.stop("bob");
    var mark = new Command.Update(contract, new ForwardOperation.Mark(10_001).toBlob());
    var _ = network.submit("alice", ALICE, "mark", mark);
    await("the proposal", () -> view(network, contract).pending());
    network.stop("alice");
    return contract;
  }

  private static Hash open(OneJvmNetwork network) throws Exception {
    var dates = PricingDates.of(List.of(30_000));
    var terms =
        new ForwardTerms(
            Side.FIRST,
            "made-up",
            NEAR_HUB,
            dates,
            1_000_000,
            10,
            LotUnit.DAY,
            10_000,
            1,
            50_000,
            70_000);
    Route route = Route.via(List.of(NEAR_HUB, FAR_HUB));
    var open = new Command.Open(BOB, ForwardRules.NAME, terms.toBlob(), "", route);
    return network.run("alice", ALICE, "open", open).subject();
  }

  private static ContractView view(OneJvmNetwork network, Hash contract) {
    return requireNonNull(network.node("alice").views(ALICE).contract(contract));
  }
}
