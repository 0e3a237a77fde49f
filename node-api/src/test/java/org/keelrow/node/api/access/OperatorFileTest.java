package org.keelrow.node.api.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.node.Host;
import org.keelrow.node.api.ScriptedHost;
import org.keelrow.node.api.common.ApiError;

/** A new file tells the operator that the deleted token works at neither copy. */
class OperatorFileTest {
  @TempDir Path folder;
  @TempDir Path standby;

  private ScriptedHost host;
  private String leaked;

  @BeforeEach
  void bothCopiesHaveOneToken() throws IOException {
    host = new ScriptedHost(folder);
    serve(host, folder);
    leaked = "Bearer " + host.operatorToken();
    Files.copy(fileIn(folder), fileIn(standby));
    Tokens.noteCopied(standby.resolve("tokens"));
  }

  @Test
  void itStopsAtOnceButIsNotReplacedUntilThatIsSaved() throws IOException {
    Tokens tokens = tokensIn(folder);
    Files.delete(fileIn(folder));

    keep(unableToSave(), tokens);
    assertRefused(tokens);
    assertThat(fileIn(folder)).doesNotExist();
    assertThat(tokens.unsavedRevocation()).isNotNull();

    keep(host, tokens);
    assertThat(tokens.authenticate("Bearer " + host.operatorToken()).isStopped()).isFalse();
    assertThat(tokens.unsavedRevocation()).isNull();
    assertRefused(serve(host, standby));
  }

  @Test
  void aCopyThatComesBackAsTheStandbyDoesNotPretendToHaveReplacedIt() throws IOException {
    Files.delete(fileIn(folder));
    host.state = Host.State.RESTORING;

    assertThat(serve(host, folder).unsavedRevocation()).isNotNull();
    assertThat(fileIn(folder)).doesNotExist();

    host.state = Host.State.SERVING;
    assertRefused(serve(host, folder));
    assertThat(fileIn(folder)).exists();
    assertRefused(serve(host, standby));
  }

  @Test
  void aCopyWhoseOtherHasReplacedItSinceKeepsThatOnesToken() throws IOException {
    Files.delete(fileIn(folder));
    Tokens other = serve(host, standby);
    Files.delete(fileIn(standby));
    keep(host, other);

    Tokens tokens = serve(host, folder);

    assertRefused(tokens);
    for (Path copy : new Path[] {folder, standby}) {
      String own = "Bearer " + Files.readString(fileIn(copy));
      assertThat(tokens.authenticate(own).isStopped()).isFalse();
    }
  }

  private void assertRefused(Tokens tokens) {
    assertThatThrownBy(() -> tokens.authenticate(leaked)).isInstanceOf(ApiError.class);
  }

  private Host unableToSave() {
    return (Host)
        Proxy.newProxyInstance(
            Host.class.getClassLoader(),
            new Class<?>[] {Host.class},
            (_, method, args) ->
                method.getName().equals("save")
                    ? CompletableFuture.failedFuture(new IOException("no quorum"))
                    : method.invoke(host, args));
  }

  private static Tokens serve(Host host, Path copy) {
    Tokens tokens = tokensIn(copy);
    keep(host, tokens);
    return tokens;
  }

  private static void keep(Host host, Tokens tokens) {
    try (TokenRecords records = new TokenRecords(host, tokens)) {
      records.keepOperator();
    }
  }

  private static Tokens tokensIn(Path copy) {
    return new Tokens(copy.resolve("tokens"), true);
  }

  private static Path fileIn(Path copy) {
    return copy.resolve(Tokens.OPERATOR_FILE);
  }
}
