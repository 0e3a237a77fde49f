package org.keelrow.deploy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.client.KeeperCalls;
import org.keelrow.keeper.client.LastSave;
import org.keelrow.keeper.client.Recovery;
import org.keelrow.keeper.quorum.Membership;
import org.keelrow.net.DataFolder;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.Identity;
import org.keelrow.net.Monitor;
import org.keelrow.net.Problem;
import org.keelrow.net.ProcessConfig;
import org.keelrow.net.Transport;
import org.keelrow.node.NodeData;
import org.keelrow.node.Permissions;
import org.keelrow.node.Permissions.Answer;
import org.keelrow.node.api.access.Tokens;

/**
 * Lets a node go on from the best disk that is left, when its keepers cannot vouch for that.
 *
 * @param distrusted keepers that are taken to be absent, whatever they say
 */
public record NodeRecovery(Home node, Collection<Fingerprint> distrusted) {
  private static final Duration START_PATIENCE = Duration.ofMinutes(2);
  private static final Duration POLL = Duration.ofMillis(100);

  /** What each disk holds. It changes nothing, and the node may be running. */
  public Recovery survey() {
    try (var transport = transport();
        var calls = new KeeperCalls(transport, node.logId())) {
      Recovery found = survey(calls, NodeData::watermarkFromOutside);
      boolean isSuperseded =
          Monitor.ask(node.config())
              .filter(report -> report.problems().contains(Problem.SUPERSEDED))
              .isPresent();
      return isSuperseded ? found.superseded() : found;
    }
  }

  private Transport transport() {
    ProcessConfig config = node.config();
    return new Transport(Identity.read(config.identity()), config.proxy(), 1);
  }

  private Recovery survey(KeeperCalls calls, Function<NodeData, byte @Nullable []> watermark) {
    ProcessConfig config = node.config();
    NodeData data = new NodeData(config.data());
    LastSave note = LastSave.decode(node.logId(), data.lastSave()).withoutPermission();
    byte[] believed = (config.standby() == null ? note : note.besideAnotherCopy()).encode();
    var named = Membership.union(config.keepers(), data.formerKeepers());
    Recovery found =
        Recovery.survey(calls::ask, node.logId(), named, believed, watermark.apply(data));
    for (Fingerprint keeper : distrusted) {
      found = found.without(keeper);
    }
    return found.withoutAbandoned(named);
  }

  /** A new survey, which is refused if consent to the one that was shown does not cover it. */
  public Recovery surveyAgain(Recovery shown) {
    return covered(survey(), shown);
  }

  private static Recovery covered(Recovery now, Recovery shown) {
    if (!now.risksNoMoreThan(shown)) {
      throw changed();
    }
    return now;
  }

  private static DeployException changed() {
    return new DeployException(
        "The disks have changed meanwhile. Nothing was given up, so run this again.");
  }

  /**
   * Lets the node go on as that survey showed. It must be down, and is kept down for a second look,
   * since things may have changed while its operator thought.
   *
   * @param start starts it. Only that process gets the yes.
   */
  public void accept(Recovery shown, Runnable start) {
    ProcessConfig config = node.config();
    try (var transport = transport();
        var calls = new KeeperCalls(transport, node.logId())) {
      Recovery now;
      try (var _ = DataFolder.claim(config.data())) {
        Recovery found = survey(calls, NodeData::watermark);
        // Only a running node can tell.
        now = covered(shown.isSuperseded() ? found.superseded() : found, shown);
        if (now.givesUpSaves()) {
          Tokens.renewOperator(config.nodeSettings().tokens());
        }
      } catch (IOException e) {
        throw new UncheckedIOException("cannot unlock " + config.data(), e);
      }
      start.run();
      tell(now, calls);
    }
  }

  /** This is the command's side of a {@link org.keelrow.keeper.client.Consent}. */
  private void tell(Recovery accepted, KeeperCalls calls) {
    ProcessConfig config = node.config();
    long started = System.nanoTime();
    while (System.nanoTime() - started < START_PATIENCE.toNanos()) {
      Answer answer = Permissions.offer(config, accepted.decision(), accepted.isSuperseded());
      if (answer == Answer.CONNECTED) {
        if (calls.ask(accepted.present()).stream().anyMatch(disk -> disk.summary() == null)) {
          throw changed();
        }
        answer = Permissions.confirm(config, accepted.decision());
      }
      if (answer == Answer.CONFIRMED || answer == Answer.NEEDLESS) {
        return;
      }
      LockSupport.parkNanos(POLL.toNanos());
    }
    throw new DeployException(
        node.name()
            + " has not started, or cannot reach its keepers. Nothing was given up, so see 'keelrow"
            + " status', and run this again.");
  }
}
