package org.zinnia.ledger.snapshot;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;
import org.zinnia.ledger.api.Account;
import org.zinnia.ledger.api.GatewayState;
import org.zinnia.ledger.state.AccountPage;
import org.zinnia.ledger.state.GatewayRecord;
import org.zinnia.ledger.state.LedgerState;
import org.zinnia.ledger.state.legacy.ReservationPage;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.entry.Horizon;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Retention;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.Merkle;
import org.zinnia.protocol.hash.MerkleTree;
import org.zinnia.protocol.memory.StateBytes;
import org.zinnia.protocol.memory.StateSize;
import org.zinnia.protocol.receipt.AccountProof;
import org.zinnia.protocol.receipt.BankControls;
import org.zinnia.protocol.receipt.RegistryProof;

/**
 * The ledger at one height: immutable, for any thread. Encoding and hashing happen on first use, on
 * the calling thread; reading an account or a gateway never waits for them.
 */
public final class LedgerSnapshot {
  /** A gateway's objects in the ledger and in its snapshots. */
  private static final int GATEWAY_BYTES = 1024;

  private static final int RESERVATION_PAGE_BYTES = 48 * ReservationPage.SIZE;

  /** 400 million accounts, whose pages one thread barely hashes between two checkpoints. */
  private static final int LARGE_STATE_PAGE_COUNT = 780_000;

  private record Commitment(List<Digest> chunkHashes, MerkleTree tree) {}

  private final SnapshotContent content;
  private volatile @Nullable List<byte[]> leadingChunks;
  private @Nullable Commitment commitment;

  public LedgerSnapshot(SnapshotContent content) {
    this.content = content;
  }

  /**
   * Throws {@link InvalidDataException} unless {@code chunks} are a canonical encoding. The caller
   * compares the state root with a certified one.
   */
  public static LedgerSnapshot fromChunks(List<byte[]> chunks) {
    return fromChanges(List.of(chunks.iterator()));
  }

  /**
   * Like {@link #fromChunks} for the first of {@code sources}. Each further one is a result of
   * {@link #encodeChanges} for the state before it.
   */
  public static LedgerSnapshot fromChanges(List<? extends Iterator<byte[]>> sources) {
    return new LedgerSnapshot(SnapshotContent.decodeChunks(new ChunkMerger(sources)));
  }

  /** Returns the chunks before the account pages, and then what differs in those pages. */
  public List<StateBytes> encodeChanges(LedgerSnapshot previous) {
    return Stream.concat(
            IntStream.range(0, getFirstPageChunkIndex())
                .mapToObj(this::getChunk)
                .map(StateBytes::new),
            PageChanges.encodeChunks(previous.content.pages(), content.pages()).stream())
        .toList();
  }

  /** Returns about what {@link #estimateSize} will, without loading the state. */
  public static StateSize estimateGenesisSize(Genesis genesis) {
    long pageCount =
        genesis.accounts().stream().mapToLong(Genesis.AccountRange::count).sum() / AccountPage.SIZE;
    return new StateSize(
        pageCount * AccountPage.UNIFORM_SIZE.balanceBytes(),
        pageCount * AccountPage.UNIFORM_SIZE.otherBytes()
            + (long) GATEWAY_BYTES * genesis.gateways().size());
  }

  /** Returns the heap of a node with this state. It visits every page. */
  public StateSize estimateSize() {
    long balanceBytes = 0;
    long otherBytes =
        GATEWAY_BYTES * content.banks().stream().mapToLong(bank -> bank.gateways().size()).sum()
            + (long) RESERVATION_PAGE_BYTES * content.reservationPages().size();
    for (AccountPage page : content.pages()) {
      balanceBytes += page.estimateBalanceBytes();
      otherBytes += page.estimateOtherBytes();
    }
    return new StateSize(balanceBytes, otherBytes);
  }

  public int getPageCount() {
    return content.pages().size();
  }

  public long getHeight() {
    return content.height();
  }

  public int getEpoch() {
    return content.epoch();
  }

  public Horizon getHorizon() {
    return content.payments().horizon().horizon();
  }

