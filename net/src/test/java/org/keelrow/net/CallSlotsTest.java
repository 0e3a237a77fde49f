package org.keelrow.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CallSlotsTest {
  @Test
  void aFirstTryOvertakesRetries() {
    CallSlots slots = new CallSlots(1, Runnable::run);
    List<String> begun = new ArrayList<>();
    slots.acquire(true, () -> begun.add("holder"));
    slots.acquire(true, () -> begun.add("retry"));
    slots.acquire(false, () -> begun.add("first try"));
    assertThat(begun).containsExactly("holder");

    slots.release();
    assertThat(begun).containsExactly("holder", "first try");

    slots.release();
    slots.release();
    slots.acquire(true, () -> begun.add("later"));
    assertThat(begun).containsExactly("holder", "first try", "retry", "later");
  }
}
