package org.keelrow.node.api.commands;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.keelrow.api.CommandStream;
import org.keelrow.api.v1.AccessToken.Role;
import org.keelrow.api.v1.AuditEntry;
import org.keelrow.api.v1.AuditQuery;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.Result;
import org.keelrow.api.v1.Result.Outcome;
import org.keelrow.node.api.ScriptedApiTestBase;
import org.keelrow.node.api.ScriptedHost;
import org.keelrow.node.api.access.Access;
import org.keelrow.node.api.common.ApiError;
import org.keelrow.node.api.common.Names;
import org.keelrow.node.api.common.Tries;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.party.core.Requests;
import org.keelrow.protocol.store.Records;

/** A request id has one entry, which every try joins. */
@Timeout(120)
class RepeatsTest extends ScriptedApiTestBase {
  @Test
  void repeatsJoinTheFirstTryUnderAnyTokenAndOnAStream() throws Exception {
    host.script = _ -> null;
    assertThat(execute(transfer().setWaitMs(1)).getOutcome()).isEqualTo(Outcome.PENDING);
    Collector repeats = new Collector();
    client(token("alice", Role.ADMIN).getSecret()).stream(repeats)
        .send(List.of(transfer().setWaitMs(900_000).build(), transfer().setWaitMs(-1).build()));
    assertThat(repeats.results.take().getOutcome()).isEqualTo(Outcome.PENDING);

    host.submitted.remove().callback().accept(Reply.Done.with(7));
    assertThat(repeats.results.take().getNumber()).isEqualTo(7);
    assertThat(host.submitted).isEmpty();
    assertThat(entriesOf("transfer")).hasSize(2);
  }

  @Test
  void anotherRequestUnderTheIdDoesNotJoinIt() {
    host.script = _ -> null;
    execute(transfer().setWaitMs(1));
    Request.Builder other = transfer().setWaitMs(1);
    other.getTransferBuilder().setAmount(6);
    execute(other);
    assertThat(host.submitted).hasSize(2);
  }

  @Test
  void aFlawOfOneTryIsSavedIfTheIdIsNewAndWithheldIfNot() {
    assertThat(execute(transfer().setRequestId("new").setSeenVersion(-1)).getOutcome())
        .isEqualTo(Outcome.FAILED);
    assertThat(host.submitted.remove().command()).isInstanceOf(Command.Refuse.class);

    host.script = _ -> null;
    execute(transfer().setWaitMs(1));
    Result repeat = execute(transfer().setSeenVersion(-1));
    assertThat(repeat.getOutcome()).isEqualTo(Outcome.PENDING);
    assertThat(repeat.getCode()).isEqualTo(ErrorCode.INVALID);
  }

  @Test
  void aTokenThatEndsFailsNoRequest() {
    var refusals = new Refusals(new Access(host, new Names(host.directory())), new Tries<>());
    var ended = new ApiError(ErrorCode.UNAUTHENTICATED, "the token has been revoked");
    assertThat(refusals.word(Result.newBuilder(), ended).getOutcome()).isEqualTo(Outcome.PENDING);
  }

  @Test
  void aTryThatIsTurnedAwayLeavesNoEntryInTheTrail() {
    host.script = _ -> Reply.Failed.untaken("busy", 1000);
    assertThat(execute(open()).getRetryAfterMs()).isPositive();
    assertThat(entriesOf("open")).isEmpty();
  }

  @Test
  void moreRequestsThanTheTrailRemembersAreWrittenOnceWhileTheyArePending() throws Exception {
    List<Request> pending =
        IntStream.range(0, 11_000).mapToObj(n -> transfer().setRequestId("r" + n).build()).toList();
    host.script = _ -> Reply.Pending.APPROVAL;
    for (Request request : pending) {
      long id = Requests.idOf(ScriptedHost.ALICE, request.getRequestId());
      long digest = Requests.digestOf(new Command.Transfer(ScriptedHost.BOB, 5));
      host.values.put(
          new Blob(Records.key(ScriptedHost.ALICE, Records.Kind.REQUEST, id)),
          Records.begin(null).i64(digest).count(1).u8(0).flag(false).toBytes());
    }
    Collector results = new Collector();
    CommandStream stream = operator.stream(results);
    for (int round = 0; round < 2; round++) {
      for (int from = 0; from < pending.size(); from += 1000) {
        stream.send(pending.subList(from, from + 1000));
        for (int n = 0; n < 1000; n++) {
          assertThat(results.results.take().getCode()).isEqualTo(ErrorCode.NO_ERROR);
        }
      }
    }
    assertThat(entriesOf("transfer")).hasSize(pending.size());
  }

  @Test
  void anAsksLifetimeRunsFromATryThatWasTurnedAway() {
    long blockMs = host.network().params().blockMs();
    Request.Builder open = open().setAskLifetimeMs(10 * blockMs);
    host.script = _ -> Reply.Failed.untaken("busy", 1000);
    execute(open);
    host.height += 4;
    execute(open);
    assertThat(host.submitted)
        .extracting(sent -> ((Command.Open) sent.command()).scope().lifetimeMs())
        .containsExactly(10 * blockMs, 6 * blockMs);
  }

  @Test
  void aWithdrawalFindsAnAskThatWaitsOrWasTurnedAway() {
    for (boolean waits : List.of(true, false)) {
      host.script = _ -> waits ? null : Reply.Failed.untaken("busy", 1000);
      String contract = execute(open().setRequestId("open " + waits).setWaitMs(1)).getId();
      host.submitted.clear();
      Request.Builder withdraw = Request.newBuilder().setParty("alice").setWaitMs(1);
      withdraw.setRequestId("back " + waits).getWithdrawAskBuilder().setContract(contract);
      execute(withdraw);
      assertThat(((Command.WithdrawAsk) host.submitted.remove().command()).waiting())
          .extracting(Command.WithdrawAsk.Waiting::requestId)
          .containsExactly("open " + waits);
    }
  }

  @Test
  void theClientLetsNoRequestBeDroppedOfWhichATryWasTaken() {
    AtomicInteger tries = new AtomicInteger();
    host.script =
        _ ->
            tries.getAndIncrement() == 0
                ? new Reply.Pending("the payee")
                : Reply.Failed.untaken("busy", 100_000);
    Result last = operator.execute(transfer().build(), Duration.ofMinutes(1));
    assertThat(last.getCode()).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(last.getRetryAfterMs()).isZero();
  }

  private Result execute(Request.Builder request) {
    return operator.calls().execute(request.build());
  }

  private static Request.Builder transfer() {
    Request.Builder request = Request.newBuilder().setParty("alice").setRequestId("r");
    request.getTransferBuilder().setTo("bob").setAmount(5);
    return request;
  }

  private List<AuditEntry> entriesOf(String action) {
    var _ = operator.calls().listAudit(AuditQuery.getDefaultInstance());
    return host.trail.batches.stream()
        .flatMap(batch -> batch.entries().stream())
        .filter(entry -> entry.getAction().equals(action))
        .toList();
  }
}
