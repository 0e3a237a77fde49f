package org.keelrow.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.keeper.client.Start;
import org.keelrow.keeper.quorum.Position;

class RestoredNoteTest {
  private static final long HOUR = 3_600_000;

  @TempDir Path folder;

  @Test
  void aRestoreReplacesNoCopyThatHasStartedSince() {
    NodeData data = new NodeData(folder);
    assertThat(data.toReplace()).rejects(epochIn(-HOUR));

    data.noteRestored(0);

    assertThat(data.toReplace()).accepts(0, epochIn(-HOUR)).rejects(epochIn(HOUR));
  }

  @Test
  void itReplacesTheCopyThatItSawWhateverThatOnesClockSays() {
    NodeData data = new NodeData(folder);
    long seen = epochIn(HOUR);

    data.noteRestored(seen);

    assertThat(data.toReplace()).accepts(seen).rejects(epochIn(2 * HOUR));
  }

  private static long epochIn(long millis) {
    long first = Position.FIRST_SEALED_EPOCH;
    return first + ((System.currentTimeMillis() + millis - Start.millisOf(first)) << 20);
  }
}
