package org.keelrow.keeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.keeper.admission.Application;
import org.keelrow.keeper.admission.OfferSettings;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.Identity;
import org.keelrow.net.ProcessConfig.Served;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.crypto.Hash;

class AdmissionsTest {
  private static final int FOUNDERS = 2;
  private static final long GB = 1_000_000_000;

  private record Member(int account, Identity node, Identity log) {
    Member(int account) {
      this(account, Identity.generate(), Identity.generate());
    }

    Member withNewIdentity() {
      return new Member(account, Identity.generate(), log);
    }

    Application application() {
      return Application.sign(node.fingerprint(), Blob.EMPTY, List.of(log), List.of());
    }

    Status.Listing listing() {
      Hash listed = In.decode(node.fingerprint().bytes(), Hash::read);
      return new Status.Listing(account, Blob.EMPTY, 0, new Profile("member", "", listed, null));
    }

    Served served(@Nullable Integer quotaMb) {
      return new Served(node.fingerprint(), log.fingerprint(), List.of(), quotaMb);
    }
  }

  private final Member member = new Member(FOUNDERS);
  private List<Served> admitted = List.of();
  private long free = 100 * GB;

  @TempDir Path home;

  @BeforeEach
  void offerTwoPlaces() {
    new OfferSettings(null, 2, 500, true, List.of()).writeIn(home);
  }

  @Test
  void placesRunOutAlsoAfterARestartButFoundersNeedNone() {
    assertThat(apply(start(), member)).isEmpty();
    assertThat(admitted).containsExactly(member.served(500));
    assertThat(apply(start(), new Member(7))).isEmpty();
    assertThat(apply(start(), new Member(8))).contains("no place left");
    Member founder = new Member(0);
    assertThat(apply(start(), founder)).isEmpty();
    assertThat(admitted).hasSize(3).contains(founder.served(null));
  }

  @Test
  void itOffersNoPlaceThatItsDiskCouldNotHold() {
    free = 3 * GB;
    assertThat(apply(start(), member)).isEmpty();
    assertThat(apply(start(), new Member(7))).contains("no place left");
  }

  @Test
  void aNodeNeedsItsOwnListingAndItsOwnProof() {
    Fingerprint node = member.node.fingerprint();
    Member other = new Member(7);
    assertThat(start().admit(node, member.application(), null)).contains("sponsored");
    assertThat(start().admit(node, member.application(), other.listing()))
        .contains("another identity");
    assertThat(start().admit(node, other.application(), member.listing())).contains("not signed");
    assertThat(admitted).isEmpty();
  }

  @Test
  void aNewIdentityTakesOverOnlyItsOwnAccountsLog() {
    apply(start(), member);
    assertThat(apply(start(), new Member(7, Identity.generate(), member.log)))
        .contains("another party");
    assertThat(apply(start(), new Member(member.account))).contains("other keys");
    Member renewed = member.withNewIdentity();
    assertThat(apply(start(), renewed)).isEmpty();
    assertThat(admitted).containsExactly(renewed.served(500));
  }

  @Test
  void aGuestKeepsItsPlaceInTheConfigForAsLongAsItHasAQuota() {
    apply(start(), member);
    apply(start(), new Member(7));

    assertThat(apply(start(member.served(500)), new Member(8))).contains("no place left");
    assertThat(apply(start(member.served(null)), new Member(8))).isEmpty();
  }

  @Test
  void anotherCanBringOnlyAnApplicationThatTheNodeHasEndorsed() {
    Fingerprint node = member.node.fingerprint();
    Fingerprint bearer = Identity.generate().fingerprint();
    Application own = member.application().endorsedBy(member.node);
    Application ofAnotherLog = new Member(FOUNDERS, member.node, Identity.generate()).application();
    var mixed = new Application(own.party(), List.of(), ofAnotherLog.proofs(), own.endorsement());

    assertThat(own.applicant(bearer)).isEqualTo(node);
    assertThat(ofAnotherLog.applicant(bearer)).isEqualTo(bearer);
    assertThat(mixed.applicant(bearer)).isEqualTo(bearer);
  }

  @Test
  void theConfigGoesFirst() {
    assertThat(apply(start(member.served(null)), member.withNewIdentity()))
        .contains("keeper serve");
    assertThat(admitted).isEmpty();
  }

  @Test
  void aForgottenNodeStaysOutUnderAnyIdentity() {
    Admissions keeper = start();
    apply(keeper, member);
    OfferSettings.DEFAULT.refusing(member.log.fingerprint()).writeIn(home);
    keeper.readOffer();
    assertThat(admitted).isEmpty();
    assertThat(apply(keeper, member)).contains("forget");
    assertThat(apply(keeper, member.withNewIdentity())).contains("forget");
  }

  @Test
  void soDoesOneThatWasInTheConfig() {
    Admissions keeper = start(member.served(null));
    OfferSettings.DEFAULT.refusing(member.log.fingerprint()).writeIn(home);
    keeper.configure(List.of());
    assertThat(apply(keeper, member.withNewIdentity())).contains("forget");
  }

  private Admissions start(Served... configured) {
    var keeper = new Admissions(home, FOUNDERS, List.of(configured), () -> free);
    keeper.start((_, guests) -> admitted = guests);
    return keeper;
  }

  private static String apply(Admissions keeper, Member member) {
    return keeper.admit(member.node.fingerprint(), member.application(), member.listing());
  }
}
