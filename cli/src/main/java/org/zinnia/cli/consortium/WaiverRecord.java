package org.zinnia.cli.consortium;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.document.Proposal;
import org.zinnia.protocol.file.DurableFiles;
import org.zinnia.protocol.hash.Digest;

/**
 * Keeps an admin key from signing two waivers for one epoch, which could give that epoch two
 * successors. The record is one file for each epoch, beside the key file.
 */
public final class WaiverRecord {
  private WaiverRecord() {}

  /**
   * Durably records the waiver, or throws if the key has signed another. Call it before signing.
   */
  public static void recordWaiver(Path keyFile, Digest chainId, Proposal.WaiveSupermajority waiver)
      throws IOException {
    Path file = Path.of(keyFile.toRealPath() + ".waiver-" + chainId.toHex() + "-" + waiver.epoch());
    String seats = waiver.seats().toString();
    try {
      DurableFiles.createFile(file, seats.getBytes(StandardCharsets.UTF_8));
    } catch (FileAlreadyExistsException exception) {
      String signedSeats = Files.readString(file);
      InvalidDataException.require(
          signedSeats.equals(seats),
          "this key has signed a waiver of epoch %d for seats %s, as %s records, and must not sign a second",
          waiver.epoch(),
          signedSeats,
          file);
    }
  }
}
