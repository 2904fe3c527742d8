package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.client.journal.ClientJournal;
import org.zinnia.client.journal.JournalEntry;
import org.zinnia.client.journal.Retention;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.receipt.Receipt;

class JournalHeapTest {
  private static final List<Digest> RECEIVED_PATH =
      WireCodec.decodePath(WireCodec.encodePath(List.of(new Digest(1, 2, 3, 4), Digest.ZERO)));

  @RegisterExtension final MockCluster cluster = new MockCluster();
  @TempDir Path directory;

  @Test
  void restoresReceiptsWithASharedBlockProofAndPackedPaths() {
    MockChain chain = cluster.chain;
    var proof = chain.executeEntry(chain.signEntry(0, MockChain.createTransfer(1))).blockProof();
    JournalEntry[] entries =
        IntStream.range(0, 4)
            .mapToObj(sequence -> createSavedEntry(sequence, proof))
            .toArray(JournalEntry[]::new);
    cluster.writeJournal(directory, entries);

    try (var journal =
        ClientJournal.open(
            directory, chain.getHistory().getChainId(), MockChain.GATEWAY_ID, Retention.DEFAULT)) {
      List<JournalEntry> restored = journal.listOpenEntries();
      assertThat(restored).containsExactly(entries);
      for (JournalEntry entry : restored) {
        assertThat(entry.receipt().blockProof())
            .isSameAs(restored.getFirst().receipt().blockProof());
        assertThat(entry.receipt().content()).isSameAs(entry.content());
        assertThat(entry.receipt().resultsPath()).hasSameClassAs(RECEIVED_PATH);
      }
    }
  }

  private static JournalEntry createSavedEntry(int sequence, BlockProof proof) {
    var content = new EntryContent(MockChain.GATEWAY_ID, sequence, MockChain.createTransfer(1));
    var receipt = new Receipt(content, Outcome.APPLIED, sequence, RECEIVED_PATH, proof);
    return new JournalEntry(null, content, false, receipt, null, null, JournalEntry.NOT_FINAL);
  }
}
