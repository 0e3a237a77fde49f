package org.keelrow.cli;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.deploy.Home;
import org.keelrow.deploy.Layout;
import org.keelrow.deploy.Resources;
import org.keelrow.deploy.Site;

/** Every process listens on a host name, and knows the others by it. */
class NameOutageTest extends OnAMachineTestBase {
  @Test
  void aWholeNetworkRestartsAndTradesWhileNoNameResolves(@TempDir Path system) throws Exception {
    Path hosts = Files.writeString(system.resolve("hosts"), "127.0.0.1 machine.test\n");
    var flags = List.of("-XX:TieredStopAtLevel=1", "-Djdk.net.hosts.file=" + hosts);
    var blueprint =
        TwoDesks.blueprint(ports, 1_000_000, "machine.test", new Resources(1, 384, flags));
    Site site = Layout.write(blueprint, folder);
    keelrow("up --begin").done();
    keelrow("channel withdraw bob 5 --as alice").done();
    awaitStatus(0, "bob cannot be dialled from another machine, since machine.test is 127.0.0.1");

    keelrow("down").done();
    Files.writeString(hosts, "");
    keelrow("up").done();
    keelrow("channel withdraw alice 5 --as bob").done();
    for (String name : List.of("ledger-0", "keeper-0", "bob")) {
      awaitStatus(0, name + " uses the last address that worked, since the name machine.test");
    }
    awaitStatus(0, "bob cannot dial itself at " + site.home("bob").config().listen());

    Home replica = site.home("ledger-2");
    String complaint =
        " cannot dial %s (the name machine.test does not resolve, and at 127.0.0.1, Connection refused)"
            .formatted(replica.config().listen());
    Files.delete(replica.configFile());
    for (String name : List.of("ledger-0", "keeper-0", "bob")) {
      awaitStatus(0, name + complaint);
    }
  }
}
