package org.keelrow.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class IdentityTest {
  private final Identity sound = Identity.generate();

  @Test
  void aKeyMustFitItsCertificate() {
    String mixed =
        sound.text().replace(sound.certificatePem(), Identity.generate().certificatePem());

    assertThat(Identity.parse(sound.text()).fingerprint()).isEqualTo(sound.fingerprint());
    assertThatThrownBy(() -> Identity.parse(mixed)).hasMessageContaining("does not fit");
  }
}
