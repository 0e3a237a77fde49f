package org.keelrow.ledger.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.server.storage.RaftStorageMetadataFile;
import org.junit.jupiter.api.Test;

class SavedTermTest {
  private static final RaftPeerId SELF = RaftPeerId.valueOf("1");

  private final FileInMemory file = new FileInMemory();
  private final SavedTerm saved = new SavedTerm(file, SELF);

  @Test
  void aTermThatAnElectionIsWritingIsLeftToIt() throws IOException {
    for (int term = 1; term <= 20; term++) {
      saved.keepUpWith(term);
      file.metadata = RaftStorageMetadata.valueOf(term, SELF);
    }

    assertThat(file.writes).isZero();
  }

  @Test
  void aTermThatWasLeftUnsavedIsWrittenWithNoVoteLeftToGive() throws IOException {
    look(10, 3);

    assertThat(file.metadata).isEqualTo(RaftStorageMetadata.valueOf(3, SELF));
    assertThat(file.writes).isOne();
  }

  @Test
  void aWriteThatLosesToASlowElectionBlamesNoDisk() throws IOException {
    file.fails = true;
    look(3, 1);
    file.metadata = RaftStorageMetadata.valueOf(1, SELF);
    look(10, 1);

    assertThat(file.writes).isOne();
  }

  @Test
  void aFileThatTakesNoWriteIsReportedThoughTheTermRises() {
    file.fails = true;

    assertThatIOException()
        .isThrownBy(
            () -> {
              for (int term = 1; term <= 5; term++) {
                saved.keepUpWith(term);
              }
            });
  }

  private void look(int times, long term) throws IOException {
    for (int i = 0; i < times; i++) {
      saved.keepUpWith(term);
    }
  }

  private static final class FileInMemory implements RaftStorageMetadataFile {
    RaftStorageMetadata metadata = RaftStorageMetadata.getDefault();
    boolean fails;
    int writes;

    @Override
    public RaftStorageMetadata getMetadata() {
      return metadata;
    }

    @Override
    public void persist(RaftStorageMetadata next) throws IOException {
      writes++;
      if (fails) {
        throw new IOException("raft-meta.tmp cannot be renamed");
      }
      metadata = next;
    }
  }
}
