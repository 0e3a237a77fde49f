package org.keelrow.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.WeakReference;
import java.lang.reflect.Proxy;
import java.net.URI;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.api.KeelrowClient;
import org.keelrow.api.v1.NodeQuery;
import org.keelrow.api.v1.TokenQuery;
import org.keelrow.node.Host;

/** A process goes on after its API has closed, as the standby. */
@Timeout(120)
class EndedTurnTest {
  @TempDir Path folder;

  @Test
  void nothingKeepsTheNodeOfAClosedServer() throws Exception {
    WeakReference<Host> host = serveOneCall();
    while (!host.refersTo(null)) {
      System.gc();
      Thread.sleep(200);
    }
  }

  @Test
  void aCallThatOutlastsItsServerThrowsNothing() throws Exception {
    ScriptedHost scripted = new ScriptedHost(folder);
    var reading = new CompletableFuture<Thread>();
    var isLatest = new CompletableFuture<Boolean>();
    Host slow =
        (Host)
            Proxy.newProxyInstance(
                Host.class.getClassLoader(),
                new Class<?>[] {Host.class},
                (_, method, args) ->
                    method.getName().equals("isLatestCopy")
                            && reading.complete(Thread.currentThread())
                        ? isLatest.join()
                        : method.invoke(scripted, args));
    Set<Thread> before = Thread.getAllStackTraces().keySet();
    ApiServer server = ApiServer.start(slow);
    var _ =
        CompletableFuture.supplyAsync(
            () -> client(server, scripted).calls().listTokens(TokenQuery.getDefaultInstance()));
    Thread call = reading.get();
    var uncaught = new CompletableFuture<Throwable>();
    call.setUncaughtExceptionHandler((_, error) -> uncaught.complete(error));

    server.close();
    for (Thread loop : Thread.getAllStackTraces().keySet()) {
      if (loop.getName().startsWith("api-") && !before.contains(loop)) {
        loop.join();
      }
    }
    isLatest.complete(false);
    call.join();

    assertThat(uncaught).isNotDone();
  }

  private WeakReference<Host> serveOneCall() {
    ScriptedHost host = new ScriptedHost(folder);
    try (ApiServer server = ApiServer.start(host)) {
      assertThat(client(server, host).calls().getNode(NodeQuery.getDefaultInstance()).getReady())
          .isTrue();
    }
    return new WeakReference<>(host);
  }

  private static KeelrowClient client(ApiServer server, ScriptedHost host) {
    return new KeelrowClient(URI.create("http://127.0.0.1:" + server.port()), host.operatorToken());
  }
}
