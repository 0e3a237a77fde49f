package org.keelrow.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.deploy.Home;
import org.keelrow.deploy.Layout;
import org.keelrow.deploy.Ports;
import org.keelrow.deploy.Rewiring;
import org.keelrow.deploy.Site;
import org.keelrow.keeper.admission.Guest;
import org.keelrow.keeper.admission.NameProof;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.Identity;
import org.keelrow.net.ProcessConfig;
import org.keelrow.net.ProcessConfig.Served;

/** A keeper's owner may run any {@code keeper serve} line that is sent. No process is started. */
class ServeLinesTest {
  @TempDir Path folder;
  private final Identity logKey = Identity.generate();
  private final Identity strangersKey = Identity.generate();
  private final Fingerprint member = Identity.generate().fingerprint();
  private final Fingerprint other = Identity.generate().fingerprint();
  private Site site;
  private Home keeper;
  private List<Endpoint> keepers;

  /** Only the last keeper has the guest, so a refusal must come before the first is changed. */
  @BeforeEach
  void layOut() {
    try (Ports ports = Ports.reserve()) {
      site = Layout.write(TwoDesks.blueprint(ports, 1), folder);
    }
    keepers = site.home("alice").config().keepers();
    keeper = site.home("keeper-3");
    new Guest(7, name(member, logKey)).writeIn(keeper.folder());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void noStrangerDisplacesAMember(boolean inTheConfig) {
    if (inTheConfig) {
      serve(name(member, logKey), "").done();
    }
    List<ProcessConfig> before = configs();

    for (Served forged :
        List.of(
            name(other, logKey),
            name(other, logKey, strangersKey),
            name(member, logKey, strangersKey),
            name(member, strangersKey))) {
      NameProof own = NameProof.sign(forged, List.of(strangersKey));
      NameProof seen = NameProof.sign(name(member, logKey), List.of(logKey));
      var both = new NameProof(List.of(seen.proofs().getFirst(), own.proofs().getFirst()));
      for (String proof : List.of("", suffix(own), suffix(seen), suffix(both))) {
        assertThat(serve(forged, proof).failed(1)).contains("Nothing was changed");
      }
    }
    keelrow("keeper serve %s --keepers %s".formatted(logKey.fingerprint(), cards())).failed(1);

    assertThat(configs()).isEqualTo(before);
  }

  @Test
  void aLogMovesToItsSecondKeyAndTheFirstAloneThenSignsForNobody() {
    Identity second = Identity.generate();
    Served moved = name(other, logKey, second);
    String proof = suffix(NameProof.sign(moved, List.of(logKey, second)));
    assertThat(serve(moved, proof.substring(0, 200)).failed(2)).contains("cut short");
    serve(moved, proof).done();

    Served back = name(member, logKey, second);
    serve(back, suffix(NameProof.sign(back, List.of(logKey)))).failed(1);

    assertThat(keeper.config().serves()).contains(moved);
  }

  @Test
  void noStrangerAddsAKeyToALogThatWasForgotten() {
    Served alice = site.home("alice").asServed();
    keelrow("keeper forget " + alice.fingerprint()).done();

    List<Fingerprint> keys = List.of(alice.logId(), strangersKey.fingerprint());
    serve(Served.withKeys(other, keys, keepers), "").failed(1);

    serve(alice, "").done();
  }

  @Test
  void aGuestsIdentityAloneNamesItsLog() {
    keelrow("keeper serve %s --keepers %s".formatted(member, cards())).done();

    assertThat(keeper.config().serves()).contains(name(member, logKey));
  }

  @Test
  void forgettingAGuestsEarlierIdentityClaimsNothing() {
    Served renewed = name(other, logKey);
    new Rewiring(site).serve(renewed);

    assertThat(keelrow("keeper forget " + member).done()).contains("No keeper here serves");
    assertThat(keeper.config().serves()).contains(renewed);
  }

  @Test
  void theLineOfAChangeOfKeepersSuitsOneThatMissedANewIdentity() throws IOException {
    Served alice = site.home("alice").asServed();
    String use =
        "keeper use alice --keepers "
            + cards().replace(keepers.getFirst().fingerprint().toString(), "ab".repeat(32));
    String signed = lineIn(keelrow(use).done());
    Path passphrase =
        Files.writeString(Files.createTempFile(folder, "pass", ""), "a long passphrase");
    keelrow("keys encrypt alice --passphrase-file " + passphrase).done();
    String unsigned = lineIn(keelrow(use).done());
    keelrow(unsigned).done();

    new Rewiring(site).serve(Served.withKeys(other, alice.logKeys(), keepers));

    keelrow(unsigned).failed(1);
    assertThat(keelrow(signed).done()).contains("shut out");
  }

  private static String lineIn(String printed) {
    return printed.substring(printed.indexOf("keeper serve")).lines().findFirst().orElseThrow();
  }

  private Served name(Fingerprint node, Identity... keys) {
    return Served.withKeys(node, Stream.of(keys).map(Identity::fingerprint).toList(), keepers);
  }

  private static String suffix(NameProof proof) {
    return ":" + proof.text();
  }

  private Outcome serve(Served node, String proof) {
    String keys = node.logKeys().stream().map(Fingerprint::toString).collect(joining("/"));
    return keelrow(
        "keeper serve %s/%s%s --keepers %s".formatted(node.fingerprint(), keys, proof, cards()));
  }

  private String cards() {
    return keepers.stream()
        .map(one -> one.fingerprint() + "@" + one.address())
        .collect(joining(","));
  }

  private List<ProcessConfig> configs() {
    return site.homes().stream().map(Home::config).toList();
  }

  private Outcome keelrow(String line) {
    return Outcome.of(line + " --dir " + folder);
  }
}
