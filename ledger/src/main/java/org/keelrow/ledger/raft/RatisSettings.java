package org.keelrow.ledger.raft;

import java.io.File;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.RaftServerConfigKeys.Snapshot;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** Where we depart from Ratis's defaults, and why. */
final class RatisSettings {
  /** Room for a round trip between continents and for a busy machine. */
  static final long ELECTION_MIN_MS = 500;

  /** {@link ElectionTimeout} raises this while disks or links are slow. */
  static final long ELECTION_MAX_MS = 1000;

  private RatisSettings() {}

  static RaftProperties of(Path folder) {
    var settings =
        new RaftProperties() {
          /** Ratis would split the path at a comma, and fill in anything like a variable. */
          @Override
          public List<File> getFiles(String name, List<File> otherwise) {
            return name.equals(RaftServerConfigKeys.STORAGE_DIR_KEY)
                ? List.of(folder.toFile())
                : super.getFiles(name, otherwise);
          }
        };
    RaftConfigKeys.Rpc.setType(settings, new PeerRpcType());
    RaftServerConfigKeys.Rpc.setTimeoutMin(settings, millis(ELECTION_MIN_MS));
    RaftServerConfigKeys.Rpc.setTimeoutMax(settings, millis(ELECTION_MAX_MS));

    // By default a pause of a minute closes the server for good.
    RaftServerConfigKeys.setCloseThreshold(settings, TimeDuration.valueOf(36_500, TimeUnit.DAYS));
    // By default a leader that lost its quorum sits out 10 s, though it may be the only one whose
    // log can win.
    RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(
        settings, millis(ELECTION_MAX_MS));
    // A newcomer starts in no group, so however many there are, they elect nobody.
    RaftServerConfigKeys.LeaderElection.setMemberMajorityAdd(settings, true);
    // Ratis takes a newcomer to have been silent for an election timeout before it is first called.
    RaftServerConfigKeys.setStagingTimeout(
        settings, millis(ElectionTimeout.LONGEST.toMillis() + ELECTION_MAX_MS));
    // Nothing is ever retried under the same id.
    RaftServerConfigKeys.RetryCache.setExpiryTime(settings, millis(1000));

    // Commit marks would double the entries, and a replica waits for a leader at each start anyway.
    Log.setLogMetadataEnabled(settings, false);
    Log.setSegmentSizeMax(settings, SizeInBytes.valueOf("8MB"));
    // Linux caches a file in the pieces in which it was first written, and each sync writes a
    // whole piece. The default's pieces are a megabyte.
    Log.setPreallocatedSize(settings, SizeInBytes.valueOf("32KB"));
    Log.setSegmentCacheNumMax(settings, 2);
    Log.Appender.setSnapshotChunkSizeMax(settings, SizeInBytes.valueOf("2MB"));

    Snapshot.setAutoTriggerEnabled(settings, true);
    // Ratis asks after every entry. Checkpoints decides, and deletes the old snapshot itself.
    Snapshot.setAutoTriggerThreshold(settings, 1);
    Snapshot.setTriggerWhenStopEnabled(settings, false);
    // A replica that is down must not stop the others from purging: it gets a snapshot.
    Log.setPurgeUptoSnapshotIndex(settings, true);
    Log.setPurgeGap(settings, 1);
    return settings;
  }

  private static TimeDuration millis(long millis) {
    return TimeDuration.valueOf(millis, TimeUnit.MILLISECONDS);
  }
}
