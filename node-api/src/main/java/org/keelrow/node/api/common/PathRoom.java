package org.keelrow.node.api.common;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelrow.node.Host;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.ChannelView;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.party.contract.Paths;

/**
 * Whether a path's channels can lock a contract's stakes. A party knows its own channel exactly. Of
 * the others it knows only what the ledger shows, since their balances are private.
 */
public record PathRoom(Host host, Names names, int account, Amounts stakes) {
  boolean hasRoomWith(int hub) {
    return shortage(account, hub, 0) == null;
  }

  /**
   * What each channel lacks, in words.
   *
   * @param interest what the first end locks besides its stake
   */
  public List<String> shortages(List<Integer> hubs, int peer, long interest) {
    List<String> found = new ArrayList<>();
    for (int hop = 0; hop <= hubs.size(); hop++) {
      int left = hop == 0 ? account : hubs.get(hop - 1);
      if (shortage(left, hop == hubs.size() ? peer : hubs.get(hop), interest)
          instanceof String words) {
        found.add(words);
      }
    }
    return found;
  }

  private @Nullable String shortage(int left, int right, long interest) {
    Integer id = host.directory().neighbours(left).get(right);
    Status.Channel channel = id == null ? null : host.directory().channel(id);
    if (channel == null) {
      return null;
    }
    if (left == account && host.views(account).channel(channel.id()) instanceof ChannelView own) {
      long free = own.free() - own.halfSigned();
      return free < stakes.first() + interest
          ? lacks(left, right, "has %s free in", free, stakes.first() + interest)
          : lacks(right, left, "has %s free in", own.peerFree(), stakes.second());
    }
    if (channel.holds() < stakes.total()) {
      return "the channel of %s and %s holds %s, and the stakes are %s"
          .formatted(
              names.nameOf(left),
              names.nameOf(right),
              Amounts.dollars(channel.holds()),
              Amounts.dollars(stakes.total()));
    }
    if (Paths.isFunded(channel, left, stakes)) {
      return null;
    }
    Amounts net = channel.deposited().minus(channel.withdrawn());
    return net.of(channel.sideOf(left)) < stakes.first()
        ? lacks(left, right, "has put only %s into", net.of(channel.sideOf(left)), stakes.first())
        : lacks(
            right, left, "has put only %s into", net.of(channel.sideOf(right)), stakes.second());
  }

  private @Nullable String lacks(int party, int neighbour, String has, long cents, long needed) {
    return cents >= needed
        ? null
        : "%s %s its channel with %s, and must lock %s"
            .formatted(
                names.nameOf(party),
                has.formatted(Amounts.dollars(Math.max(0, cents))),
                names.nameOf(neighbour),
                Amounts.dollars(needed));
  }
}
