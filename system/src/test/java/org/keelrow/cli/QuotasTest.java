package org.keelrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelrow.deploy.Home;
import org.keelrow.deploy.Rewiring;
import org.keelrow.deploy.Site;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.ProcessConfig.Served;

class QuotasTest extends OnAMachineTestBase {
  @Test
  void theLineThatANewIdentityPrintsCarriesTheQuotaOver() {
    keelrow("up --fast").done();
    Site site = new Site(folder);
    Home node = site.home("hubs");
    Fingerprint old = node.endpoint().fingerprint();
    List<Home> keepers = new Rewiring(site).serve(node.asServed().withQuota(640));

    String printed = keelrow("keys new-identity hubs").done();
    keelrow(printed.substring(printed.indexOf("keeper serve")).lines().findFirst().orElseThrow())
        .done();

    Fingerprint next = node.endpoint().fingerprint();
    assertThat(next).isNotEqualTo(old);
    assertThat(keepers)
        .flatMap(keeper -> keeper.config().serves())
        .filteredOn(served -> served.fingerprint().equals(next))
        .map(Served::quotaMb)
        .containsExactly(640, 640, 640, 640);
  }
}
