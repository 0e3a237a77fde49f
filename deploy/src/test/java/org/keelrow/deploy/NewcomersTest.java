package org.keelrow.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.net.Address;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Identity;

class NewcomersTest {
  @TempDir Path folder;

  @Test
  void aProcessThatCouldNotBeFinishedLeavesNothingInTheWayOfARepeat() throws IOException {
    Path genesis = Files.write(folder.resolve("genesis"), new byte[] {1});
    var replica = new Endpoint(Address.loopback(1), Identity.generate().fingerprint());
    var server = new Blueprint.Server("keeper", Address.loopback(2), null, Resources.LIGHT);
    Site site = new Site(folder.resolve("machine"));

    // With no replica its config, which is written last, is refused.
    assertThatThrownBy(
            () -> new Newcomers(site, new Invitation(genesis, List.of())).addKeeper(server))
        .isInstanceOf(RuntimeException.class);
    assertThat(site.folder().toFile().list()).containsExactly("genesis.bin");

    Endpoint card =
        new Newcomers(site, new Invitation(genesis, List.of(replica))).addKeeper(server);
    assertThat(site.home("keeper").endpoint()).isEqualTo(card);
    assertThat(site.home("keeper").config().genesis()).isEqualTo(site.genesisFile());
  }
}
