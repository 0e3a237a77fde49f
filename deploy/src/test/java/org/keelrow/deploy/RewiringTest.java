package org.keelrow.deploy;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.deploy.Blueprint.Server;
import org.keelrow.net.Address;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.Identity;
import org.keelrow.net.ProcessConfig.Served;
import org.keelrow.protocol.chain.Params;

class RewiringTest {
  @Test
  void aNodeThatIsServedAgainKeepsItsQuota(@TempDir Path folder) {
    List<Server> keepers = three("keeper-", 7100);
    Site site =
        Layout.write(
            new Blueprint(
                Params.DEFAULT,
                null,
                three("ledger-", 7000),
                keepers,
                List.of(),
                List.of(),
                List.of()),
            folder);
    List<Endpoint> cards = keepers.stream().map(one -> site.home(one.name()).endpoint()).toList();
    Fingerprint node = Identity.generate().fingerprint();
    new Rewiring(site).serve(new Served(node, cards, 64));
    new Rewiring(site).serve(new Served(node, cards, null));
    assertThat(site.home("keeper-0").config().serves())
        .containsExactly(new Served(node, cards, 64));
  }

  private static List<Server> three(String prefix, int port) {
    return IntStream.range(0, 3)
        .mapToObj(
            i -> new Server(prefix + i, Address.loopback(port + i), null, Resources.LIGHT, null))
        .toList();
  }
}
