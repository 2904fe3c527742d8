package org.zinnia.protocol.document;

import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.codec.OmittedIfNull;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.Operation;

/** The JSON form of an {@link EntryContent}, which has either a sequence number or a payment id. */
record ContentFields(
    int gatewayId,
    @OmittedIfNull @Nullable Long sequence,
    @OmittedIfNull @Nullable EntryId id,
    Operation operation) {

  static ContentFields of(EntryContent content) {
    return content.id().isSequence()
        ? new ContentFields(content.gatewayId(), content.sequence(), null, content.operation())
        : new ContentFields(content.gatewayId(), null, content.id(), content.operation());
  }

  EntryContent toContent() {
    if (sequence != null && id == null) {
      return new EntryContent(gatewayId, sequence, operation);
    }
    if (sequence == null && id != null && !id.isSequence()) {
      return new EntryContent(gatewayId, id, operation);
    }
    throw new InvalidDataException(
        "expected either the field sequence, or an id that does not start with 8 zero bytes");
  }
}
