package org.keelrow.drill.acts;

import static java.util.Objects.requireNonNull;

import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.keelrow.drill.scenario.Act;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.LeaseTerms;

/**
 * A hub empties its fullest channels into the pots of leases that it has made up, so that no true
 * hand-off can draw on them until those pots have gone back.
 */
record ParkDeposits(Stage stage, Act act) implements Play {
  private static final int LEASES_A_CHANNEL = 20;

  @Override
  public Score perform() {
    int hub = requireNonNull(act.hub());
    List<Status.Channel> channels = stage.channelsOf(hub);
    return stage.cheat(
        channels.stream()
            .sorted(
                Comparator.comparingLong(Status.Channel::holds)
                    .reversed()
                    .thenComparingInt(Status.Channel::id))
            .limit((long) Math.ceil(act.share() * channels.size()))
            .flatMap(channel -> park(hub, channel))
            .toList());
  }

  private Stream<Stage.Attempt> park(int hub, Status.Channel channel) {
    long leases = Math.max(LEASES_A_CHANNEL, Math.ceilDiv(channel.holds(), LeaseTerms.MAX_TOTAL));
    long total = channel.holds() / leases;
    Hash contract = Hash.of(("parked at " + act.atS()).getBytes(StandardCharsets.UTF_8));
    List<Integer> path =
        List.of(hub, channel.peerOf(hub), stage.run().market().roster().publisher());
    return LongStream.range(0, total == 0 ? 0 : leases)
        .mapToObj(
            nonce -> {
              LeaseTerms terms =
                  new LeaseTerms(
                      contract,
                      path,
                      List.of(channel.id(), channel.id() + 1),
                      new Amounts(total, 0),
                      0,
                      nonce);
              stage.misconduct().invents(terms.address(), total);
              return stage.handOffFast(hub, terms, 0);
            });
  }
}
