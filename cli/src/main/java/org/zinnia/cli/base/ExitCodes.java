package org.zinnia.cli.base;

public final class ExitCodes {
  public static final int SUCCESS = 0;

  /** The input is invalid, or the request was rejected. */
  public static final int INVALID = 1;

  public static final int USAGE = 2;

  /** A resource is unavailable, or the outcome is unknown. */
  public static final int UNAVAILABLE = 3;

  private ExitCodes() {}
}
