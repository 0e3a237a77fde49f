package org.keelrow.node.api.access;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.api.v1.AccessToken;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.seal.Junction;
import org.keelrow.net.Address;
import org.keelrow.net.ProcessConfig;
import org.keelrow.node.Host;
import org.keelrow.node.api.ScriptedHost;
import org.keelrow.node.api.common.ApiError;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Store;

class StoppedTokensTest {
  private static final ProcessConfig.OtherCopy STANDBY =
      new ProcessConfig.OtherCopy(Address.loopback(1), null);

  @Test
  @Timeout(120)
  void aChangeThatIsSavedAfterItsCallerGaveUpTakesEffectThen(@TempDir Path folder)
      throws InterruptedException {
    ScriptedHost scripted = new ScriptedHost(folder);
    CompletableFuture<Boolean> saved = new CompletableFuture<>();
    Host slow =
        (Host)
            Proxy.newProxyInstance(
                Host.class.getClassLoader(),
                new Class<?>[] {Host.class},
                (_, method, args) ->
                    method.getName().equals("save") ? saved : method.invoke(scripted, args));
    Tokens tokens = new Tokens(folder.resolve("tokens"));
    var wanted = AccessToken.newBuilder().setParty("alice").setRole(AccessToken.Role.TRADING);
    String id = tokens.create(wanted.build()).getId();
    try (TokenRecords records = new TokenRecords(slow, tokens)) {
      var change = AccessToken.newBuilder().setId(id).setDailyLimit(7).build();
      assertThatThrownBy(() -> records.update(change)).hasCauseInstanceOf(TimeoutException.class);
      assertThat(tokens.all().getFirst().getDailyLimit()).isNotEqualTo(7);
      saved.complete(true);
      while (new Tokens(folder.resolve("tokens")).all().getFirst().getDailyLimit() != 7) {
        Thread.sleep(10);
      }
      assertThat(tokens.all().getFirst().getDailyLimit()).isEqualTo(7);
    }
  }

