package org.keelrow.net;

import java.util.Objects;

/** The release of Keelrow that is running. */
public final class Version {
  /** From the jar's manifest, which classes that run straight from a build folder lack. */
  public static final String CURRENT =
      Objects.requireNonNullElse(Version.class.getPackage().getImplementationVersion(), "dev");

  private Version() {}
}
