package org.keelrow.drill.acts;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.keelrow.api.v1.Channel;
import org.keelrow.drill.audit.Exports;
import org.keelrow.drill.scenario.Act;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.doc.ChannelVersion;
import org.keelrow.protocol.doc.Cosigned;

/**
 * Claims a hub's channels with the old version that pays the cheat best: the hub or a neighbour.
 */
final class StaleChannels implements Play {
  private final Stage stage;
  private final Act act;
  private final int hub;
  private final Map<Integer, NavigableMap<Long, Cosigned<ChannelVersion>>> versions =
      new HashMap<>();
  private @Nullable List<Status.Channel> chosen;

  StaleChannels(Stage stage, Act act) {
    this.stage = stage;
    this.act = act;
    this.hub = requireNonNull(act.hub());
  }

  /** Both parties hold the same documents, and the hub lists them all in one call. */
  @Override
  public void collect() {
    stage.ifUp(hub, () -> stage.exports().channels(hub).forEach(this::keep));
  }

  /** The channels that will be claimed. They are chosen at the first call. */
  synchronized List<Status.Channel> chosen() {
    if (chosen == null) {
      List<Status.Channel> withHistory =
          stage.channelsOf(hub).stream()
              .filter(channel -> versions.containsKey(channel.id()))
              .toList();
      chosen = stage.share(act, withHistory, Status.Channel::id);
    }
    return chosen;
  }

  @Override
  public Score perform() {
    collect();
    return stage.cheat(chosen().stream().map(this::claim).toList());
  }

  private synchronized void keep(Channel channel) {
    Cosigned<ChannelVersion> signed = Exports.channelVersion(channel);
    if (signed != null) {
      versions
          .computeIfAbsent(channel.getId(), _ -> new TreeMap<>())
          .put(signed.body().number(), signed);
    }
  }

  private synchronized Stage.Attempt claim(Status.Channel channel) {
    int cheat = act.kind() == Act.Kind.HUB_CHEATS ? hub : channel.peerOf(hub);
    ToLongFunction<ChannelVersion> pays =
        version -> version.free(channel.deposited(), channel.withdrawn()).of(channel.sideOf(cheat));
    var known = requireNonNull(versions.get(channel.id()));
    // A claim with no version shows version 0, in which the deposits are all free.
    Cosigned<ChannelVersion> best =
        known.headMap(known.lastKey()).values().stream()
            .max(Comparator.comparingLong(old -> pays.applyAsLong(old.body())))
            .filter(
                old ->
                    pays.applyAsLong(old.body())
                        >= pays.applyAsLong(ChannelVersion.initial(channel.id())))
            .orElse(null);
    return stage.claim(cheat, channel.id(), best);
  }
}
