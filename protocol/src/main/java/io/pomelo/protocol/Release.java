package io.pomelo.protocol;

import java.util.Objects;

/** Identifies this build. */
public final class Release {
  private Release() {}

  /** Returns the version in the jar's manifest, such as {@code 0.2.0}. */
  public static String getName() {
    return Objects.requireNonNullElse(
        Release.class.getPackage().getImplementationVersion(), "(unpackaged)");
  }
}