  /** Returns the height up to which the next block ignores ids and references. */
  public long getForgottenHeight() {
    return content.payments().horizon().forgotten().height();
  }

  /** Returns the number of results from the upgrade block on. */
  public long getEntryCount() {
    return content.payments().entryCount();
  }

  public Retention getRetention() {
    return content.payments().retention();
  }

  /** Returns the version of the decision that set the retention, or 0 for that of the genesis. */
  public long getRetentionVersion() {
    return content.payments().retentionVersion();
  }

  /** Returns the height of the first block of version 4, or 0 if there is none yet. */
  public long getUpgradeHeight() {
    return content.payments().upgradeHeight();
  }

  public boolean isImportComplete(int bank) {
    return content.payments().isImportComplete(bank, getHeight());
  }

  /** Returns the root of the Merkle tree over {@link #getChunkHashes}. */
  public Digest getStateRoot() {
    return getCommitment().tree.getRoot();
  }

  /**
   * Hashes up to {@code count} account pages ahead of {@link #getStateRoot}, so that a caller can
   * spread the work over time. Returns whether pages remain.
   */
  public boolean hashPages(int firstIndex, int count) {
    List<AccountPage> pages = content.pages();
    int end = Math.min(pages.size(), firstIndex + count);
    StreamSupport.stream(
            pages.subList(firstIndex, end).spliterator(), pages.size() >= LARGE_STATE_PAGE_COUNT)
        .forEach(AccountPage::getChunkHash);
    return end < pages.size();
  }

  /** Returns the Merkle leaf hash of each chunk. */
  public List<Digest> getChunkHashes() {
    return getCommitment().chunkHashes;
  }

  /** Returns the inclusion path of a chunk under {@link #getStateRoot}. */
  public List<Digest> getChunkPath(int index) {
    return getCommitment().tree.getPath(index);
  }

  public int getChunkCount() {
    return getFirstPageChunkIndex() + content.pages().size();
  }

  public byte[] getChunk(int index) {
    List<byte[]> chunks = getLeadingChunks();
    if (index < chunks.size()) {
      return chunks.get(index).clone();
    }
    return index < getFirstPageChunkIndex()
        ? content.reservationPages().get(index - chunks.size()).encodeChunk()
        : getPage(index - getFirstPageChunkIndex()).encode();
  }

  public AccountProof.Page getPage(int pageIndex) {
    return content.pages().get(pageIndex).toChunk();
  }

  public @Nullable Account getAccount(long accountId) {
    int pageIndex = findPageIndex(accountId);
    return pageIndex < 0 ? null : content.pages().get(pageIndex).getAccount(accountId);
  }

  /** Returns the open accounts by ascending id. */
  public Stream<Account> streamAccounts() {
    return content.pages().stream()
        .flatMap(
            page ->
                LongStream.range(0, AccountPage.SIZE)
                    .mapToObj(slot -> page.getAccount(page.getFirstAccountId() + slot))
                    .filter(Objects::nonNull));
  }

  public @Nullable GatewayState getGateway(int gatewayId) {
    List<GatewayRecord> gateways = getGatewayRecords(Ids.getGatewayBank(gatewayId));
    int index = searchIndex(gateways, gateway -> gateway.state().gatewayId(), gatewayId);
    return index < 0 ? null : gateways.get(index).state();
  }

  /**
   * Returns the bank's gateways by ascending id, with revoked ones and without the admin identity.
   */
  public List<GatewayState> listGateways(int bank) {
    return getGatewayRecords(bank).stream().skip(1).map(GatewayRecord::state).toList();
  }

  /** Returns {@link BankControls#EMPTY} for a bank that has joined since. */
  public BankControls getControls(int bank) {
    return bank < content.banks().size()
        ? content.banks().get(bank).controls()
        : BankControls.EMPTY;
  }

  /** Returns the unexpired approvals of each bank, by bank id. */
  public List<List<Operation>> listApprovals() {
    return content.banks().stream()
        .map(
            bank ->
                Stream.<Operation>concat(
                        bank.approvals().stream(), bank.controls().approvals().stream())
                    .toList())
        .toList();
  }

