package org.zinnia.node.gateway.common;

import io.grpc.Status;
import org.zinnia.client.grpc.Limits;

/** Turns away the programs that still identify a payment by its gateway and sequence number. */
public final class FormatVersion {

  private FormatVersion() {}

  /** Throws {@link StatusRuntimeException} unless a request's {@code format_version} is current. */
  public static void requireCurrent(int formatVersion) {
    if (formatVersion != Limits.FORMAT_VERSION) {
      throw Status.FAILED_PRECONDITION
          .withDescription(
              "format_version=%s, expected %d: upgrade the gateway to this replica's release, and import its journal with 'zinnia journal import'; its cursor stays valid"
                  .formatted(Integer.toUnsignedString(formatVersion), Limits.FORMAT_VERSION))
          .asRuntimeException();
    }
  }
}
