package org.zinnia.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.consensus.LockstepCluster.Host;
import org.zinnia.consensus.message.ManifestPage;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.message.SyncMessage.BlockRequest;
import org.zinnia.consensus.message.SyncMessage.ChunkRequest;
import org.zinnia.consensus.message.SyncMessage.ChunkResponse;
import org.zinnia.consensus.message.SyncMessage.ManifestPageResponse;
import org.zinnia.consensus.message.SyncMessage.ManifestResponse;
import org.zinnia.ledger.snapshot.LedgerSnapshot;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.entry.Currency;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.hash.Digest;

/** An empty replica fetches a state whose manifest has four pages. */
class StateTransferTest {
  private static final int ACCOUNT_PAGE_COUNT = 3 * ManifestPage.HASH_COUNT;

  private final LockstepCluster cluster = LockstepCluster.createWithAccounts(7, listAccounts());
  private final List<Host> holders = cluster.getHosts(0, 1, 2, 3, 4, 5);
  private final Host empty = cluster.getHosts(6).getFirst();

  @BeforeEach
  void startHolders() {
    cluster.connectOnly(holders);
    cluster.settleTransfer(holders, 1, 101);
    // An empty replica takes a state only above 256 blocks. These transfers are rejected.
    for (int count = 0; count < 270; count++) {
      cluster.submitTransfer(holders.getFirst(), 1_000);
      cluster.runFor(60);
    }
    cluster.waitUntil(holders, holder -> holder.getStatus().checkpointHeight() > 260);
    holders.forEach(holder -> holder.lossFilter = BlockRequest.class::isInstance);
  }

  @Test
  void requestsEachChunkOnce() {
    List<Integer> requestedIndexes = new ArrayList<>();
    cluster.setMessageMapper(
        message -> {
          if (message instanceof ChunkRequest(_, int firstIndex, int count)) {
            IntStream.range(firstIndex, firstIndex + count).forEach(requestedIndexes::add);
          }
          return message;
        });

    fetchState();

    assertThat(requestedIndexes).hasSize(getState().getChunkCount()).doesNotHaveDuplicates();
    assertThat(empty.rejectedTypes).isEmpty();
  }

  /** The path of the first page is the same for every count that needs three or four pages. */
  @ParameterizedTest
  @ValueSource(ints = {2 * ManifestPage.HASH_COUNT + 1, 4 * ManifestPage.HASH_COUNT, 1 << 30})
  void blamesNoOtherHolderForAManifestWithAFalseChunkCount(int chunkCount) {
    var isAltered = new AtomicBoolean();
    cluster.setMessageMapper(
        message ->
            message instanceof ManifestResponse(var checkpoint, var block, var history, var page)
                    && !isAltered.getAndSet(true)
                ? new ManifestResponse(
                    checkpoint,
                    block,
                    history,
                    new ManifestPage(chunkCount, page.chunkHashes(), page.path()))
                : message);

    fetchState();

    assertThat(empty.rejectedTypes).hasSizeLessThan(2).doesNotContain("ChunkResponse");
  }

  @Test
  void rejectsAPageThatDoesNotMatchTheStateRoot() {
    var isAltered = new AtomicBoolean();
    cluster.setMessageMapper(
        message ->
            message instanceof ManifestPageResponse(var request, var page)
                    && !isAltered.getAndSet(true)
                ? new ManifestPageResponse(
                    request,
                    new ManifestPage(page.chunkCount(), page.chunkHashes().reversed(), page.path()))
                : message);

    fetchState();

    assertThat(empty.rejectedTypes).containsExactly("ManifestPageResponse");
  }

  /** The holders serve only half of the first state, so the download ends with a newer one. */
  @Test
  void keepsTheUnchangedChunksOfAnAbandonedDownload() {
    List<Digest> stateRoots = new ArrayList<>();
    var receivedCount = new AtomicInteger();
    cluster.setMessageMapper(
        message -> {
          if (message instanceof ChunkResponse(Digest stateRoot, int firstIndex, var chunks)) {
            stateRoots.add(stateRoot);
            if (stateRoot.equals(stateRoots.getFirst()) && firstIndex >= ACCOUNT_PAGE_COUNT / 2) {
              return new ChunkResponse(stateRoot, firstIndex, List.of());
            }
            receivedCount.addAndGet(chunks.size());
          }
          return message;
        });

    fetchState();

    assertThat(stateRoots.getLast()).isNotEqualTo(stateRoots.getFirst());
    assertThat(receivedCount.get()).isLessThan(ACCOUNT_PAGE_COUNT * 11 / 10);
  }

  @Test
  void storesNoUnrequestedChunkOfAnAbandonedDownload() {
    List<LedgerSnapshot> offeredStates = new ArrayList<>();
    cluster.setMessageMapper(
        message -> {
          if (message instanceof ManifestResponse) {
            offeredStates.add(getState());
          }
          return message instanceof ChunkRequest ? null : message;
        });
    connectEmptyReplica();
    cluster.waitUntil(holders, _ -> offeredStates.stream().distinct().count() == 2);
    LedgerSnapshot abandoned = offeredStates.getFirst();
    long fetchedBytes = empty.getStatus().fetchedBytes();

    Message unrequested =
        new ChunkResponse(
            abandoned.getStateRoot(),
            ACCOUNT_PAGE_COUNT,
            List.of(abandoned.getChunk(ACCOUNT_PAGE_COUNT)));
    holders.getFirst().sendToAll(unrequested);
    cluster.runFor(100);

    assertThat(empty.getStatus().fetchedBytes()).isEqualTo(fetchedBytes);
  }

  @Test
  void servesALargeStateForLongerThanFiveMinutesButNotForever() {
    Digest stateRoot = getState().getStateRoot();
    List<Integer> chunkCounts = new ArrayList<>();
    cluster.setMessageMapper(
        message -> {
          if (message instanceof ChunkResponse response) {
            chunkCounts.add(response.chunks().size());
          }
          return message;
        });
    holders.subList(2, 6).forEach(holder -> holder.lossFilter = ChunkRequest.class::isInstance);

    for (int second = 0; second <= 320; second += 10) {
      holders.get(1).sendToAll(new ChunkRequest(stateRoot, 0, 1));
      cluster.runFor(10_000);
    }

    assertThat(getState().getStateRoot()).isNotEqualTo(stateRoot);
    assertThat(chunkCounts).hasSize(33).endsWith(1, 0);
  }

  private void fetchState() {
    connectEmptyReplica();
    cluster.waitUntil(List.of(empty), host -> host.getStatus().committedTip().height() > 0);
    assertThat(empty.getStatus().lowestHeight()).isPositive();
    assertThat(empty.readPayeeBalance()).isEqualTo(101);
  }

  private void connectEmptyReplica() {
    cluster.connectOnly(cluster.getHosts(0, 1, 2, 3, 4, 5, 6));
  }

  private LedgerSnapshot getState() {
    return Objects.requireNonNull(holders.getFirst().getReplica().getHead().checkpoint())
        .snapshot();
  }

  /** One account in each page. */
  private static List<Genesis.AccountRange> listAccounts() {
    return IntStream.rangeClosed(1, ACCOUNT_PAGE_COUNT)
        .mapToObj(
            page ->
                new Genesis.AccountRange(
                    Ids.createAccountId(0, 512 * page), 1, Currency.parseCode("EUR"), 1, 0))
        .toList();
  }
}