  /** Returns null if the account is not open. */
  public @Nullable AccountProof proveAccount(long accountId) {
    if (getAccount(accountId) == null) {
      return null;
    }
    int chunkIndex = getFirstPageChunkIndex() + findPageIndex(accountId);
    // Decoding gives the caller its own array instead of the one that ledgers share.
    AccountProof.Page page = ByteReader.decode(getChunk(chunkIndex), AccountProof.Page::read);
    return new AccountProof(
        accountId, page, chunkIndex, getChunkCount(), getCommitment().tree.getPath(chunkIndex));
  }

  /** Returns the first id of each page that begins from {@code startId} to below {@code endId}. */
  public List<Long> listPageIds(long startId, long endId) {
    return content.pages().stream()
        .map(AccountPage::getFirstAccountId)
        .filter(firstId -> firstId >= startId && firstId < endId)
        .toList();
  }

  /** Returns the proof of the first open account in a page of {@link #listPageIds}. */
  public AccountProof provePage(long firstId) {
    return LongStream.range(firstId, firstId + AccountPage.SIZE)
        .mapToObj(this::proveAccount)
        .filter(Objects::nonNull)
        .findFirst()
        .orElseThrow();
  }

  /** {@code bank} must exist. */
  public RegistryProof proveRegistry(int bank) {
    List<byte[]> chunks = getLeadingChunks();
    List<RegistryProof.Fragment> fragments = new ArrayList<>();
    List<List<Digest>> paths = new ArrayList<>();
    int end = 0;
    for (int index = 0; index < chunks.size(); index++) {
      // The chunk type follows the version byte.
      if (chunks.get(index)[1] != RegistryProof.Fragment.CHUNK_TYPE) {
        continue;
      }
      RegistryProof.Fragment fragment =
          ByteReader.decode(chunks.get(index), RegistryProof.Fragment::read);
      if (fragment.bank() == bank) {
        fragments.add(fragment);
        paths.add(getCommitment().tree.getPath(index));
        end = index + 1;
      }
    }
    return new RegistryProof(end - fragments.size(), getChunkCount(), fragments, paths);
  }

  public Digest getChainId() {
    return content.chainId();
  }

  public LedgerState createState() {
    return new LedgerState(
        content.banks(),
        content.reservationPages(),
        content.pages(),
        content.payments(),
        content.hasDeadlines(),
        content.hasStartMarkers());
  }

  private int getFirstPageChunkIndex() {
    return getLeadingChunks().size() + content.reservationPages().size();
  }

  /** A race only repeats the encoding. */
  private List<byte[]> getLeadingChunks() {
    List<byte[]> chunks = leadingChunks;
    if (chunks == null) {
      chunks = content.encodeLeadingChunks();
      leadingChunks = chunks;
    }
    return chunks;
  }

  private synchronized Commitment getCommitment() {
    if (commitment == null) {
      if (getPageCount() >= SnapshotContent.MINIMUM_PARALLEL_PAGE_COUNT) {
        content.pages().parallelStream().forEach(AccountPage::getChunkHash);
      }
      List<Digest> hashes =
          Stream.of(
                  getLeadingChunks().stream().map(Merkle::hashLeaf),
                  content.reservationPages().stream().map(ReservationPage::getChunkHash),
                  content.pages().stream().map(AccountPage::getChunkHash))
              .flatMap(Function.identity())
              .toList();
      commitment = new Commitment(hashes, MerkleTree.fromLeafHashes(hashes));
    }
    return commitment;
  }

  private List<GatewayRecord> getGatewayRecords(int bank) {
    return bank >= 0 && bank < content.banks().size()
        ? content.banks().get(bank).gateways()
        : List.of();
  }

  private int findPageIndex(long accountId) {
    return searchIndex(
        content.pages(), AccountPage::getFirstAccountId, AccountPage.getFirstAccountId(accountId));
  }

  /** Returns the index of the element with {@code key} in a list sorted by key, or -1. */
  private static <T> int searchIndex(List<T> elements, ToLongFunction<T> keyFunction, long key) {
    int low = 0;
    int high = elements.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (keyFunction.applyAsLong(elements.get(middle)) < key) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low < elements.size() && keyFunction.applyAsLong(elements.get(low)) == key ? low : -1;
  }
}
