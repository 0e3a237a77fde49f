package org.keelrow.api.sheet;

import java.util.Locale;
import org.keelrow.api.v1.Forward;

/** What a price is for, as desks write it. */
public final class Units {
  private Units() {}

  public static Forward.Unit read(String text) {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "day", "days" -> Forward.Unit.DAY;
      case "tonne", "tonnes", "t", "mt" -> Forward.Unit.TONNE;
      case "container", "containers", "feu" -> Forward.Unit.CONTAINER;
      default -> throw new SheetException("is not day, tonne or container");
    };
  }
}