  /**
   * The old file is a backup's, or a standby's. A node with records but no key has no party too.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noOldFileUndoesAChangeThatANodeWithNoPartyConfirmed(boolean hasRecords, @TempDir Path folder)
      throws IOException {
    ScriptedHost host = new ScriptedHost(folder);
    host.hosted = Set.of();
    host.keys =
        hasRecords ? List.of(Records.prefix(ScriptedHost.ALICE, Records.Kind.PARTY)) : List.of();
    Path file = folder.resolve("tokens");
    var wanted =
        AccessToken.newBuilder().setParty("alice").setRole(AccessToken.Role.TRADING).build();
    try (TokenRecords records = new TokenRecords(host, new Tokens(file))) {
      String revoked = records.create(wanted).getId();
      String limited = records.create(wanted).getId();
      byte[] old = Files.readAllBytes(file);
      records.revoke(revoked);
      records.update(AccessToken.newBuilder().setId(limited).setDailyLimit(7).build());
      Files.write(file, old);
    }

    assertThat(caughtUp(host, file).all()).map(AccessToken::getDailyLimit).containsExactly(7L);
  }

  @Test
  void noOldFileUndoesARevocationThatRelease07SavedAmongAPartysNotes(@TempDir Path folder) {
    Path file = folder.resolve("tokens");
    Tokens old = new Tokens(file);
    var wanted = AccessToken.newBuilder().setRole(AccessToken.Role.MONITOR).build();
    String revoked = old.create(wanted).getId();
    String kept = old.create(wanted).getId();
    byte[] key = Bytes.concat(HexFormat.of().parseHex("0000000006fe"), revoked.getBytes(UTF_8));
    Store store = storeOf(key, HexFormat.of().parseHex("010003010100"));
    ScriptedHost scripted = new ScriptedHost(folder);
    Host upgraded =
        (Host)
            Proxy.newProxyInstance(
                Host.class.getClassLoader(),
                new Class<?>[] {Host.class},
                (_, method, args) ->
                    method.getName().equals("store") ? store : method.invoke(scripted, args));

    assertThat(caughtUp(upgraded, file).byId()).containsOnlyKeys(kept);
  }

  private static Store storeOf(byte[] key, byte[] value) {
    return new Store() {
      @Override
      public byte @Nullable [] get(byte[] wanted) {
        return Arrays.equals(wanted, key) ? value : null;
      }

      @Override
      public void scan(byte[] prefix, byte[] from, BiPredicate<byte[], byte[]> visitor) {
        if (Bytes.indexOf(key, prefix) == 0 && Arrays.compareUnsigned(key, from) >= 0) {
          var _ = visitor.test(key, value);
        }
      }
    };
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStopBeforeTheRecordsAreReadLastsOnlyIfItsOperatorsTokenDoes(
      boolean wasReplaced, @TempDir Path folder) throws Exception {
    ScriptedHost host = new ScriptedHost(folder);
    Path file = folder.resolve("tokens");
    Path restored = Files.createDirectory(folder.resolve("restored")).resolve("tokens");
    String id;
    try (TokenRecords records = new TokenRecords(host, new Tokens(file))) {
      records.keepOperator();
      id =
          records
              .create(AccessToken.newBuilder().setRole(AccessToken.Role.MONITOR).build())
              .getId();
      for (String name : List.of("tokens", Tokens.OPERATOR_FILE)) {
        Files.copy(folder.resolve(name), restored.resolveSibling(name));
      }
      if (wasReplaced) {
        Files.delete(folder.resolve(Tokens.OPERATOR_FILE));
        records.keepOperator();
      }
    }

    host.state = Host.State.RESTORING;
    try (TokenRecords records = new TokenRecords(host, new Tokens(restored))) {
      assertThatThrownBy(() -> records.revoke(id)).hasMessageContaining("cannot save");
    }
    host.state = Host.State.SERVING;

    assertThat(caughtUp(host, restored).byId().values())
        .map(Caller::isStopped)
        .containsExactly(!wasReplaced);
  }

  /** As after a recovery from a keeper that had been off. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOlderLogBringsBackNoOperatorsTokenThatThisFolderHasReplaced(
      boolean whileRunning, @TempDir Path folder) throws IOException {
    Path file = folder.resolve("tokens");
    ScriptedHost older = new ScriptedHost(folder);
    ScriptedHost latest = new ScriptedHost(folder);
    serve(older, new Tokens(file));
    serve(latest, new Tokens(file));
    String leaked = latest.operatorToken();
    for (int replacement = 0; replacement < 2; replacement++) {
      Tokens running = new Tokens(file);
      Files.delete(folder.resolve(Tokens.OPERATOR_FILE));
      serve(latest, whileRunning ? running : new Tokens(file));
    }
    String present = latest.operatorToken();

    for (int start = 0; start < 2; start++) {
      Tokens tokens = new Tokens(file);
      serve(older, tokens);
      assertThatThrownBy(() -> tokens.authenticate("Bearer " + leaked))
          .isInstanceOf(ApiError.class);
      assertThat(tokens.authenticate("Bearer " + present).token().getRole())
          .isEqualTo(AccessToken.Role.OPERATOR);
    }
  }

  @Test
  void anOlderLogBringsBackNoIssuedTokenThatWasRevoked(@TempDir Path folder) {
    Path file = folder.resolve("tokens");
    ScriptedHost older = new ScriptedHost(folder);
    var wanted = AccessToken.newBuilder().setRole(AccessToken.Role.MONITOR).build();
    String id;
    try (TokenRecords records = new TokenRecords(older, new Tokens(file))) {
      id = records.create(wanted).getId();
    }
    try (TokenRecords records = new TokenRecords(new ScriptedHost(folder), new Tokens(file))) {
      records.revoke(id);
    }

    recover(older, file);

    assertThat(caughtUp(older, file).all()).isEmpty();
    serve(older, new Tokens(file));
    assertThat(caughtUp(older, file).all()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRecoveryRevokesEarlierTokensAtBothCopiesAndNoLaterOne(
      boolean standbyServesFirst, @TempDir Path folder) throws IOException {
    Path file = folder.resolve("tokens");
    Path standby = Files.createDirectory(folder.resolve("standby")).resolve("tokens");
    ScriptedHost host = new ScriptedHost(folder);
    var wanted = AccessToken.newBuilder().setRole(AccessToken.Role.MONITOR).build();
    List<String> earlier = new ArrayList<>();
    try (TokenRecords records = new TokenRecords(host, new Tokens(file, true))) {
      records.keepOperator();
      earlier.addAll(List.of(host.operatorToken(), records.create(wanted).getSecret()));
    }
    for (String name : List.of("tokens", Tokens.OPERATOR_FILE)) {
      Files.copy(folder.resolve(name), standby.resolveSibling(name));
    }
    for (Path copy : List.of(file, standby)) { // Only its own file has each of these.
      earlier.add(new Tokens(copy, true).create(wanted).getSecret());
    }

    recover(host, file);

    Path first = standbyServesFirst ? standby : file;
    assertRefuses(caughtUp(host, first), earlier);
    String later;
    try (TokenRecords records = new TokenRecords(host, new Tokens(first, true))) {
      later = records.create(wanted).getSecret();
      records.keepOperator();
    }
    for (Path copy : List.of(file, standby)) {
      Tokens tokens = caughtUp(host, copy);
      String own = Files.readString(copy.resolveSibling(Tokens.OPERATOR_FILE));
      assertRefuses(tokens, earlier);
      assertThat(tokens.authenticate("Bearer " + later).isStopped()).isFalse();
      assertThat(tokens.authenticate("Bearer " + own).isStopped()).isFalse();
    }
  }

  /** Does as the command, and as the start that follows it. */
  private static void recover(ScriptedHost host, Path file) {
    Tokens.renewOperator(file);
    host.save(new Junction(Position.START, Position.FIRST_SEALED_EPOCH).write(true)).join();
  }

