package org.zinnia.consensus.sync;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.Branch;
import org.zinnia.consensus.context.BoundedMap;
import org.zinnia.consensus.context.IntervalTimer;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.message.CitationNotice;
import org.zinnia.consensus.message.GossipMessage;
import org.zinnia.consensus.signer.Signer;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Rank;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.epoch.Report;

/**
 * Stores the abandoned blocks that any seat would cite in its report. No catch-up or backfill
 * copies them to a new disk, and a report is unusable once no replica has them.
 */
public final class AbandonedBlockFetcher {
  private static final int POLLS_PER_SEAT = 4;
  private static final int NO_SENDER = Ids.MAXIMUM_BANK_COUNT;
  private static final int MAXIMUM_DOWNLOADS_PER_SENDER = 16;
  private static final int MAXIMUM_BLOCK_COUNT =
      Ids.MAXIMUM_BANK_COUNT * Report.Body.MAXIMUM_BRANCH_COUNT;

  /** Each miss keeps other requests from that peer, and a block can be lost everywhere. */
  private static final long RETRY_DELAY_MILLIS = 30_000;

  private static final class PendingBlock {
    int pollCount;
    long retryMillis = Long.MIN_VALUE;

    boolean hasFailed() {
      return retryMillis != Long.MIN_VALUE;
    }
  }

  private final ReplicaContext context;
  private final Signer signer;
  private final BlockFetcher fetcher;
  private final IntervalTimer timer;
  private final CitationStore citations;

  /** Each sender has its own queue, so a faulty one cannot delay or evict the others' blocks. */
  private final Map<Integer, Map<BlockId, PendingBlock>> pendingByBank = new TreeMap<>();

  private final Set<BlockId> storedIds = BoundedMap.createSet(MAXIMUM_BLOCK_COUNT);
  private final Set<BlockId> announcedIds = BoundedMap.createSet(MAXIMUM_BLOCK_COUNT);
  private int rotation;
  private boolean isSigningNotice;
  private boolean areStoredCitationsQueued;

  public AbandonedBlockFetcher(ReplicaContext context, Signer signer, BlockFetcher fetcher) {
    this.context = context;
    this.signer = signer;
    this.fetcher = fetcher;
    timer = new IntervalTimer(context.getConfig().gossipIntervalMillis());
    citations = new CitationStore(context, this::isCitable);
  }

  /** Returns this seat's abandoned blocks, and its lock if the committed chain has left that. */
  public List<Certificate> listOwnCertificates() {
    if (!signer.isInEpoch(context.getEpoch())) {
      return List.of();
    }
    List<Certificate> certificates = new ArrayList<>(signer.getState().abandoned());
    Certificate lock = signer.getState().main().lock();
    long committedHeight = Objects.requireNonNull(context.getStore().getCommittedTip()).height();
    if (lock != null
        && lock.getRank().height() <= committedHeight
        && !Branch.isCommitted(fetcher, lock.getBlockId())) {
      certificates.add(lock);
    }
    return certificates;
  }

  /** Returns this seat's certificates in turn, for its status, or null if it has none. */
  public @Nullable Certificate selectCertificate() {
    List<Certificate> certificates = listOwnCertificates();
    if (certificates.isEmpty()) {
      return null;
    }
    Certificate selected = certificates.get(Math.floorMod(rotation++, certificates.size()));
    announcedIds.add(selected.getBlockId());
    return selected;
  }

  /** Returns the committed height up to which a status has had each of this seat's certificates. */
  long computeCitedHeight() {
    return listOwnCertificates().stream()
        .filter(cited -> !announcedIds.contains(cited.getBlockId()))
        .mapToLong(cited -> cited.getRank().height() - 1)
        .reduce(Objects.requireNonNull(context.getStore().getCommittedTip()).height(), Math::min);
  }

  /** Sends this seat's notice if it cites any block, after signing it if a block is new. */
  public void broadcastNotice() {
    List<Certificate> cited = listOwnCertificates();
    if (cited.isEmpty() || isSigningNotice) {
      return;
    }
    var body =
        new CitationNotice.Body(
            context.getEpoch(),
            context.getPeers().getOwnBank(),
            cited.stream().map(Certificate::getRank).reduce(Rank.ZERO, Rank::max),
            cited.stream().map(Certificate::getBlockId).toList());
    CitationNotice notice = findNotice(body.bank());
    if (citations.isNewerNotice(body)) {
      isSigningNotice = signer.signCitationNotice(body, this::onNoticeSigned).isSigned();
    } else if (notice != null) {
      context.getPeers().broadcast(new GossipMessage.CitationNoticeMessage(notice));
    }
  }

  /** Takes an unverified notice from its seat or from a relay. */
  public void addNotice(CitationNotice notice) {
    CitationNotice.Body body = notice.body();
    if (citations.isNewerNotice(body)) {
      byte[] message =
          body.createSignedBytes(
              context.getHistory().getChainId(), context.getDecisionHash(body.epoch()));
      InvalidDataException.require(
          context
              .getVerifier()
              .signatureVerifier()
              .verify(
                  context.getCommittee().getKeys(body.bank()).getFirst(),
                  message,
                  notice.signature()),
          "the citation notice of bank=%d has an invalid signature",
          body.bank());
      citations.addNotice(notice);
    }
  }

