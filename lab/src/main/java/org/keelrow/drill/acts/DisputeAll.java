package org.keelrow.drill.acts;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import org.keelrow.drill.run.Requests;
import org.keelrow.drill.run.Run;
import org.keelrow.drill.run.Threads;
import org.keelrow.drill.scenario.Act;
import org.keelrow.protocol.chain.Status;

/**
 * Tells each neighbour of a hub to close its channel with it. The nodes hand off by themselves.
 *
 * @param rivals stale claims that are due at about the same time, whose channels it leaves alone
 */
record DisputeAll(Stage stage, Act act, List<StaleChannels> rivals) implements Play {
  @Override
  public Score perform() {
    int hub = requireNonNull(act.hub());
    Run run = stage.run();
    List<Status.Channel> chosen = stage.share(act, stage.channelsOf(hub), Status.Channel::id);
    Set<Integer> left =
        rivals.stream()
            .flatMap(rival -> rival.chosen().stream())
            .map(Status.Channel::id)
            .collect(Collectors.toSet());
    chosen.stream()
        .filter(channel -> !left.contains(channel.id()))
        .forEach(
            channel -> {
              var _ =
                  run.execute(
                      channel.peerOf(hub),
                      Requests.closeChannel(channel.id(), "disputing the hub"),
                      null);
            });
    IntSupplier unclaimed =
        () ->
            (int)
                chosen.stream()
                    .filter(channel -> stage.ledger().channel(channel.id()).isUsable())
                    .count();
    Threads.await(run.patience(), () -> unclaimed.getAsInt() == 0);
    return new Score(chosen.size(), chosen.size() - unclaimed.getAsInt());
  }
}
