package org.keelrow.cli.demo;

import java.time.Duration;
import org.keelrow.cli.text.Screen;
import org.keelrow.cli.text.Table;

/** Tells the story, with the seconds since it began in the margin. */
final class Narrator {
  private static final String MARGIN = "       ";

  private final Screen screen;
  private final long started = System.nanoTime();

  Narrator(Screen screen) {
    this.screen = screen;
  }

  void scene(String line) {
    screen.blank();
    screen.say(
        "%3d s  %s".formatted(Duration.ofNanos(System.nanoTime() - started).toSeconds(), line));
  }

  void say(String line) {
    screen.say(MARGIN + line);
  }

  void show(Table table) {
    table.lines().forEach(line -> screen.say(MARGIN + "  " + line));
  }
}
