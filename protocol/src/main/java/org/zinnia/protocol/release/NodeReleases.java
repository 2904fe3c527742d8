package org.zinnia.protocol.release;

import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Encodable;

/**
 * One node's claim about its releases.
 *
 * @param staged the release that has started beside the node and waits for an {@link
 *     UpgradeApproval}
 */
public record NodeReleases(Release running, @Nullable Release staged) implements Encodable {
  public static NodeReleases read(ByteReader reader) {
    return new NodeReleases(Release.read(reader), reader.readOptional(Release::read));
  }

  /** Returns whether the node runs {@code protocolVersion}, or can switch to it at once. */
  public boolean isReadyFor(int protocolVersion) {
    return running.protocolVersion() == protocolVersion
        || (staged != null && staged.protocolVersion() == protocolVersion);
  }

  @Override
  public void write(ByteWriter writer) {
    writer.write(running).writeOptional(staged);
  }
}
