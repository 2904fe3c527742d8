package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.hash.MerkleTree;
import org.zinnia.protocol.receipt.Receipt;

/** The results of one block omit the path hashes that they share. */
class SharedPathTest {
  private static final int LEAF_COUNT = 1_501;
  private static final BlockProof PROOF = null;

  /** Every 15th leaf, as for one of 31 banks, and the last one, whose path is shorter. */
  private final List<Receipt> receipts = createReceipts();

  @Test
  void restoresEveryPathFromTwoThirdsOfTheBytes() {
    var shared = encodeBlock(receipts, true);

    assertThat(WireCodec.decodeResults(shared, PROOF)).isEqualTo(receipts);
    assertThat(WireCodec.decodeResults(encodeBlock(receipts.reversed(), true), PROOF))
        .isEqualTo(receipts.reversed());
    assertThat(shared.getSerializedSize())
        .isLessThan(encodeBlock(receipts, false).getSerializedSize() * 2 / 3);
  }

  @Test
  void sendsWholePathsUnlessTheCallerAsks() {
    assertThat(encodeBlock(receipts, false).getResultsList())
        .map(result -> WireCodec.decodeResult(result, PROOF))
        .isEqualTo(receipts);
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 1, 12 * 32, Integer.MAX_VALUE})
  void rejectsAnInvalidSharedLength(int length) {
    var block = encodeBlock(receipts, true).toBuilder();
    block.getResultsBuilder(1).setSharedPathLength(length);

    assertThatThrownBy(() -> WireCodec.decodeResults(block.build(), PROOF))
        .isInstanceOf(InvalidDataException.class);
  }

  private static Wire.BlockReceipts encodeBlock(List<Receipt> receipts, boolean sharesPaths) {
    return Wire.BlockReceipts.newBuilder()
        .addAllResults(WireCodec.encodeResults(receipts, sharesPaths))
        .build();
  }

  private static List<Receipt> createReceipts() {
    List<EntryContent> contents =
        IntStream.range(0, LEAF_COUNT)
            .mapToObj(
                index ->
                    new EntryContent(Ids.createGatewayId(0, 1), index, MockChain.createTransfer(1)))
            .toList();
    var tree =
        MerkleTree.fromLeafHashes(
            contents.stream().map(content -> content.hashResult(Outcome.APPLIED)).toList());
    return IntStream.iterate(0, index -> index < LEAF_COUNT, index -> index + 15)
        .mapToObj(
            index ->
                new Receipt(
                    contents.get(index), Outcome.APPLIED, index, tree.getPath(index), PROOF))
        .toList();
  }
}
