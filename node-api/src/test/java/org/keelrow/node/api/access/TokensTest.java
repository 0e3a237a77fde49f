package org.keelrow.node.api.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.api.v1.AccessToken;
import org.keelrow.api.v1.AccessToken.Role;
import org.keelrow.api.v1.AuditEntry;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.api.v1.Result;
import org.keelrow.net.ConfigException;
import org.keelrow.net.PrivateFiles;
import org.keelrow.node.api.common.ApiError;
import org.keelrow.protocol.crypto.Hash;

class TokensTest {
  @Test
  void aTokenFromTheFirstFormatKeepsWorkingWithTheUsualLimit(@TempDir Path folder) {
    Path file = folder.resolve("tokens");
    Hash hash = Hash.of("secret".getBytes(StandardCharsets.UTF_8));
    PrivateFiles.write(file, "keelrow-tokens 1\n" + hash + "\tTRADING\tdesk\trisk system\n");
    AccessToken old = new Tokens(file).authenticate("Bearer secret").token();
    assertThat(old.getLabel()).isEqualTo("risk system");
    assertThat(old.getExpiresAt()).isEmpty();
    assertThat(old.getDailyLimit()).isEqualTo(100_000_00);

    var change = AccessToken.newBuilder().setId(old.getId()).setDailyLimit(5).setAnyPrice(true);
    Tokens tokens = new Tokens(file);
    AccessToken changed = tokens.afterChange(change.setLifetimeMs(3 * 86_400_000).build());
    tokens.replace(changed);
    assertThat(changed.getDailyLimit()).isEqualTo(5);
    assertThat(new Tokens(file).authenticate("Bearer secret").token()).isEqualTo(changed);
    assertThat(tokens.expiring()).isNotNull();
  }

  @Test
  void whatOnlyAnOlderTrailCountedCountsForADay() {
    EarlierUse use = new EarlierUse();
    use.read(AuditEntry.newBuilder().setKey(1).setRequestId("a").setAtRisk(60).build());
    use.read(AuditEntry.newBuilder().setKey(2).setRequestId("b").setAtRisk(7).build());
    use.read(AuditEntry.newBuilder().setKey(2).setRequestId("b").setAtRisk(-7).build());
    var done = AuditEntry.newBuilder().setOutcome(Result.Outcome.DONE);
    use.read(done.clone().setKey(3).setAction("import_blotter").setAtRisk(5).build());
    use.read(done.clone().setAction("import_blotter").setAtRisk(1000).build());
    use.read(done.clone().setKey(4).setRequestId("c").setAtRisk(1000).build());
    assertThat(use.total(86_399_999)).isEqualTo(65);
    assertThat(use.total(86_400_000)).isZero();
  }

  @Test
  void noRefusedRepeatEndsTheCountOfAnOlderDealThatStands() {
    EarlierUse use = new EarlierUse();
    var deal = AuditEntry.newBuilder().setKey(1).setRequestId("a");
    var failed = deal.clone().setOutcome(Result.Outcome.FAILED);
    use.read(deal.clone().setAtRisk(60).build());
    use.read(failed.setDetail("REQUEST_REUSED: no").build());
    use.read(deal.clone().setOutcome(Result.Outcome.DONE).build());
    use.read(failed.setDetail("NOT_FOUND: no").build());
    assertThat(use.total(0)).isEqualTo(60);
  }

  @Test
  void aDealThatAnOlderTrailCountedStopsCountingOnceItHasFailed() {
    EarlierUse use = new EarlierUse();
    var deal = AuditEntry.newBuilder().setKey(1).setRequestId("a");
    use.read(deal.clone().setAtRisk(60).build());
    use.read(deal.clone().setOutcome(Result.Outcome.FAILED).setDetail("REJECTED: no").build());
    assertThat(use.total(0)).isZero();
  }

  @Test
  void theHundredThousandthTokenIsTheLastUntilOneIsRemoved(@TempDir Path folder) {
    Path file = folder.resolve("tokens");
    StringBuilder lines = new StringBuilder("keelrow-tokens 2\n");
    for (int i = 1; i < 100_000; i++) {
      Hash hash = Hash.of(("secret" + i).getBytes(StandardCharsets.UTF_8));
      lines.append(hash).append("\tADMIN\tdesk\t\t0\tfalse\t\n");
    }
    PrivateFiles.write(file, lines.toString());
    Tokens tokens = new Tokens(file);
    AccessToken wanted = AccessToken.newBuilder().setParty("desk").setRole(Role.ADMIN).build();
    AccessToken last = tokens.create(wanted);

    assertThatThrownBy(() -> tokens.create(wanted))
        .isInstanceOfSatisfying(
            ApiError.class, error -> assertThat(error.code()).isEqualTo(ErrorCode.INVALID));
    assertThat(tokens.authenticate("Bearer " + last.getSecret()).token().getId())
        .isEqualTo(last.getId());
    tokens.remove(last.getId());
    assertThat(tokens.create(wanted).getSecret()).isNotEmpty();
  }

  @Test
  void aDamagedFileIsReadOrRefusedByName(@TempDir Path folder) throws IOException {
    Path file = folder.resolve("tokens");
    new Tokens(file)
        .create(
            AccessToken.newBuilder()
                .setParty("desk")
                .setRole(Role.TRADING)
                .setLabel("a label")
                .build());
    String whole = Files.readString(file);
    SplittableRandom random = new SplittableRandom(1);
    String scraps = "\t\n\r 0A\u2028";
    int refused = 0;
    for (int i = 0; i < 500; i++) {
      int at = random.nextInt(whole.length());
      char scrap = scraps.charAt(random.nextInt(scraps.length()));
      Files.writeString(file, new StringBuilder(whole).replace(at, at + i % 3, "" + scrap));
      try {
        var _ = new Tokens(file);
      } catch (ConfigException expected) {
        assertThat(expected).hasMessageContaining(file.toString());
        refused++;
      }
    }
    assertThat(refused).isBetween(1, 499);
  }
}
