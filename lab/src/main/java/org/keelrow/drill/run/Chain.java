package org.keelrow.drill.run;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.keelrow.ledger.client.Follower;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.rules.Curves;

/** The drill's own follower of the ledger. Any thread may ask it. */
public final class Chain implements Follower {
  private final Recorder recorder;
  private final Set<Set<Integer>> claimedPairs = ConcurrentHashMap.newKeySet();
  private final Set<Integer> closedChannels = ConcurrentHashMap.newKeySet();
  private final Map<Integer, Integer> openers = new ConcurrentHashMap<>();
  private final Set<Integer> claimedChannels = ConcurrentHashMap.newKeySet();
  private volatile long height = -1;
  private final int publisher;
  private volatile long lastSeal;

  Chain(Recorder recorder, int publisher) {
    this.publisher = publisher;
    this.recorder = recorder;
  }

  /** The latest block's, or -1 before the first. */
  public long height() {
    return height;
  }

  /** The block in which the publisher last sealed a curve, or 0. */
  public long lastSeal() {
    return lastSeal;
  }

  /** Whether the channel between two parties has had a claim. */
  public boolean isClaimed(int one, int other) {
    return claimedPairs.contains(Set.of(one, other));
  }

  /** The first party of every channel, by its id. */
  public Map<Integer, Integer> openers() {
    return Collections.unmodifiableMap(openers);
  }

  public boolean isClaimed(int channel) {
    return claimedChannels.contains(channel);
  }

  public boolean isClosed(int channel) {
    return closedChannels.contains(channel);
  }

  @Override
  public void onBlock(Block block) {
    long now = System.nanoTime();
    recorder.record(List.of(observer -> observer.onBlock(block, now)));
    for (Status status : block.statuses()) {
      if (status instanceof Status.Fixing fixing
          && fixing.publisher() == publisher
          && fixing.index().equals(Curves.SEAL)) {
        lastSeal = Math.max(lastSeal, fixing.height());
      }
      if (status instanceof Status.Channel channel) {
        openers.putIfAbsent(channel.id(), channel.first());
      }
      if (status instanceof Status.Channel channel && !channel.isUsable()) {
        claimedChannels.add(channel.id());
        claimedPairs.add(Set.of(channel.first(), channel.second()));
        if (channel.closed()) {
          closedChannels.add(channel.id());
        }
      }
    }
    height = block.height();
  }
}
