package org.keelrow.ledger.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CheckpointsTest {
  @Test
  void oneIsDueAfterSecondsOfWorkHoweverShortTheLog(@TempDir Path folder) {
    var checkpoints =
        new Checkpoints(
            folder, 20_000, new Digests(), new Standing(0, () -> List.of(List.of(0, 1, 2))));
    checkpoints.restored(new SingleFileSnapshotInfo(new FileInfo(folder, null), 1, 7), true);
    checkpoints.worked(Duration.ofSeconds(3).toNanos());
    assertThat(checkpoints.dueAfter()).isEqualTo(Checkpoints.NONE);
    checkpoints.worked(Duration.ofSeconds(2).toNanos());
    assertThat(checkpoints.dueAfter()).isEqualTo(7);
    checkpoints.close();
  }
}
