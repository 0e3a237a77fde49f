package org.keelrow.drill.acts;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.api.v1.Documents;
import org.keelrow.api.v1.Lease;
import org.keelrow.api.v1.LeaseQuery;
import org.keelrow.drill.audit.Exports;
import org.keelrow.drill.run.Threads;
import org.keelrow.drill.scenario.Act;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.SignedLease;

/**
 * A hub's neighbours use what it signed for installs that never finished. They show the incomplete
 * lease in a claim and in a hand-off, claim the channel version that holds the proxy, and once
 * arm-by has passed hand the lease off with its terms alone, as if it had armed.
 */
final class HalfSigned implements Play {
  private record Install(int cheat, int hop, LeaseTerms terms, @Nullable SignedLease partly) {
    int channel() {
      return terms.channels().get(hop);
    }
  }

  private final Stage stage;
  private final Act act;
  private final int hub;

  HalfSigned(Stage stage, Act act) {
    this.stage = stage;
    this.act = act;
    this.hub = requireNonNull(act.hub());
  }

  @Override
  public Score perform() {
    Map<Integer, List<Install>> byCheat = new ConcurrentHashMap<>();
    Exports.inParallel(
        stage.channelsOf(hub),
        channel -> {
          int cheat = channel.peerOf(hub);
          stage.ifUp(cheat, () -> byCheat.put(cheat, installsOf(cheat, channel.id())));
        });
    byCheat.values().removeIf(List::isEmpty);
    List<Install> installs =
        stage.share(act, byCheat.keySet(), cheat -> cheat).stream()
            .flatMap(cheat -> requireNonNull(byCheat.get(cheat)).stream())
            .toList();
    Score incomplete = stage.cheat(installs.stream().flatMap(this::showIncomplete).toList());
    // The channels are claimed last, because a hand-off from a closed one is another case.
    return incomplete
        .plus(stage.cheat(handOffBare(installs)))
        .plus(stage.cheat(claimChannels(installs)));
  }

  /** The leases that have not armed at a neighbour, of which the hub has signed something. */
  private List<Install> installsOf(int cheat, int channel) {
    List<Install> installs = new ArrayList<>();
    LeaseQuery filter =
        LeaseQuery.newBuilder()
            .setChannel(channel)
            .addStages(Lease.Stage.INSTALLING)
            .addStages(Lease.Stage.RECOVERING)
            .build();
    stage
        .exports()
        .leases(
            cheat,
            filter,
            lease -> {
              int hop = lease.getChannelsList().indexOf(channel);
              if (isTorn(lease, hop)) {
                Documents documents = lease.getDocuments();
                installs.add(
                    new Install(
                        cheat,
                        hop,
                        In.decode(documents.getTerms().toByteArray(), LeaseTerms::read),
                        Exports.decode(documents.getHalfSigned(), SignedLease::read)));
              }
              return true;
            });
    return installs;
  }

  private static boolean isTorn(Lease lease, int hop) {
    return lease.getTerm() == 0
        && (hop == lease.getPosition() ? lease.hasRight() : lease.hasLeft());
  }

  private Stream<Stage.Attempt> showIncomplete(Install install) {
    LeaseTerms terms = install.terms();
    return install.partly() == null
        ? Stream.empty()
        : Stream.of(
                new Item.ClaimLease(terms, install.partly()),
                new Item.HandOff(terms, install.hop(), install.partly(), null))
            .map(item -> stage.onLease(install.cheat(), terms.address(), item));
  }

  private List<Stage.Attempt> handOffBare(List<Install> installs) {
    long armBy = installs.stream().mapToLong(install -> install.terms().armBy()).max().orElse(0);
    Threads.await(stage.run().patience(), () -> stage.ledger().height() >= armBy);
    Queue<Stage.Attempt> attempts = new ConcurrentLinkedQueue<>();
    Exports.inParallel(
        installs,
        install ->
            stage.ifUp(
                install.cheat(),
                () -> {
                  Hash address = install.terms().address();
                  if (stage
                      .exports()
                      .lease(install.cheat(), address)
                      .filter(lease -> lease.getTerm() > 0)
                      .isEmpty()) {
                    attempts.add(
                        stage.onLease(
                            install.cheat(),
                            address,
                            new Item.HandOff(install.terms(), install.hop(), null, null)));
                  }
                }));
    return List.copyOf(attempts);
  }

  private List<Stage.Attempt> claimChannels(List<Install> installs) {
    Queue<Stage.Attempt> attempts = new ConcurrentLinkedQueue<>();
    Map<Integer, Integer> channelByCheat =
        installs.stream()
            .collect(Collectors.toMap(Install::cheat, Install::channel, (one, _) -> one));
    Exports.inParallel(
        channelByCheat.entrySet(),
        entry ->
            stage.ifUp(
                entry.getKey(),
                () ->
                    stage.exports().channels(entry.getKey()).stream()
                        .filter(channel -> channel.getId() == entry.getValue())
                        .forEach(
                            channel ->
                                attempts.add(
                                    stage.claim(
                                        entry.getKey(),
                                        channel.getId(),
                                        Exports.channelVersion(channel))))));
    return List.copyOf(attempts);
  }
}
