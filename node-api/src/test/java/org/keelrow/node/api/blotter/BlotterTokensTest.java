package org.keelrow.node.api.blotter;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.keelrow.api.v1.AccessToken;
import org.keelrow.api.v1.AuditQuery;
import org.keelrow.api.v1.BlotterRowId;
import org.keelrow.api.v1.BlotterUpload;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.api.v1.Result.Outcome;
import org.keelrow.api.v1.TokenId;
import org.keelrow.node.Host;
import org.keelrow.node.api.ScriptedApiTestBase;
import org.keelrow.node.api.ScriptedHost;
import org.keelrow.node.api.access.TokenRecords;
import org.keelrow.node.api.access.Tokens;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Edition;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.store.Records;
import org.opentest4j.AssertionFailedError;

/** What a trading token may do to a blotter, and what that counts. */
@Timeout(120)
class BlotterTokensTest extends ScriptedApiTestBase {
  private static final String HEADER =
      "trade_id,counterparty,side,index,month,lots,unit,price,own_collateral,their_collateral\n";

  private final Map<Blob, Blob> rows = new ConcurrentHashMap<>();
  private final BlockingQueue<String> offered = new LinkedBlockingQueue<>();

  @Test
  void anImportThatIsCutShortCountsOnlyTheRowsThatWereSaved() {
    AtomicLong counted = new AtomicLong();
    host.script =
        command -> {
          if (command instanceof Command.CountOpens count && !count.notes().isEmpty()) {
            if (counted.get() > 0) {
              return new Reply.Failed(Refusal.FORBIDDEN, "another deal took the rest");
            }
            counted.set(count.centsAtRate().applyAsLong(0));
            assertThat(count.notes()).hasSize(2000);
          }
          return Reply.Done.with(1);
        };
    String csv =
        IntStream.range(0, 2500)
            .mapToObj("T%d,bob,sell,C5,2099-03,5,tonne,24.55,10,10\n"::formatted)
            .collect(joining("", HEADER, ""));
    var upload =
        BlotterUpload.newBuilder().setPublisher("carol").setCsv(ByteString.copyFromUtf8(csv));
    var trader = client(token("alice", AccessToken.Role.TRADING).getSecret()).calls();
    assertThatThrownBy(() -> trader.importBlotter(upload.build()))
        .hasMessageContaining("another deal took the rest; it may have taken effect");
    assertThat(counted).hasValue(2000 * 10_00);
    assertThat(operator.calls().listAudit(AuditQuery.getDefaultInstance()).getEntriesList())
        .filteredOn(entry -> entry.getAction().equals("import_blotter"))
        .map(entry -> entry.getOutcomeValue() + " " + entry.getDetail().replaceAll(":.*", ""))
        .containsExactly("0 2500 rows to change", Outcome.DONE_VALUE + " 2000 rows changed");
  }

  @Test
  void aRowIsNotOfferedOnceItsTokenIsRevoked() throws InterruptedException {
    keepRowsUnder(6);
    AccessToken leaked = enterWithNewToken("T1");
    revoke(leaked);
    var _ = operator.calls().importBlotter(purchase("T2"));
    assertThat(offered.take()).isEqualTo("T2");
  }

  @Test
  @ExpectedToFail(
      value = "teller-23: a row from before edition 6 does not know its token",
      withExceptions = AssertionFailedError.class)
  void norIsOneFromBeforeEdition6() throws InterruptedException {
    keepRowsUnder(5);
    revoke(enterWithNewToken("T1"));
    var _ = operator.calls().importBlotter(purchase("T2"));
    assertThat(offered.take()).isEqualTo("T2");
  }

  @Test
  void afterARestartOnlyTheRowsOfARevokedTokenHaveLapsed() throws InterruptedException {
    keepRowsUnder(6);
    revoke(enterWithNewToken("T1"));
    enterWithNewToken("T2");
    stop();
    start();
    keepRowsUnder(6);
    var _ = operator.calls().importBlotter(purchase("T3"));
    assertThat(offered.take()).isEqualTo("T2");
  }

  @Test
  void aRowIsSavedAsRelease090SavesItUntilEdition6() {
    keepRowsUnder(5);
    enterWithNewToken("T1");
    keepRowsUnder(6);
    AccessToken token = enterWithNewToken("T2");
    Blob early = requireNonNull(rows.get(TradeNote.keyOf("T1")));
    TradeNote row = TradeNote.of(early);
    Out old = new Out().u8(5).text("T1").text("").text("").put(row.trade());
    old.u8(row.state().getNumber()).put(Hash.ZERO).text("").count(row.until()).count(1);
    assertThat(early.bytes()).isEqualTo(old.count(0).count(0).count(70_001).flag(false).toBytes());
    assertThat(TradeNote.of(requireNonNull(rows.get(TradeNote.keyOf("T2")))).consent().token())
        .isEqualTo(token.getId());
  }

  @Test
  void aNodeThatHasNotReadItsTokensRecordsCannotSayWhetherOneIsRevoked(@TempDir Path other) {
    ScriptedHost starting = new ScriptedHost(other);
    starting.state = Host.State.LOADING;
    try (var records = new TokenRecords(starting, new Tokens(other.resolve("tokens")))) {
      assertThatThrownBy(() -> records.isRevoked("gone")).hasMessageContaining("has not read");
      starting.state = Host.State.SERVING;
      assertThat(records.isRevoked("gone")).isTrue();
    }
  }

  /** No pass sees a trading token's row until the operator's token has saved one. */
  private void keepRowsUnder(int edition) {
    Status rules = new Status.Rules(new Edition(edition, List.of()), 0);
    host.directory().apply(new Block(edition, false, List.of(), List.of(rules)));
    var usual = host.script;
    host.script =
        command -> {
          switch (command) {
            case Command.CountOpens count -> rows.putAll(count.notes());
            case Command.Open open -> offered.add(open.reference());
            case Command.PutNotes put when !put.notes().isEmpty() -> {
              rows.putAll(put.notes());
              rows.forEach(
                  (id, row) ->
                      host.notes.put(
                          Records.key(ScriptedHost.ALICE, Records.Kind.NOTE, id.bytes()),
                          Records.begin(null).put(row).toBytes()));
            }
            default -> {}
          }
          return usual.apply(command);
        };
  }

  private AccessToken enterWithNewToken(String id) {
    AccessToken token = token("alice", AccessToken.Role.TRADING);
    var _ = client(token.getSecret()).calls().importBlotter(purchase(id));
    return token;
  }

  private void revoke(AccessToken token) {
    var _ = operator.calls().revokeToken(TokenId.newBuilder().setId(token.getId()).build());
  }

  private static BlotterUpload purchase(String id) {
    return BlotterUpload.newBuilder()
        .setParty("alice")
        .setPublisher("carol")
        .setAcceptRatePpm(70_000)
        .setCsv(ByteString.copyFromUtf8(HEADER + id + ",bob,buy,C5,2099-03,5,tonne,24.55,10,10"))
        .build();
  }

  @Test
  void aCancellationIsRefusedIfItsTokenIsRevokedWhileItWaits() {
    AccessToken token = token("alice", AccessToken.Role.TRADING);
    host.script =
        _ -> {
          host.script = _ -> Reply.Done.with(1);
          revoke(token);
          return Reply.Done.with(1);
        };
    var row = BlotterRowId.newBuilder().setTradeId("T1").build();
    assertRefused(
        ErrorCode.UNAUTHENTICATED, () -> client(token.getSecret()).calls().cancelBlotterRow(row));
  }
}
