package org.zinnia.cli.audit;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.base.CommandException;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.history.audit.BundleFile;
import org.zinnia.history.audit.BundleManifest;
import org.zinnia.protocol.document.Document;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.epoch.EpochHistory;

/**
 * An input of the verifier that can be read more than once.
 *
 * @param pipedContent null for a regular file
 */
record CaseFile(Path path, boolean isBundle, byte @Nullable [] pipedContent) {
  static CaseFile openFile(Path path) throws IOException {
    if (Files.isRegularFile(path)) {
      return new CaseFile(path, BundleFile.isBundle(path), null);
    }
    try (InputStream input = Files.newInputStream(path)) {
      byte[] content = input.readNBytes(Documents.MAXIMUM_LENGTH + 1);
      if (BundleFile.isBundle(new ByteArrayInputStream(content))) {
        throw new CommandException(
            ExitCodes.USAGE,
            path + " is an incident bundle, which must be a regular file and not a pipe");
      }
      return new CaseFile(path, false, content);
    }
  }

  Document readDocument() throws IOException {
    return pipedContent == null
        ? Documents.read(path)
        : Documents.parse(pipedContent, Document.class);
  }

  /** Returns {@code known} with the epochs of this file. */
  EpochHistory mergeEpochs(EpochHistory known) throws IOException {
    return isBundle
        ? known.mergeRecords(BundleManifest.readFile(path).epochRecords())
        : readDocument().mergeEpochs(known);
  }
}
