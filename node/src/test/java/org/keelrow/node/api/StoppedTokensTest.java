package org.keelrow.node.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.api.v1.AccessToken;

class StoppedTokensTest {
  @Test
  void aRevocationThatNoKeeperHasOutlastsARestart(@TempDir Path folder) {
    Path file = folder.resolve("tokens");
    Tokens tokens = new Tokens(file);
    var wanted = AccessToken.newBuilder().setParty("desk").setRole(AccessToken.Role.ADMIN);
    String id = tokens.create(wanted.build()).getId();
    tokens.stop(id);

    Tokens restarted = new Tokens(file);
    assertThat(restarted.byId().values()).singleElement().matches(Caller::isStopped);
    var renewal = AccessToken.newBuilder().setId(id).setLifetimeMs(60_000).build();
    assertThatThrownBy(() -> restarted.afterChange(renewal)).hasMessageContaining("revoked");
  }
}
