package org.keelrow.node.api;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.keelrow.api.KeelrowClient;
import org.keelrow.api.v1.AccessToken.Role;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.Result;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.ContractTerms;
import org.keelrow.protocol.party.contract.SavedContracts;
import org.keelrow.protocol.store.Write;

/** A token that has used up a limit can still protect each contract, and gains nothing more. */
@Timeout(120)
class ReservedPlacesTest extends ScriptedApiTestBase {
  private static final long STEP = 7L << Integer.SIZE | Step.MARGIN_TAG;

  private int ids;

  @Override
  ApiLimits limits() {
    Duration gap = ApiLimits.DEFAULT.pingGap();
    return new ApiLimits(384 << 20, 100, 100, 1000, gap, gap, ApiLimits.DEFAULT.requestLimit());
  }

  @BeforeEach
  void contracts() {
    for (int number = 0; number < 3; number++) {
      for (Write write : SavedContracts.of(termsOf(number), number < 2)) {
        host.values.put(new Blob(write.key()), requireNonNull(write.value()));
      }
    }
  }

  @Test
  void inAShareThatIsUsedUp() {
    host.script = _ -> null;
    KeelrowClient desk = client(token("alice", Role.ADMIN).getSecret());
    fill(desk, this::large, "too many commands under way");

    for (Request.Builder word :
        new Request.Builder[] {topUp(0), topUp(1), limit(0), approval(0, 1), approval(0, STEP)}) {
      assertThat(isTaken(desk, word)).isTrue();
      assertThat(isTaken(desk, word)).as("a second in that place").isFalse();
    }
    assertThat(isTaken(desk, mark(""))).isFalse();
    assertThat(isTaken(desk, topUp(2))).isTrue();
    assertThat(isTaken(desk, topUp(3))).as("all that hold no money share a place").isFalse();
  }

  @Test
  void aPlaceIsFreeAgainOnceItsCommandIsAnswered() {
    host.script = command -> command instanceof Command.PostFixings ? null : Reply.Done.with(1);
    KeelrowClient desk = client(token("alice", Role.ADMIN).getSecret());
    fill(desk, this::large, "too many commands under way");

    assertThat(isTaken(desk, limit(0))).isTrue();
    assertThat(isTaken(desk, limit(0))).isTrue();
  }

  @Test
  void inATrailThatWaitsForItsKeepers() {
    host.trail.saves = false;
    KeelrowClient desk = client(token("alice", Role.ADMIN).getSecret());
    fill(desk, this::large, "the audit trail waits");

    for (int entry = 0; entry < 32; entry++) {
      assertThat(isTaken(desk, approval(0, 1))).isTrue();
    }
    assertThat(isTaken(desk, approval(0, 1))).isFalse();
    assertThat(isTaken(desk, approval(0, STEP))).isTrue();
    assertThat(isTaken(desk, approval(1, 1))).isTrue();
    assertThat(isTaken(desk, open().clearParty())).isFalse();
  }

  private void fill(KeelrowClient desk, Supplier<Request.Builder> request, String refusal) {
    while (!send(desk, request.get()).getDetail().contains(refusal)) {
      assertThat(host.submitted).hasSizeLessThan(100);
    }
  }

  private boolean isTaken(KeelrowClient desk, Request.Builder request) {
    ErrorCode code = send(desk, request).getCode();
    assertThat(code).isIn(ErrorCode.NO_ERROR, ErrorCode.OVERLOADED);
    return code == ErrorCode.NO_ERROR;
  }

  private Result send(KeelrowClient desk, Request.Builder request) {
    return desk.calls().execute(request.setRequestId("r" + ++ids).setWaitMs(1).build());
  }

  private Request.Builder large() {
    Request.Builder large = Request.newBuilder();
    for (int i = 0; i < 5000; i++) {
      large
          .getPostFixingsBuilder()
          .addValuesBuilder()
          .setIndex("index-" + i)
          .setDate("2020-01-06")
          .setValue(0);
    }
    return large;
  }

  private static Request.Builder topUp(int contract) {
    Request.Builder request = Request.newBuilder();
    request
        .getUpdateBuilder()
        .setContract(idOf(contract))
        .getOperationBuilder()
        .getCollateralBuilder()
        .setBuyer(100)
        .setSeller(100);
    return request;
  }

  private static Request.Builder limit(int contract) {
    Request.Builder request = Request.newBuilder();
    request.getSetLimitBuilder().setContract(idOf(contract)).setLimit(100);
    return request;
  }

  private static Request.Builder approval(int contract, long ask) {
    Request.Builder request = Request.newBuilder();
    request.getDecideBuilder().setContract(idOf(contract)).setAsk(ask).setApprove(true);
    return request;
  }

  private static String idOf(int contract) {
    return termsOf(contract).address().toString();
  }

  private static ContractTerms termsOf(int number) {
    Hash nonce = Hash.of(new byte[] {(byte) number});
    return new ContractTerms(ScriptedHost.ALICE, 2, "any", Blob.EMPTY, nonce);
  }
}
