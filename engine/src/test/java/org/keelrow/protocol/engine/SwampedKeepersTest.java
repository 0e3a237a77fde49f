package org.keelrow.protocol.engine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.message.CreditMessage;
import org.keelrow.protocol.message.CreditMessage.Role;

/** A node that reads its mail at once, while its keepers cannot save as fast. */
class SwampedKeepersTest {
  private static final int UNDER_WAY = 1000;

  @Test
  void itGrantsFewerUpdatesAndAsManyRenewals() {
    assertThat(granted(Role.COUNTERPARTY, false)).isGreaterThan(UNDER_WAY);
    assertThat(granted(Role.COUNTERPARTY, true)).isLessThan(UNDER_WAY);
    assertThat(granted(Role.HUB, true)).isEqualTo(granted(Role.HUB, false));
  }

  @Test
  void itsCommandsGetLessThanOthersBeginHereButDoNotStarve() {
    OwnRoom room = new OwnRoom();
    room.setBehind(false, true);
    int begun = 0;
    for (int mail = 0; mail < UNDER_WAY; mail++) {
      room.onMail(MailClass.NEW);
      for (; room.hasRoom(); begun++) {
        room.onBegun();
      }
    }
    assertThat(begun).isBetween(1, UNDER_WAY / 10);
  }

  private static int granted(Role role, boolean swamped) {
    Grants grants = new Grants(Params.DEFAULT, 0);
    grants.add(1, new CreditMessage.Ask(role, false, 0, UNDER_WAY), 0, 0);
    int[] rounds = {0};
    grants.answer(
        0, 0, swamped, () -> 0, (_, grant) -> rounds[0] = ((CreditMessage.Grant) grant).rounds());
    return rounds[0];
  }
}
