package org.zinnia.cli;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.Proposal;
import org.zinnia.protocol.document.ProposalDocument;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Retention;

class EditedRetentionTest {
  @Test
  void signsNoProposalOfARetentionBelowFiveMinutes(@TempDir Path directory) throws IOException {
    try (var banks = new TestConsortium(directory)) {
      banks.createDraft();
      var proposal = new Proposal.Decide(0, new Operation.ApproveRetention(new Retention(1, 1), 1));
      Documents.write(
          directory.resolve("proposal.json"),
          ProposalDocument.of(proposal, Documents.readAnchor(directory.resolve("draft.json"))));

      banks.assertError(
          1,
          "proposal sign @proposal.json --admin-key @bank0/admin.key --genesis @draft.json",
          "below 5 minutes");
    }
  }
}
