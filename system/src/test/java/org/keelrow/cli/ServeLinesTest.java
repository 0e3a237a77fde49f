package org.keelrow.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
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
  private final Identity members = Identity.generate();
  private final Identity others = Identity.generate();
  private final Fingerprint member = members.fingerprint();
  private final Fingerprint other = others.fingerprint();
  private final Instant now = Instant.now();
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
      new Rewiring(site).serve(name(member, logKey));
    }
    List<ProcessConfig> before = configs();

    for (Served forged :
        List.of(
            name(other, logKey),
            name(other, logKey, strangersKey),
            name(member, logKey, strangersKey),
            name(member, strangersKey))) {
      NameProof own = NameProof.sign(forged, List.of(others, strangersKey), now);
      NameProof seen = NameProof.sign(name(member, logKey), List.of(logKey, members), now);
      var both =
          new NameProof(
              own.signedAt(),
              List.of(seen.proofs().getFirst(), own.proofs().getFirst(), own.proofs().getLast()));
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
    String proof = signed(moved, others, logKey, second);
    assertThat(serve(moved, proof.substring(0, 200)).failed(2)).contains("cut short");
    serve(moved, proof).done();

    Served back = name(strangersKey.fingerprint(), logKey, second);
    serve(back, signed(back, strangersKey, logKey)).failed(1);

    assertThat(keeper.config().serves()).contains(moved);
  }

  @Test
  void noStrangerAddsAKeyToALogThatWasForgotten() {
    Served alice = site.home("alice").asServed();
    keelrow("keeper forget " + alice.fingerprint()).done();

    List<Fingerprint> keys = List.of(alice.logId(), strangersKey.fingerprint());
    serve(Served.withKeys(other, keys, keepers), "").failed(1);

    serve(alice, suffix(site.home("alice").signName())).done();
  }

  @Test
  void aGuestsIdentityAloneNamesItsLog() {
    for (int i = 0; i < 3; i++) {
      new Guest(7, name(member, logKey)).writeIn(site.home("keeper-" + i).folder());
    }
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

    String config = Files.readString(keeper.configFile());
    Files.writeString(
        keeper.configFile(), config.replace(alice.fingerprint().toString(), other.toString()));

    keelrow(unsigned).failed(1);
    assertThat(keelrow(signed).done()).contains("shut out");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void noStrangerTakesALogOrIdentityThatIsNewOrForgotten(boolean forgotten) {
    Identity key = Identity.generate();
    Identity identity = Identity.generate();
    Served own = name(identity.fingerprint(), key);
    if (forgotten) {
      new Rewiring(site).serve(own);
      keelrow("keeper forget " + own.fingerprint()).done();
    }
    List<ProcessConfig> before = configs();
    for (Served forged :
        List.of(
            name(other, key),
            name(other, key, strangersKey),
            name(own.fingerprint(), strangersKey),
            own)) {
      serve(forged, "").failed(1);
      serve(forged, signed(forged, others, strangersKey)).failed(1);
    }
    assertThat(configs()).isEqualTo(before);
    serve(own, signed(own, identity, key)).done();
  }

  @Test
  void bareNamesThatAStrangerSentFirstGiveWayToTheNodesOwnLine() {
    Identity key = Identity.generate();
    Served own = name(other, key);
    for (Fingerprint bare : List.of(other, key.fingerprint())) {
      keelrow("keeper serve %s --keepers %s".formatted(bare, cards())).done();
    }
    serve(own, signed(own, others, key)).done();
    assertThat(keeper.config().serves())
        .filteredOn(one -> List.of(other, key.fingerprint()).contains(one.logId()))
        .containsExactly(own);
  }

  @Test
  void aLeakedIdentityGivesItsNodeNoOtherLog() {
    Served forged = name(member, strangersKey);
    assertThat(serve(forged, signed(forged, members, strangersKey)).failed(1))
        .contains("another log");
  }

  @Test
  void aForgottenLogDoesNotGoBackToItsFirstKey() {
    new Rewiring(site).serve(name(other, logKey, Identity.generate()));
    keelrow("keeper forget " + other).done();
    Served back = name(logKey.fingerprint(), logKey);
    assertThat(serve(back, signed(back, logKey)).failed(1)).contains("has moved to a key");
  }

  @Test
  void noLineSetsAQuota() {
    Served alice = site.home("alice").asServed();
    List<ProcessConfig> before = configs();
    String quota = " --quota-mb " + keeper.endpoint().fingerprint() + "=1";
    serve(alice, quota).failed(2);
    serve(alice, suffix(site.home("alice").signName()) + quota).failed(2);
    assertThat(configs()).isEqualTo(before);
  }

  @Test
  void theOwnerSetsAQuotaOnlyForANodeThatIsServed() {
    String quota = "keeper quota " + keeper.endpoint().fingerprint() + " ";
    assertThat(keelrow(quota + member + " 64").done()).contains("64 MB");
    keelrow(quota + member + " 0").failed(2);
    assertThat(keeper.config().serves()).contains(name(member, logKey).withQuota(64));
    keelrow("keeper forget " + member).done();
    assertThat(keelrow(quota + member + " 64").failed(1)).contains("does not serve");
  }

  @Test
  void noStrangerChangesWhomAKeeperAsksForALog() {
    Served alice = site.home("alice").asServed();
    serve(alice, "").done();
    List<ProcessConfig> before = configs();
    keepers = new ArrayList<>(keepers);
    keepers.set(0, new Endpoint(keepers.getFirst().address(), other));
    serve(alice, "").failed(1);
    serve(alice, suffix(site.home("alice").signName())).failed(1);
    assertThat(configs()).isEqualTo(before);
  }

  @ParameterizedTest
  @ValueSource(ints = {-48, 48})
  void aLineExpiresAndCannotBeRedated(int hours) {
    Served renewed = name(other, logKey);
    NameProof old =
        NameProof.sign(renewed, List.of(others, logKey), now.plus(Duration.ofHours(hours)));
    assertThat(serve(renewed, suffix(old)).failed(1)).contains("within a day");
    assertThat(serve(renewed, suffix(new NameProof(now.getEpochSecond(), old.proofs()))).failed(1))
        .contains("not signed");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLineThatIsStillFreshBringsNoEarlierIdentityBack(boolean forgotten) {
    Served first = name(member, logKey);
    Served renewed = name(other, logKey);
    serve(first, signed(first, members, logKey)).done();
    serve(renewed, signed(renewed, others, logKey)).done();
    if (forgotten) {
      keelrow("keeper forget " + other).done();
    }
    assertThat(serve(first, signed(first, members, logKey)).failed(1)).contains("later identity");
    serve(renewed, signed(renewed, others, logKey)).done();
  }

  @Test
  void anOldCopyBringsNoIdentityBackThatWasShutOut() {
    Served old = site.home("alice").asServed();
    Served today = Served.withKeys(other, old.logKeys(), keepers);
    new Rewiring(site).serve(today);

    assertThat(keelrow("keeper use alice --keepers " + cards()).failed(1))
        .contains("keys new-identity");
    assertThat(serve(old, suffix(site.home("alice").signName())).failed(1))
        .contains("keys new-identity");
    assertThat(
            keelrow("keeper replace %s %s@e:7400".formatted(cards().split(",", 2)[0], member))
                .done())
        .doesNotContain("keeper serve " + old.fingerprint());
    assertThat(keeper.config().serves())
        .map(Served::fingerprint)
        .contains(other)
        .doesNotContain(old.fingerprint());
  }

  @Test
  void aReplacementPrintsItsLinesInTheOrderInWhichTheyRun() {
    new Rewiring(site).serve(site.home("alice").asServed().withQuota(64));
    String replace = "keeper replace %s %s@e:7400".formatted(cards().split(",", 2)[0], other);
    assertThat(keelrow(replace).done())
        .containsSubsequence("For alice", "keeper serve", "keeper quota");
  }

  @Test
  void anEarlierLineDoesNotDisplaceALaterOneThatWasRunFirst() {
    Identity between = Identity.generate();
    Served earlier = name(between.fingerprint(), logKey);
    Served later = name(other, logKey);
    serve(later, signed(later, others, logKey)).done();

    NameProof proof = NameProof.sign(earlier, List.of(between, logKey), now.minusSeconds(5));
    assertThat(serve(earlier, suffix(proof)).failed(1)).contains("later identity");
    assertThat(keeper.config().serves()).contains(later);
  }

  private String signed(Served node, Identity... keys) {
    return suffix(NameProof.sign(node, List.of(keys), now));
  }

  private static String lineIn(String printed) {
    return printed.substring(printed.indexOf("keeper serve")).lines().findFirst().orElseThrow();
  }

  private Served name(Fingerprint node, Identity... keys) {
    return Served.withKeys(node, Stream.of(keys).map(Identity::fingerprint).toList(), keepers);
  }

  private static String suffix(NameProof proof) {
    return "+" + proof.text();
  }

  private Outcome serve(Served node, String proof) {
    String keys = node.logKeys().stream().map(Fingerprint::toString).collect(joining("/"));
    return keelrow(
        "keeper serve %s/%s --keepers %s%s".formatted(node.fingerprint(), keys, cards(), proof));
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