  private static void assertRefuses(Tokens tokens, List<String> secrets) {
    for (String secret : secrets) {
      assertThatThrownBy(() -> tokens.authenticate("Bearer " + secret))
          .isInstanceOf(ApiError.class);
    }
  }

  private static void serve(Host host, Tokens tokens) {
    try (TokenRecords records = new TokenRecords(host, tokens)) {
      records.keepOperator();
    }
  }

  @Test
  void aDamagedNoteOfTheOperatorsTokenIsWrittenAfresh(@TempDir Path folder) throws IOException {
    String id = new Tokens(folder.resolve("tokens")).operatorId();
    Path note = Files.write(folder.resolve("operator.replaces"), new byte[] {(byte) 0xE1, '0'});

    assertThat(new Tokens(folder.resolve("tokens")).operatorId()).isEqualTo(id);
    assertThat(note).hasContent(id);
  }

  private static Tokens caughtUp(Host host, Path file) {
    Tokens tokens = new Tokens(file);
    try (TokenRecords records = new TokenRecords(host, tokens)) {
      records.catchUp();
    }
    return tokens;
  }

  @Test
  void aFileThatCannotBeWrittenKeepsNoRevocationFromTheKeepers(@TempDir Path folder)
      throws IOException {
    Path file = folder.resolve("tokens");
    Tokens tokens = new Tokens(file);
    var wanted = AccessToken.newBuilder().setParty("alice").setRole(AccessToken.Role.ADMIN);
    String id = tokens.create(wanted.build()).getId();
    Files.delete(file);
    Files.createDirectories(file.resolve("in the way"));

    try (TokenRecords records = new TokenRecords(new ScriptedHost(folder), tokens)) {
      assertThat(records.revoke(id).getId()).isEqualTo(id);
    }
    assertThat(tokens.all()).isEmpty();
  }

  @Test
  @Timeout(60)
  void theFileHasARevocationWhileItWaitsForTheKeepers(@TempDir Path folder) {
    Path file = folder.resolve("tokens");
    ScriptedHost scripted = new ScriptedHost(folder);
    Host slow =
        (Host)
            Proxy.newProxyInstance(
                Host.class.getClassLoader(),
                new Class<?>[] {Host.class},
                (_, method, args) -> {
                  while (method.getName().equals("save")
                      && new Tokens(file).byId().values().stream().noneMatch(Caller::isStopped)) {
                    Thread.sleep(10);
                  }
                  return method.invoke(scripted, args);
                });
    Tokens tokens = new Tokens(file);
    String id =
        tokens.create(AccessToken.newBuilder().setRole(AccessToken.Role.MONITOR).build()).getId();
    try (TokenRecords records = new TokenRecords(slow, tokens)) {
      assertThat(records.revoke(id).getId()).isEqualTo(id);
    }
  }

  @Test
  void aStandbyStopsNoToken(@TempDir Path folder) {
    ScriptedHost host = new ScriptedHost(folder);
    host.state = Host.State.RESTORING;
    host.otherCopy = STANDBY;
    Tokens tokens = new Tokens(folder.resolve("tokens"));
    String id =
        tokens.create(AccessToken.newBuilder().setRole(AccessToken.Role.MONITOR).build()).getId();
    try (TokenRecords records = new TokenRecords(host, tokens)) {
      assertThatThrownBy(() -> records.revoke(id)).hasMessageContaining("does not serve");
    }
    assertThat(tokens.byId().values()).noneMatch(Caller::isStopped);
  }

  @Test
  void aRevocationThatNoKeeperHasOutlastsARestart(@TempDir Path folder) {
    Path file = folder.resolve("tokens");
    Tokens tokens = new Tokens(file);
    var wanted = AccessToken.newBuilder().setParty("desk").setRole(AccessToken.Role.ADMIN);
    String id = tokens.create(wanted.build()).getId();
    ScriptedHost host = new ScriptedHost(folder);
    host.state = Host.State.RESTORING;
    try (TokenRecords records = new TokenRecords(host, tokens)) {
      assertThatThrownBy(() -> records.revoke(id)).hasMessageContaining("cannot save");
    }

    Tokens restarted = new Tokens(file);
    assertThat(restarted.byId().values()).singleElement().matches(Caller::isStopped);
    var renewal = AccessToken.newBuilder().setId(id).setLifetimeMs(60_000).build();
    assertThatThrownBy(() -> restarted.afterChange(renewal)).hasMessageContaining("revoked");
  }
}
