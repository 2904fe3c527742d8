package org.zinnia.cli.option;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.base.CommandException;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.MissingRecordsException;
import org.zinnia.protocol.hash.Digest;
import picocli.CommandLine.Option;

/** The option with which the user vouches for a trust anchor. */
public final class FingerprintOption {
  @Option(
      names = "--fingerprint",
      paramLabel = "HEX",
      description =
          "Refuse a trust anchor with another fingerprint. Without it, an anchor after epoch 8 needs its epoch records.")
  private @Nullable String fingerprint;

  public EpochHistory readAnchor(Path file) throws IOException {
    if (fingerprint == null) {
      return Documents.readAnchor(file);
    }
    if (!fingerprint.matches("[0-9a-fA-F]{64}")) {
      throw new CommandException(
          ExitCodes.USAGE, "--fingerprint=%s is not 64 hexadecimal digits".formatted(fingerprint));
    }
    return Documents.readAnchor(file, Digest.fromHex(fingerprint.toLowerCase(Locale.ROOT)));
  }

  /** Throws unless the fingerprint or the record source confirms the summary of {@code anchor}. */
  public static EpochHistory requireConfirmed(EpochHistory anchor, Path file) {
    try {
      anchor.confirmSummary();
      return anchor;
    } catch (MissingRecordsException exception) {
      throw new MissingRecordsException(
          "%s has a summary of epoch %d, which counts only with its epoch records, or with a --fingerprint that other banks have confirmed: %s"
              .formatted(file, anchor.getEpoch(), exception.getMessage()));
    }
  }
}
