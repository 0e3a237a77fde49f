package org.keelrow.upgrade;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.keelrow.api.v1.Channel;
import org.keelrow.api.v1.ChannelQuery;
import org.keelrow.drill.audit.Exports;
import org.keelrow.drill.run.Threads;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.chain.Tx;
import org.keelrow.protocol.crypto.Ed25519;
import org.keelrow.protocol.crypto.Hash;

/** Watches the ledger's windows, and claims channels with old versions as a cheat would. */
final class Disputes {
  /** A claim that a desk will make against a neighbour, with a version that will be old by then. */
  record Stale(Desk cheat, String victim, Channel channel) {}

  final Map<Hash, Status.Lease> leases = new ConcurrentHashMap<>();
  private final Map<Integer, Status.Channel> channels = new ConcurrentHashMap<>();
  private final List<Channel> defended = new ArrayList<>();
  private final LedgerLink ledger;
  private final Hash network;

  Disputes(LedgerLink ledger, Hash network) {
    this.ledger = ledger;
    this.network = network;
  }

  void onStatus(Status status) {
    if (status instanceof Status.Channel channel) {
      channels.put(channel.id(), channel);
    } else if (status instanceof Status.Lease lease) {
      leases.put(lease.address(), lease);
    }
  }

  static Channel channel(Desk desk, String peer) {
    var query =
        ChannelQuery.newBuilder().setParty(desk.name()).setPeer(peer).setWithDocuments(true);
    return desk.ask(node -> node.listChannels(query.build())).getChannels(0);
  }

  /** Notes the version that an answer must reach, and gives what makes the claim. */
  Runnable prepare(Stale stale) throws IOException {
    Desk cheat = stale.cheat;
    Channel latest = channel(cheat, stale.victim);
    assertThat(latest.getVersion()).isGreaterThan(stale.channel.getVersion());
    int account = cheat.summary().getParty().getId();
    String seed =
        Files.readAllLines(cheat.node().keysFile())
            .get(cheat.node().parties().indexOf(cheat.name()));
    var signer = Ed25519.SCHEME.signer(HexFormat.of().parseHex(seed));
    Item claim = new Item.ClaimChannel(latest.getId(), Exports.channelVersion(stale.channel));
    return () -> {
      defended.add(latest);
      Machines.await(
          "the stale claim",
          () -> {
            ledger.submit(Tx.sign(network, account, signer, ledger.height() + 20, List.of(claim)));
            Threads.sleep(Duration.ofMillis(250));
            return !status(latest).isUsable();
          });
    };
  }

  /** Whether the last claim has been answered, or can no longer be. */
  boolean isLastDecided() {
    Status.Channel status = status(defended.getLast());
    return status.closed() || status.shown() >= defended.getLast().getVersion();
  }

  boolean isLastOpen() {
    return !status(defended.getLast()).closed();
  }

  long unjudgedPots() {
    return leases.values().stream().filter(lease -> lease.unjudged() != null).count();
  }

  /** Returns how many stale claims there were. */
  int checkAnswers() {
    for (Channel channel : defended) {
      assertThat(status(channel).closed()).isTrue();
      assertThat(status(channel).shown())
          .as("the version that stood in channel " + channel.getId())
          .isGreaterThanOrEqualTo(channel.getVersion());
    }
    assertThat(leases.values()).allMatch(lease -> lease.window() == null);
    assertThat(unjudgedPots()).isZero();
    return defended.size();
  }

  /** The hand-offs that were taken after one height and by another. */
  long handOffs(long after, long by) {
    return leases.values().stream()
        .map(Status.Lease::pot)
        .filter(pot -> pot != null && pot.height() > after && pot.height() <= by)
        .count();
  }

  private Status.Channel status(Channel channel) {
    return requireNonNull(channels.get(channel.getId()));
  }
}
