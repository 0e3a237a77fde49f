package org.keelrow.ledger.share;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PlacesTest {
  private final List<String> evicted = new ArrayList<>();

  @Test
  void aNewcomerNeverPutsOutAMember() {
    var places = new Places<String>(2, evicted::add);
    assertThat(places.take("a", "office", "A") && places.take("b", "office", "B")).isTrue();
    assertThat(places.take("c", "home", "C")).isFalse();
    assertThat(places.take("d", "home", null)).isFalse();
    assertThat(evicted).isEmpty();
    places.release("a");
    assertThat(places.take("c", "home", "C")).isTrue();
  }

  @Test
  void strangersMakeWayForMembersAndForLessCrowdedAddressesButNotInCircles() {
    var places = new Places<String>(2, evicted::add);
    assertThat(places.take("a", "flood", null) && places.take("b", "flood", null)).isTrue();
    assertThat(places.take("keeper", "elsewhere", null)).isTrue();
    assertThat(places.take("b", "flood", null)).isFalse();
    assertThat(places.take("c", "third", null)).isFalse();
    assertThat(evicted).containsExactly("b");
    assertThat(places.take("member", "flood", "M")).isTrue();
    assertThat(evicted).hasSize(2);
  }

  @Test
  void oneMemberCannotHoldEveryPlace() {
    var places = new Places<String>(Places.PER_MEMBER + 1, evicted::add);
    for (int i = 0; i <= Places.PER_MEMBER; i++) {
      assertThat(places.take("greedy " + i, "host " + i, "G")).isTrue();
    }
    assertThat(places.take("other", "home", "O")).isTrue();
    assertThat(evicted).containsExactly("greedy " + Places.PER_MEMBER);
  }
}
