package org.keelrow.node.api.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.keelrow.api.KeelrowClient;
import org.keelrow.api.v1.AccessToken;
import org.keelrow.api.v1.AccessToken.Role;
import org.keelrow.api.v1.AuditEntry;
import org.keelrow.api.v1.AuditPage;
import org.keelrow.api.v1.AuditQuery;
import org.keelrow.api.v1.BlotterUpload;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.Result;
import org.keelrow.api.v1.Result.Outcome;
import org.keelrow.node.api.ScriptedApiTestBase;

/** What tokens did, and when they end. */
@Timeout(60)
class AuditTest extends ScriptedApiTestBase {
  @Test
  void theTrailSaysWhoDidWhatAndOutlastsARestart() throws Exception {
    AccessToken admin = token("alice", Role.ADMIN);
    Request.Builder policy = Request.newBuilder().setRequestId("p");
    policy.getSetPolicyBuilder().setMaxRatePpm(90_000);
    var calls = client(admin.getSecret()).calls();
    calls.execute(policy.build());
    calls.execute(policy.setWaitMs(9000).build());
    calls.execute(mark("").build());
    operator.calls().execute(policy.setParty("bob").build());
    stop();
    assertThat(host.trail.batches.toString())
        .contains(admin.getId())
        .doesNotContain(admin.getSecret());
    start();
    Request.Builder transfer = Request.newBuilder().setRequestId("t");
    transfer.getTransferBuilder().setTo("bob").setAmount(5);
    client(admin.getSecret()).calls().execute(transfer.build());

    List<AuditEntry> trail = trail(client(admin.getSecret()));
    Outcome asked = Outcome.OUTCOME_UNSPECIFIED;
    assertThat(trail)
        .extracting(AuditEntry::getToken, AuditEntry::getAction, AuditEntry::getOutcome)
        .containsExactly(
            tuple("operator", "create_token", Outcome.DONE),
            tuple(admin.getId(), "set_policy", asked),
            tuple(admin.getId(), "set_policy", Outcome.DONE),
            tuple(admin.getId(), "updates", asked),
            tuple(admin.getId(), "transfer", asked),
            tuple(admin.getId(), "transfer", Outcome.DONE));
    assertThat(trail.get(1).getRequest().getSetPolicy().getMaxRatePpm()).isEqualTo(90_000);
    assertThat(trail(operator)).hasSize(8);
    assertRefused(
        ErrorCode.FORBIDDEN, () -> trail(client(token("alice", Role.TRADING).getSecret())));
  }

  @Test
  void overItsQuotaANodeKeepsItsTrailForCommandsThatMoveMoney() {
    host.overQuota = true;
    Request.Builder large = Request.newBuilder().setParty("alice");
    for (int i = 0; i < 5000; i++) {
      large
          .getPostFixingsBuilder()
          .addValuesBuilder()
          .setIndex("index-" + i)
          .setDate("2020-01-06")
          .setValue(0);
    }
    for (int sent = 0;
        operator.calls().execute(large.setRequestId("r" + sent).build()).getCode()
            != ErrorCode.OVERLOADED;
        sent++) {
      assertThat(sent).isLessThan(20);
    }

    Request.Builder small = Request.newBuilder().setParty("alice").setRequestId("s");
    small.getOpenChannelBuilder().setPeer("bob").setDeposit(5);
    assertThat(operator.calls().execute(small.build()).getDetail()).contains("quota");
    Request.Builder transfer = Request.newBuilder().setParty("alice").setRequestId("t");
    transfer.getTransferBuilder().setTo("bob").setAmount(5);
    assertThat(operator.calls().execute(transfer.build()).getOutcome()).isEqualTo(Outcome.DONE);
  }

  @Test
  @Timeout(30)
  void aPaymentsCountDoesNotWaitForTheMinute() throws InterruptedException {
    Request.Builder pay = mark("alice");
    pay.getUpdateBuilder().getOperationBuilder().setPay(4711);
    operator.calls().execute(pay.build());
    while (!host.trail.batches.toString().contains("1 payments of 4711 cents")) {
      Thread.sleep(50);
    }
  }

  @Test
  void overItsQuotaANodeImportsNoBlotter() {
    host.overQuota = true;
    var upload = BlotterUpload.newBuilder().setParty("alice").build();

    assertThatThrownBy(() -> operator.calls().importBlotter(upload)).hasMessageContaining("quota");
  }

  @Test
  void aTokenExpiresAlsoOnItsOpenStreamsUntilItIsExtended() throws Exception {
    AccessToken token = token("alice", Role.TRADING);
    assertThat(token.getExpiresAt()).isNotEmpty();
    KeelrowClient trader = client(token.getSecret());
    Collector stream = new Collector();
    trader.stream(stream).send(List.of(mark("").build()));
    stream.results.take();

    var change = AccessToken.newBuilder().setId(token.getId());
    operator.calls().updateToken(change.setLifetimeMs(1).build());
    assertThat(stream.end.get()).isEqualTo(ErrorCode.UNAUTHENTICATED);
    assertRefused(ErrorCode.UNAUTHENTICATED, () -> trader.calls().execute(mark("").build()));
    operator.calls().updateToken(change.setLifetimeMs(0).build());
    assertThat(trader.calls().execute(mark("").build()).getOutcome()).isEqualTo(Outcome.DONE);
  }

  @Test
  @Timeout(350)
  void aTokenThatHasFilledItsDaysTrailIsRefusedAlsoAfterARestartAndOthersGoOn()
      throws InterruptedException {
    // The day must not end during the test.
    while (LocalTime.now(ZoneOffset.UTC).isAfter(LocalTime.of(23, 57))) {
      Thread.sleep(1000);
    }
    String secret = token("alice", Role.ADMIN).getSecret();
    KeelrowClient client = client(secret);
    int fitting = 0;
    for (long bytes = 0; bytes <= 63 << 20; bytes += largePost(0).getSerializedSize()) {
      assertThat(client.calls().execute(largePost(fitting++)).getOutcome()).isEqualTo(Outcome.DONE);
      writeTheTrail();
    }
    Result result;
    do {
      result = client.calls().execute(largePost(fitting++));
      writeTheTrail();
    } while (result.getOutcome() == Outcome.DONE && fitting < 300);
    assertThat(result.toString()).contains("OVERLOADED", "has filled its 64 MiB");

    stop();
    start();
    writeTheTrail();
    assertThat(client(secret).calls().execute(largePost(1000)).toString())
        .contains("has filled its 64 MiB");
    var other = client(token("alice", Role.ADMIN).getSecret()).calls();
    assertThat(other.execute(largePost(1001)).getOutcome()).isEqualTo(Outcome.DONE);
  }

  /** A look at the trail first writes it. */
  private void writeTheTrail() {
    operator.calls().listAudit(AuditQuery.newBuilder().setPageSize(1).build());
  }

  private static Request largePost(int number) {
    Request.Builder request = Request.newBuilder().setRequestId("post" + number);
    for (int i = 0; i < 5000; i++) {
      request
          .getPostFixingsBuilder()
          .addValuesBuilder()
          .setIndex("x".repeat(27) + i)
          .setDate("2020-01-02")
          .setValue(100);
    }
    return request.build();
  }

  private static List<AuditEntry> trail(KeelrowClient client) {
    List<AuditEntry> all = new ArrayList<>();
    AuditQuery.Builder query = AuditQuery.newBuilder().setPageSize(2);
    do {
      AuditPage page = client.calls().listAudit(query.build());
      all.addAll(page.getEntriesList());
      query.setPageToken(page.getNextPageToken());
    } while (!query.getPageToken().isEmpty());
    return all;
  }
}
