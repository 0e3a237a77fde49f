package org.keelrow.node;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.keelrow.keeper.client.Cache;
import org.keelrow.ledger.client.LedgerClient;
import org.keelrow.net.Address;
import org.keelrow.net.ConfigException;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Identity;
import org.keelrow.net.Transport;
import org.keelrow.protocol.chain.Network;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.crypto.Hash;

class WindowWatchTest {
  /** An exception that ends its thread ends a node. */
  @Test
  void itOutlastsRecordsThatAreBeingReplaced() throws Exception {
    CountDownLatch reads = new CountDownLatch(2);
    Cache replaced =
        (Cache)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Cache.class},
                (_, _, _) -> {
                  reads.countDown();
                  throw new ConfigException(Path.of("records"), "has been replaced");
                });
    Identity identity = Identity.generate();
    try (var silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
        var transport = new Transport(identity, null, 1)) {
      var replica =
          new Endpoint(new Address("127.0.0.1", silent.getLocalPort()), identity.fingerprint());
      var network = new Network(Hash.ZERO, Params.DEFAULT);
      try (var ledger = new LedgerClient(transport, List.of(replica), network);
          var watch = new WindowWatch(replaced, () -> replaced, ledger, _ -> {}, () -> true)) {
        watch.start();
        assertThat(reads.await(20, SECONDS)).isTrue();
      }
    }
  }
}
