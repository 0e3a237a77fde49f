package org.keelrow.node.api.commands;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.keelrow.api.v1.AccessToken;
import org.keelrow.api.v1.BlotterUpload;
import org.keelrow.api.v1.Choices;
import org.keelrow.api.v1.DoubtQuery;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.Result;
import org.keelrow.api.v1.TokenId;
import org.keelrow.node.Host;
import org.keelrow.node.api.ScriptedApiTestBase;
import org.keelrow.node.api.ScriptedHost;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.party.core.Requests;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.store.Records;

/** The API refuses nothing for good that has happened, or that may have. */
@Timeout(60)
class FalseRefusalsTest extends ScriptedApiTestBase {
  private static final int CAROL = 2;
  private static final BlotterUpload UPLOAD =
      BlotterUpload.newBuilder()
          .setParty("alice")
          .setPublisher("carol")
          .setCsv(
              ByteString.copyFromUtf8(
                  """
                  trade_id,counterparty,side,index,month,lots,unit,price,own_collateral,their_collateral
                  T1,bob,buy,C5,2099-03,5,tonne,24.55,900,800
                  """))
          .build();

  @Test
  void anImportIsAnsweredThoughItsTokenEndsWhileItsRowsAreSaved() {
    assertThat(importRevokedWhile(true)).isTrue();
  }

  @Test
  void oneWhoseTokenEndsBeforeThatSavesNoRow() {
    assertRefused(ErrorCode.UNAUTHENTICATED, () -> importRevokedWhile(false));
    assertThat(host.submitted).noneMatch(sent -> savesRows(sent.command()));
  }

  private boolean importRevokedWhile(boolean saving) {
    AccessToken token = token("alice", AccessToken.Role.ADMIN);
    TokenId id = TokenId.newBuilder().setId(token.getId()).build();
    host.script =
        command -> {
          if (savesRows(command) == saving) {
            host.script = _ -> Reply.Done.with(1);
            var _ = operator.calls().revokeToken(id);
          }
          return Reply.Done.with(1);
        };
    return client(token.getSecret()).calls().importBlotter(UPLOAD).getSaved();
  }

  @Test
  void anImportThatIsCutShortSaysThatItMayHaveHappened() {
    host.script =
        command ->
            savesRows(command) ? new Reply.Failed(Refusal.OVERLOADED, "full") : Reply.Done.with(1);
    assertThatThrownBy(() -> operator.calls().importBlotter(UPLOAD))
        .hasMessageContaining("OVERLOADED: full; it may have taken effect");
    host.state = Host.State.LOADING;
    assertThatThrownBy(() -> operator.calls().importBlotter(UPLOAD))
        .hasMessageNotContaining("may have");
  }

  private static boolean savesRows(Command command) {
    return command instanceof Command.PutNotes put && !put.notes().isEmpty();
  }

  @Test
  void aRequestIsPendingIfTheNodeHasItsPartysRecordsButNotItsKey() {
    Request request = mark("carol").build();
    assertThat(operator.calls().execute(request).getOutcome()).isEqualTo(Result.Outcome.FAILED);
    host.keys = List.of(Records.prefix(CAROL, Records.Kind.PARTY));
    assertThat(operator.calls().execute(request).getOutcome()).isEqualTo(Result.Outcome.PENDING);
  }

  @Test
  void soIsARepeatThatNamesNoPartyOnceTheNodeHasTwo() {
    aliceHasTaken("paid");
    assertThat(unnamed("paid").getOutcome()).isEqualTo(Result.Outcome.PENDING);
    assertThat(unnamed("new").getOutcome()).isEqualTo(Result.Outcome.FAILED);
  }

  @Test
  void itIsNotCarriedOutAgainByTheOnlyPartyThatHasItsKey() {
    aliceHasTaken("paid");
    host.hosted = Set.of(ScriptedHost.BOB);
    assertThat(unnamed("paid").getOutcome()).isEqualTo(Result.Outcome.PENDING);
    assertThat(host.submitted).isEmpty();
    var choices = Choices.newBuilder().setRequestId("paid").build();
    assertThat(operator.calls().keepChoices(choices).getKnown()).isTrue();
    assertThat(unnamed("new").getOutcome()).isEqualTo(Result.Outcome.DONE);
    host.hosted = Set.of(ScriptedHost.ALICE);
    assertThat(unnamed("paid").getOutcome()).isEqualTo(Result.Outcome.DONE);
  }

  @Test
  void aTryThatWaitsIsNotFailedOnceTheNodeHasASecondParty() {
    host.hosted = Set.of(ScriptedHost.ALICE);
    Request unnamed = waits(open().clearParty());
    host.hosted = Set.of(ScriptedHost.ALICE, ScriptedHost.BOB);
    assertThat(operator.calls().execute(unnamed).getOutcome()).isEqualTo(Result.Outcome.PENDING);
  }

  @Test
  void itsIdIsKnownUntilItIsTurnedAway() {
    var choices = Choices.newBuilder().setParty("alice").setRequestId("r").build();
    waits(open());
    assertThat(operator.calls().keepChoices(choices).getKnown()).isTrue();
    host.submitted.remove().callback().accept(Reply.Failed.untaken("full", 1000));
    assertThat(operator.calls().keepChoices(choices).getKnown()).isFalse();
  }

  @Test
  void itsRepeatIsNotHeldBackAsADoubtfulNewRequest() {
    Request.Builder free = open();
    free.getOpenBuilder().getTermsBuilder().getForwardBuilder().setPrice(0);
    var query = DoubtQuery.newBuilder().setParty("alice").addRequests(free).build();
    assertThat(operator.calls().getDoubts(query).getDoubts(0)).isNotEmpty();
    waits(free);
    assertThat(operator.calls().getDoubts(query).getDoubts(0)).isEmpty();
  }

  /** As one that waits for admission, it has neither a reply nor a record. */
  private Request waits(Request.Builder unsent) {
    Request request = unsent.setWaitMs(20).build();
    host.script = _ -> null;
    assertThat(operator.calls().execute(request).getOutcome()).isEqualTo(Result.Outcome.PENDING);
    return request;
  }

  private void aliceHasTaken(String requestId) {
    long id = Requests.idOf(ScriptedHost.ALICE, requestId);
    host.keys =
        List.of(
            Records.prefix(ScriptedHost.ALICE, Records.Kind.PARTY),
            Records.key(ScriptedHost.ALICE, Records.Kind.REQUEST, id));
  }

  private Result unnamed(String requestId) {
    Request.Builder request = Request.newBuilder().setRequestId(requestId);
    request.getTransferBuilder().setTo("carol").setAmount(5);
    return operator.calls().execute(request.build());
  }

  @Test
  void soIsTheRepeatOfAnOpenWhoseRulesAreMissing() {
    Request.Builder open = open();
    open.getOpenBuilder().getTermsBuilder().getRawBuilder().setRules("in-a-jar.1");
    assertThat(operator.calls().execute(open.build()).getOutcome())
        .isEqualTo(Result.Outcome.FAILED);
    long id = Requests.idOf(ScriptedHost.ALICE, open.getRequestId());
    host.keys = List.of(Records.key(ScriptedHost.ALICE, Records.Kind.REQUEST, id));
    assertThat(operator.calls().execute(open.build()).getOutcome())
        .isEqualTo(Result.Outcome.PENDING);
  }
}
