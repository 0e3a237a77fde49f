package org.keelrow.deploy.whole;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.keelrow.deploy.whole.OneJvmNetwork.await;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelrow.api.KeelrowClient;
import org.keelrow.api.v1.AccessToken;
import org.keelrow.api.v1.AccessToken.Role;
import org.keelrow.api.v1.NodeQuery;
import org.keelrow.api.v1.TokenId;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.store.Records;

/** A backup of a node's token files undoes no change that was made since. */
class OldTokenFilesOnNetworkTest extends ApiOnNetworkTestBase {
  @Test
  void revocationsAndLowerLimitsOutlastARestore() throws Exception {
    AccessToken admin = create(Role.ADMIN);
    AccessToken monitor = create(Role.MONITOR);
    AccessToken trader = create(Role.TRADING);
    byte[] backup = Files.readAllBytes(tokensFile());
    calls("alice").revokeToken(TokenId.newBuilder().setId(admin.getId()).build());
    calls("alice").revokeToken(TokenId.newBuilder().setId(monitor.getId()).build());
    calls("alice")
        .updateToken(AccessToken.newBuilder().setId(trader.getId()).setDailyLimit(5).build());

    Files.write(tokensFile(), backup);
    restart("alice", true);
    assertRefused(admin.getSecret());
    assertRefused(monitor.getSecret());
    assertThat(self(trader.getSecret()).getDailyLimit()).isEqualTo(5);
  }

  /** A new standby's file is such a backup, taken before the node knows of it. */
  @Test
  void aTokenThatIsNewerThanTheFileOutlastsARestore() throws Exception {
    AccessToken older = create(Role.READ_ONLY);
    byte[] backup = Files.readAllBytes(tokensFile());
    AccessToken newer = create(Role.ADMIN);
    AccessToken revoked = create(Role.ADMIN);
    calls("alice").revokeToken(TokenId.newBuilder().setId(revoked.getId()).build());

    Files.write(tokensFile(), backup);
    restart("alice", true);
    assertThat(self(older.getSecret()).getId()).isEqualTo(older.getId());
    assertThat(self(newer.getSecret()).getId()).isEqualTo(newer.getId());
    assertRefused(revoked.getSecret());
  }

  @Test
  void anOperatorsTokenThatWasReplacedStaysSo() throws Exception {
    Path file = tokensFile().resolveSibling("operator.token");
    String leaked = network.home("alice").operatorToken();
    await("the token to be on record", () -> !notes().isEmpty());
    List<Blob> before = notes();
    Files.delete(file);
    restart("alice", false);
    await("its successor to be on record", () -> notes().size() > before.size());
    String successor = network.home("alice").operatorToken();

    Files.writeString(file, leaked);
    restart("alice", true);
    assertRefused(leaked);
    assertThat(self(successor).getRole()).isEqualTo(Role.OPERATOR);
    assertThat(self(network.home("alice").operatorToken()).getRole()).isEqualTo(Role.OPERATOR);
  }

  /** As in a backup from before the node first served. */
  @Test
  void anOperatorsTokenThatTheLogNeverHadRevokesNoLaterOne() throws Exception {
    await("the token to be on record", () -> !notes().isEmpty());
    String latest = network.home("alice").operatorToken();
    String early = "e".repeat(64);

    Files.writeString(tokensFile().resolveSibling("operator.token"), early);
    Files.deleteIfExists(tokensFile().resolveSibling("operator.replaces"));
    restart("alice", true);

    assertRefused(early);
    assertThat(self(latest).getRole()).isEqualTo(Role.OPERATOR);
  }

  private static List<Blob> notes() {
    List<Blob> notes = new ArrayList<>();
    byte[] prefix = Records.prefix(Records.LOG_ACCOUNT, Records.Kind.TOKEN_USE);
    network.node("alice").store().scan(prefix, prefix, (_, note) -> notes.add(new Blob(note)));
    return notes;
  }

  private static AccessToken create(Role role) {
    return calls("alice").createToken(AccessToken.newBuilder().setRole(role).build());
  }

  private static Path tokensFile() {
    return network.home("alice").config().nodeSettings().tokens();
  }

  private static AccessToken self(String secret) {
    return new KeelrowClient(address("alice"), secret)
        .calls()
        .getNode(NodeQuery.getDefaultInstance())
        .getCaller();
  }

  private static void assertRefused(String secret) {
    assertThatThrownBy(() -> self(secret)).hasMessageContaining("UNAUTHENTICATED");
  }
}
