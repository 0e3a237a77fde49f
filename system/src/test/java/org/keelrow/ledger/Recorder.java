package org.keelrow.ledger;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.keelrow.ledger.client.Follower;
import org.keelrow.ledger.client.ViewClock;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Status;

/** A follower that remembers what it was told, and when. */
class Recorder implements Follower {
  record Seen(long nanos, Block block) {}

  /** The view at {@code height} was said to be current as of {@code asOfNanos}. */
  record Claim(long asOfNanos, long height) {}

  final List<Seen> seen = new CopyOnWriteArrayList<>();
  final List<Claim> claims = new CopyOnWriteArrayList<>();

  @Override
  public void onBlock(Block block) {
    seen.add(new Seen(ViewClock.now(), block));
  }

  @Override
  public void onCurrent(long asOfNanos) {
    claims.add(new Claim(asOfNanos, height()));
  }

  long height() {
    return seen.isEmpty() ? -1 : seen.getLast().block().height();
  }

  List<Block> blocks() {
    return seen.stream().map(Seen::block).toList();
  }

  <S extends Status> List<S> statuses(Class<S> kind) {
    return blocks().stream()
        .flatMap(block -> block.statuses().stream())
        .filter(kind::isInstance)
        .map(kind::cast)
        .toList();
  }

  /** Waits until the view is known to be current as of now or later. */
  void awaitCurrent() throws Exception {
    long now = ViewClock.now();
    Await.until(
        "a current view", () -> !claims.isEmpty() && claims.getLast().asOfNanos() - now > 0);
  }

  /** The claims that miss a block which this recorder had seen by their time. */
  List<Claim> refuted(List<Claim> others) {
    return others.stream()
        .filter(
            claim ->
                seen.stream()
                    .anyMatch(
                        at ->
                            at.nanos() - claim.asOfNanos() < 0
                                && at.block().height() > claim.height()))
        .toList();
  }
}
