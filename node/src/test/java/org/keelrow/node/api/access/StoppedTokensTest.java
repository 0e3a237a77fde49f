package org.keelrow.node.api.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.api.v1.AccessToken;
import org.keelrow.net.Address;
import org.keelrow.net.ProcessConfig;
import org.keelrow.node.Host;
import org.keelrow.node.api.ScriptedHost;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.store.Records;

class StoppedTokensTest {
  private static final ProcessConfig.OtherCopy STANDBY =
      new ProcessConfig.OtherCopy(Address.loopback(1), null);

  @Test
  @Timeout(120)
  void aChangeThatIsSavedAfterItsCallerGaveUpTakesEffectThen(@TempDir Path folder)
      throws InterruptedException {
    ScriptedHost scripted = new ScriptedHost(folder);
    CompletableFuture<Reply> saved = new CompletableFuture<>();
    Host slow =
        (Host)
            Proxy.newProxyInstance(
                Host.class.getClassLoader(),
                new Class<?>[] {Host.class},
                (_, method, args) -> {
                  if (!method.getName().equals("submit")) {
                    return method.invoke(scripted, args);
                  }
                  @SuppressWarnings("unchecked")
                  Consumer<Reply> callback = (Consumer<Reply>) args[3];
                  var _ = saved.thenAccept(callback);
                  return null;
                });
    Tokens tokens = new Tokens(folder.resolve("tokens"));
    var wanted = AccessToken.newBuilder().setParty("alice").setRole(AccessToken.Role.TRADING);
    String id = tokens.create(wanted.build()).getId();
    try (TokenRecords records = new TokenRecords(slow, tokens)) {
      var change = AccessToken.newBuilder().setId(id).setDailyLimit(7).build();
      assertThatThrownBy(() -> records.update(change)).hasCauseInstanceOf(TimeoutException.class);
      assertThat(tokens.all().getFirst().getDailyLimit()).isNotEqualTo(7);
      saved.complete(Reply.Done.with(1));
      while (new Tokens(folder.resolve("tokens")).all().getFirst().getDailyLimit() != 7) {
        Thread.sleep(10);
      }
      assertThat(tokens.all().getFirst().getDailyLimit()).isEqualTo(7);
    }
  }

  @Test
  void aNodeWithRecordsButNoKeyConfirmsNoChange(@TempDir Path folder) {
    ScriptedHost host = new ScriptedHost(folder);
    host.hosted = Set.of();
    Tokens tokens = new Tokens(folder.resolve("tokens"));
    var wanted = AccessToken.newBuilder().setParty("alice").setRole(AccessToken.Role.TRADING);
    String id = tokens.create(wanted.build()).getId();
    try (TokenRecords records = new TokenRecords(host, tokens)) {
      var change = AccessToken.newBuilder().setId(id).setDailyLimit(7);
      assertThat(records.update(change.build()).getDailyLimit()).isEqualTo(7);

      host.keys = List.of(Records.prefix(ScriptedHost.ALICE, Records.Kind.PARTY));
      assertThatThrownBy(() -> records.update(change.setDailyLimit(1).build()))
          .hasMessageContaining("no key");
      assertThat(tokens.all().getFirst().getDailyLimit()).isEqualTo(7);
      assertThatThrownBy(() -> records.revoke(id)).hasMessageContaining("no key");
      assertThat(tokens.byId().values()).singleElement().matches(Caller::isStopped);
    }
  }

  @Test
  void aNodeWithNoPartyLosesNoRevocationAsItsStandbyIsAdded(@TempDir Path folder) {
    ScriptedHost host = new ScriptedHost(folder);
    host.hosted = Set.of();
    var wanted = AccessToken.newBuilder().setRole(AccessToken.Role.MONITOR).build();
    try (TokenRecords records = new TokenRecords(host, new Tokens(folder.resolve("tokens")))) {
      String id = records.create(wanted).getId();
      host.unreadEdit = () -> host.otherCopy = STANDBY;

      assertThatThrownBy(() -> records.revoke(id)).hasMessageContaining("standby");
    }
  }

  @Test
  void aNodeWithNoPartyConfirmsOnlyAChangeThatItsFileHadBeforeItHadAStandby(@TempDir Path folder) {
    ScriptedHost host = new ScriptedHost(folder);
    host.hosted = Set.of();
    Path file = folder.resolve("tokens");
    var wanted = AccessToken.newBuilder().setParty("alice").setRole(AccessToken.Role.TRADING);
    try (TokenRecords records = new TokenRecords(host, new Tokens(file))) {
      String id = records.create(wanted.setDailyLimit(9).build()).getId();
      host.unreadEdit = () -> host.unreadEdit = () -> host.otherCopy = STANDBY;

      var change = AccessToken.newBuilder().setId(id).setDailyLimit(7).build();
      assertThatThrownBy(() -> records.update(change)).hasMessageContaining("standby");
      assertThat(new Tokens(file).all().getFirst().getDailyLimit()).isEqualTo(9);
    }
  }

  @Test
  void aNodeWithNoPartyConfirmsNoChangeThatItsStandbyWouldMiss(@TempDir Path folder) {
    ScriptedHost host = new ScriptedHost(folder);
    host.hosted = Set.of();
    Tokens tokens = new Tokens(folder.resolve("tokens"));
    var wanted = AccessToken.newBuilder().setRole(AccessToken.Role.MONITOR).build();
    try (TokenRecords records = new TokenRecords(host, tokens)) {
      String id = records.create(wanted).getId();

      host.otherCopy = STANDBY;
      assertThatThrownBy(() -> records.revoke(id)).hasMessageContaining("standby");
      assertThatThrownBy(() -> records.create(wanted)).hasMessageContaining("standby");
      assertThat(tokens.byId().values()).singleElement().matches(Caller::isStopped);
    }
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
                  while (method.getName().equals("submit")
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
