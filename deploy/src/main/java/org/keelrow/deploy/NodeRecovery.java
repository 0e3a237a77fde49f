package org.keelrow.deploy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.client.LastSave;
import org.keelrow.keeper.client.Recovery;
import org.keelrow.keeper.quorum.Membership;
import org.keelrow.net.DataFolder;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.Identity;
import org.keelrow.net.ProcessConfig;
import org.keelrow.net.Transport;
import org.keelrow.node.NodeData;
import org.keelrow.node.api.access.Tokens;

/**
 * Lets a node go on from the best disk that is left, when its keepers cannot vouch for that.
 *
 * @param distrusted keepers that are taken to be absent, whatever they say
 */
public record NodeRecovery(Home node, Collection<Fingerprint> distrusted) {
  /** What each disk holds. It changes nothing, and the node may be running. */
  public Recovery survey() {
    return survey(NodeData::watermarkFromOutside);
  }

  private Recovery survey(Function<NodeData, byte @Nullable []> watermark) {
    ProcessConfig config = node.config();
    NodeData data = new NodeData(config.data());
    LastSave note = LastSave.decode(node.logId(), data.lastSave());
    byte[] believed = (config.standby() == null ? note : note.besideAnotherCopy()).encode();
    var named = Membership.union(config.keepers(), data.formerKeepers());
    try (var transport = new Transport(Identity.read(config.identity()), config.proxy(), 1)) {
      Recovery found =
          Recovery.survey(transport, node.logId(), named, believed, watermark.apply(data));
      for (Fingerprint keeper : distrusted) {
        found = found.without(keeper);
      }
      return found.withoutAbandoned(named);
    }
  }

  /** A new survey, which is refused if consent to the one that was shown does not cover it. */
  public Recovery surveyAgain(Recovery shown) {
    return covered(survey(), shown);
  }

  private static Recovery covered(Recovery now, Recovery shown) {
    if (!now.risksNoMoreThan(shown)) {
      throw new DeployException(
          "The disks have changed meanwhile. Nothing was given up, so run this again.");
    }
    return now;
  }

  /**
   * Lets the node's next start go on as that survey showed. The node must be down, and is kept down
   * for a second look, since things may have changed while its operator thought.
   */
  public void accept(Recovery shown) {
    ProcessConfig config = node.config();
    try (var _ = DataFolder.claim(config.data())) {
      Recovery now = covered(survey(NodeData::watermark), shown);
      if (now.givesUpSaves()) {
        Tokens.renewOperator(config.nodeSettings().tokens());
      }
      new NodeData(config.data()).replaceLastSave(now.decision());
    } catch (IOException e) {
      throw new UncheckedIOException("cannot unlock " + config.data(), e);
    }
  }
}
