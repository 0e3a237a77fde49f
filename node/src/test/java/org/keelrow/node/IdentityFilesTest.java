package org.keelrow.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.net.Identity;

class IdentityFilesTest {
  @Test
  void aRepeatOfAChangeRemembersThatThePreviousIdentityWasMovedAway(@TempDir Path folder)
      throws Exception {
    IdentityFiles files = new IdentityFiles(folder.resolve("identity.pem"));
    Identity.generate().write(files.previous());
    Identity.generate().write(files.next());
    files.useNext();
    Files.move(files.previous(), folder.resolve("moved"));

    files.useNext();

    assertThat(files.isPreviousShunned()).isTrue();
  }

  @Test
  void anEarlierChangeLeavesNoIdentityOrWaiverForALaterOne(@TempDir Path folder) throws Exception {
    IdentityFiles files = new IdentityFiles(folder.resolve("identity.pem"));
    Identity first = Identity.generate();
    Identity lost = Identity.generate();
    first.write(files.previous());
    lost.write(files.next());
    files.noteListed(List.of(first.fingerprint()));
    Files.createFile(files.acceptLoss());
    Identity latest = Identity.generate();
    latest.writeSucceeding(null, List.of(lost.fingerprint()), files.current());

    files.recoverChange();

    assertThat(files.isChangingTo(latest)).isTrue();
    assertThat(files.previous()).doesNotExist();
    assertThat(files.acceptLoss()).doesNotExist();
    assertThat(files.wasSuperseded(first.fingerprint())).isTrue();
    assertThat(files.wasSuperseded(lost.fingerprint())).isFalse();
    assertThat(files.earlier()).contains(lost.fingerprint());
  }

  @Test
  void aBackupFromAnEarlierChangeDoesNotDisplaceALaterOne(@TempDir Path folder) {
    IdentityFiles files = new IdentityFiles(folder.resolve("identity.pem"));
    Identity restored = Identity.generate();
    restored.writeSucceeding(Identity.generate(), List.of(), files.current());
    files.noteEarlier(List.of(restored.fingerprint()));
    Identity latest = Identity.generate();
    latest.write(files.next());

    files.recoverChange();

    assertThat(files.isChangingTo(latest)).isTrue();
  }

  @Test
  void aLaterChangeWithoutThePreviousIdentityShunsNothing(@TempDir Path folder) throws Exception {
    IdentityFiles files = new IdentityFiles(folder.resolve("identity.pem"));
    Identity.generate().writeSucceeding(Identity.generate(), List.of(), files.current());
    Identity next = Identity.generate();
    next.write(files.next());

    files.useNext();

    assertThat(Identity.read(files.current()).fingerprint()).isEqualTo(next.fingerprint());
    assertThat(files.isPreviousShunned()).isFalse();
  }
}
