package org.zinnia.protocol.document;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.codec.OmittedIfNull;
import org.zinnia.protocol.entry.Disposition;
import org.zinnia.protocol.epoch.BlockVerdict;

/**
 * What a valid document proves.
 *
 * @param findings one sentence for each element
 * @param finality the verdict of a receipt, or of the current receipt of a reversal proof
 * @param disposition of a reversal proof; null unless its current receipt is saved or final, and is
 *     of the same use of the id
 * @param culprits of evidence, or those that caused a reversal
 * @param sequenceStatus of a proof that a sequence number is unused
 */
public record Verdict(
    List<String> findings,
    @Nullable BlockVerdict finality,
    @Nullable Disposition disposition,
    Attribution culprits,
    @OmittedIfNull UnusedSequenceDocument.@Nullable Status sequenceStatus) {
  public Verdict(
      List<String> findings,
      @Nullable BlockVerdict finality,
      @Nullable Disposition disposition,
      Attribution culprits) {
    this(findings, finality, disposition, culprits, null);
  }
}