  @Nullable CitationNotice findNotice(int bank) {
    return citations.findNotice(bank);
  }

  /** Returns the certificates of the uncommitted blocks that {@code bank} is known to cite. */
  List<Certificate> listCitations(int bank) {
    return (bank == context.getPeers().getOwnBank()
            ? listOwnCertificates()
            : citations.listCertificates(bank))
        .stream().filter(this::isCitable).limit(Report.Body.MAXIMUM_BRANCH_COUNT).toList();
  }

  /** Returns whether {@link #addCitation} would verify the signatures of {@code certificate}. */
  public boolean needsVerification(Certificate certificate) {
    return isCitable(certificate) && citations.findCertificate(certificate.statement()) == null;
  }

  /**
   * Takes an unverified certificate of which {@code senderBank} says that {@code citingBank} cites
   * it.
   */
  public void addCitation(int senderBank, int citingBank, Certificate certificate) {
    if (!isCitable(certificate)) {
      return;
    }
    Certificate verified = citations.findCertificate(certificate.statement());
    if (verified == null) {
      context.verifyCertificate(certificate);
      verified = certificate;
    }
    citations.addCertificate(citingBank, verified, senderBank != citingBank);
    addBlock(senderBank, verified.getBlockId());
  }

  /** Takes a block that a stopped seat may cite when it returns. */
  void addUncitedBlock(BlockId id) {
    addBlock(NO_SENDER, id);
  }

  /** Returns the number of cited blocks that are not stored, including those awaiting a retry. */
  public long countPendingBlocks() {
    return pendingByBank.values().stream().mapToLong(Map::size).sum();
  }

  /** The epoch record names the blocks of the closed epoch that the backfill must store. */
  public void beginEpoch() {
    pendingByBank.clear();
    storedIds.clear();
    citations.loadCitations();
    areStoredCitationsQueued = false;
  }

  /** Call this periodically while the epoch is not frozen and the chain is reconciled. */
  public void runTimers() {
    if (timer.tryRestart(context.getTimeMillis())) {
      int ownBank = context.getPeers().getOwnBank();
      listOwnCertificates().forEach(cited -> addBlock(ownBank, cited.getBlockId()));
      if (!areStoredCitationsQueued) {
        queueStoredCitations();
        areStoredCitationsQueued = true;
      }
      pendingByBank.forEach(this::pollBlocks);
    }
  }

  private void onNoticeSigned(CitationNotice notice) {
    isSigningNotice = false;
    citations.addNotice(notice);
    context.getPeers().broadcast(new GossipMessage.CitationNoticeMessage(notice));
  }

  /** The sender of a citation is not stored, so the citing seat's queue takes its block. */
  private void queueStoredCitations() {
    for (int bank : context.getCommittee().getBanks().toArray()) {
      citations.listCertificates(bank).forEach(cited -> addBlock(bank, cited.getBlockId()));
    }
  }

  private boolean isCitable(Certificate certificate) {
    Statement statement = certificate.statement();
    return statement.kind() == StatementKind.PREPARE
        && statement.instance() == Instance.MAIN
        && statement.epoch() == context.getEpoch()
        && !Branch.isCommitted(fetcher, certificate.getBlockId());
  }

  /** A full queue refuses the block, which another sender's queue then takes. */
  private void addBlock(int senderBank, BlockId id) {
    if (storedIds.contains(id)
        || Branch.isCommitted(fetcher, id)
        || pendingByBank.values().stream().anyMatch(queue -> queue.containsKey(id))) {
      return;
    }
    Map<BlockId, PendingBlock> queue =
        pendingByBank.computeIfAbsent(senderBank, _ -> new LinkedHashMap<>());
    if (queue.size() < MAXIMUM_BLOCK_COUNT) {
      queue.put(id, new PendingBlock());
    }
  }

  /** Runs several first downloads of {@code pendingBlocks} at a time, and one retry. */
  private void pollBlocks(int bank, Map<BlockId, PendingBlock> pendingBlocks) {
    BankSet holders = context.getCommittee().getBanks().filter(seat -> seat == bank);
    int downloadCount = 0;
    boolean isRetrying = false;
    for (BlockId id : List.copyOf(pendingBlocks.keySet())) {
      PendingBlock pending = Objects.requireNonNull(pendingBlocks.get(id));
      if (context.getTimeMillis() < pending.retryMillis || (isRetrying && pending.hasFailed())) {
        continue;
      }
      if (fetcher.getDownload(id, holders).pollBlocks() != null) {
        storedIds.add(id);
        pendingBlocks.remove(id);
        continue;
      }
      isRetrying |= pending.hasFailed();
      if (++pending.pollCount % (POLLS_PER_SEAT * context.getCommittee().getSize()) == 0) {
        pending.retryMillis = context.getTimeMillis() + RETRY_DELAY_MILLIS;
        // At the end of the queue, it cannot starve the other retries.
        pendingBlocks.remove(id);
        pendingBlocks.put(id, pending);
      }
      if (++downloadCount == MAXIMUM_DOWNLOADS_PER_SENDER) {
        return;
      }
    }
  }
}
