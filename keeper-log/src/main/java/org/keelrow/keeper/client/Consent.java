package org.keelrow.keeper.client;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.quorum.Membership;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;

/**
 * An operator's yes to a {@link Recovery}, in the process that it was given to. It is for the disks
 * that were shown, and a keeper cannot change its disk without ending its connections. So the
 * command offers it, the start connects, and the command confirms it only if its own connections
 * from the survey are still open. It ends when one of the start's does, however long it hangs.
 */
public final class Consent {
  /** What the command is told. */
  public enum Stage {
    NONE,
    OFFERED,
    CONNECTED,
    CONFIRMED
  }

  /** A start does not wait longer for a command that may have been killed. */
  private static final Duration OFFER_LASTS = Duration.ofSeconds(15);

  private final Consumer<@Nullable LastSave> holder;
  private final LongSupplier nanos;
  private final Map<Fingerprint, Object> connections = new HashMap<>();
  private @Nullable LastSave decision;
  private Stage stage = Stage.NONE;
  private long offeredAt;

  /**
   * @param holder shows the start a decision in place of the disk's note, or with null no longer
   */
  public Consent(Consumer<@Nullable LastSave> holder, LongSupplier nanos) {
    this.holder = holder;
    this.nanos = nanos;
  }

  static Consent none() {
    return new Consent(_ -> {}, System::nanoTime);
  }

  /** It is to be repeated until the start has connected. */
  public synchronized Stage offer(LastSave offered) {
    if (!offered.equals(decision)) {
      decision = offered;
      stage = Stage.OFFERED;
      holder.accept(offered);
    }
    offeredAt = nanos.getAsLong();
    return stage;
  }

  public synchronized Stage confirm(LastSave offered) {
    if (!offered.equals(decision)) {
      return Stage.NONE;
    }
    stage = stage == Stage.CONNECTED ? Stage.CONFIRMED : stage;
    return stage;
  }

  public synchronized boolean isHeld() {
    return decision != null;
  }

  /** The start is over. */
  public synchronized void end() {
    decision = null;
    stage = Stage.NONE;
    connections.clear();
    holder.accept(null);
  }

  /**
   * Whether a start may take a step, by a note that it has read before this call.
   *
   * @param keepers all that it asks
   * @param wanted those of its config
   * @param open its connections now, by keeper
   * @throws StartRefused if the consent has just ended
   */
  synchronized boolean allows(
      List<Endpoint> keepers, List<Endpoint> wanted, Map<Fingerprint, ?> open) {
    if (decision == null) {
      return true;
    }
    List<Fingerprint> lost = decision.lost();
    connections.keySet().removeAll(lost);
    boolean areAllOpen = true;
    for (Endpoint each : keepers) {
      Fingerprint keeper = each.fingerprint();
      Object now = open.get(keeper);
      if (connections.get(keeper) instanceof Object before && !before.equals(now)) {
        throw withdraw("a keeper's connection has ended since, so its disk may be another");
      } else if (!lost.contains(keeper) && now == null) {
        areAllOpen = false;
      } else if (!lost.contains(keeper)) {
        connections.put(keeper, now);
      }
    }
    if (stage != Stage.CONFIRMED && nanos.getAsLong() - offeredAt > OFFER_LASTS.toNanos()) {
      throw withdraw("the command did not finish");
    }
    if (stage == Stage.CONFIRMED
        && decision.hasLostMostOf(new Membership(wanted))
        && keepers.stream().map(Endpoint::fingerprint).allMatch(open::containsKey)) {
      throw withdraw("the keepers that it declared lost are back");
    }
    stage = stage == Stage.OFFERED && areAllOpen ? Stage.CONNECTED : stage;
    return stage == Stage.CONFIRMED;
  }

  private StartRefused withdraw(String why) {
    end();
    return new StartRefused("the yes to keelrow recover no longer holds, as " + why);
  }
}
