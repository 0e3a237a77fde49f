package org.keelrow.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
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
  void aLaterChangeWithoutThePreviousIdentityShunsNothing(@TempDir Path folder) throws Exception {
    IdentityFiles files = new IdentityFiles(folder.resolve("identity.pem"));
    Identity.generate().writeSucceeding(Identity.generate(), files.current());
    Identity next = Identity.generate();
    next.write(files.next());

    files.useNext();

    assertThat(Identity.read(files.current()).fingerprint()).isEqualTo(next.fingerprint());
    assertThat(files.isPreviousShunned()).isFalse();
  }
}
