package org.keelrow.protocol.engine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class UnsavedWritesTest {
  private final UnsavedWrites unsaved = new UnsavedWrites();

  @Test
  void inputThatFillsTheLogDoesNotShutTheBacklogOut() {
    unsaved.onFlush(200, false);
    unsaved.onFlush(100, true);
    assertThat(unsaved.backlogHasItsThird()).isFalse();

    unsaved.onFlush(1, true);
    assertThat(unsaved.backlogHasItsThird()).isTrue();
  }

  @Test
  void theBacklogWaitsOnlyForASaveOfItsOwn() {
    unsaved.onFlush(0, false);
    unsaved.onFlush(5, true);
    assertThat(unsaved.backlogHasItsThird()).isTrue();

    unsaved.onSaved();
    assertThat(unsaved.backlogHasItsThird()).isFalse();
  }
}
