package org.zinnia.protocol.epoch;

import java.util.AbstractList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.CertificateVerifier;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Committee;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.committee.Member;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.crypto.SignatureVerifier;
import org.zinnia.protocol.evidence.Proof;
import org.zinnia.protocol.hash.Digest;

/**
 * The verified sequence of committees from the genesis to the newest known epoch. Immutable.
 *
 * <p>A <i>compact</i> history begins with the summary of a trust anchor. A method that needs an
 * earlier epoch loads the records from the {@link RecordSource}, once, and throws {@link
 * MissingRecordsException} if that fails. So both forms give the same answers.
 *
 * <p>Nobody signs a summary. While it is <i>unconfirmed</i>, every method that would return or use
 * a part of it loads the records too.
 */
public final class EpochHistory {
  private final Genesis genesis;
  private final CertificateVerifier verifier;
  private final EpochTable table;
  private final int newestEpoch;
  private final @Nullable RecordCache cache;

  public EpochHistory(Genesis genesis, SignatureVerifier signatureVerifier) {
    this.genesis = genesis;
    verifier = new CertificateVerifier(genesis.computeChainId(), signatureVerifier);
    table = new EpochTable(EpochTable.Row.ofGenesis(genesis, verifier.chainId()));
    newestEpoch = 0;
    cache = null;
  }

  private EpochHistory(
      Genesis genesis,
      CertificateVerifier verifier,
      EpochTable table,
      int newestEpoch,
      @Nullable RecordCache cache) {
    this.genesis = genesis;
    this.verifier = verifier;
    this.table = table;
    this.newestEpoch = newestEpoch;
    this.cache = cache;
  }

  /** Returns a compact history of this genesis. The caller must trust {@code summary}. */
  public EpochHistory startFromSummary(EpochSummary summary) {
    EpochTable compact = new EpochTable(summary.createRow(genesis));
    return new EpochHistory(genesis, verifier, compact, compact.getFirstEpoch(), null);
  }

  /** Returns a compact history that uses {@code summary} only once the records give the same. */
  public EpochHistory startFromUnconfirmedSummary(EpochSummary summary) {
    return startFromSummary(summary).withRecordSource(RecordSource.NONE, false);
  }

  /** Returns the same history, which loads the records that it lacks from {@code source}. */
  public EpochHistory withRecordSource(RecordSource source) {
    return withRecordSource(source, isSummaryConfirmed());
  }

  public RecordSource getRecordSource() {
    return cache == null ? RecordSource.NONE : cache.getSource();
  }

  /** Returns false if the history has a summary that still needs its records. */
  public boolean isSummaryConfirmed() {
    return getFirstEpoch() == 0 || cache == null || cache.isSummaryConfirmed();
  }

  /** Loads the records if the summary is unconfirmed, and throws unless they give that summary. */
  public void confirmSummary() {
    if (!isSummaryConfirmed()) {
      loadPrefix(getFirstEpoch());
    }
  }

  /** Returns the epoch of the summary of a compact history, and otherwise 0. */
  public int getFirstEpoch() {
    return table.getFirstEpoch();
  }

  /** Returns whether no method needs the record source for an earlier epoch any more. */
  public boolean hasAllRecords() {
    return getFirstEpoch() == 0 || (cache != null && cache.isLoaded());
  }

  /** Returns the same epochs as a history that is not compact. */
  public EpochHistory loadAllRecords() {
    return getFirstEpoch() == 0 ? this : mergeHistory(loadPrefix(getFirstEpoch()));
  }

  /**
   * Returns this history with one more epoch, or throws unless {@code record} closes the newest.
   */
  public EpochHistory appendRecord(EpochRecord record) {
    InvalidDataException.require(
        record.getClosedEpoch() == getEpoch(),
        "epoch record closes epoch %d, expected %d",
        record.getClosedEpoch(),
        getEpoch());
    BlockHeader header = record.blockProof().header();
    InvalidDataException.require(
        header.height() == 1 && header.payloadDigest().equals(record.decision().computeDigest()),
        "the decision is not the certified block at height 1");
    InvalidDataException.require(
        record.blockProof().winnerPath() == null, "an epoch record cannot have a winner path");
    record.blockProof().verify(verifier, Instance.EPOCH_CHANGE, verifyClosingRule(record));
    Committee next = verifyNextCommittee(record.decision());
    return appendRow(getRow(newestEpoch).createNext(record, next));
  }

  /**
   * Returns the longer of this history and the one that {@code otherRecords} give from the genesis,
   * with {@code otherRecords} as its first records. Throws if one is invalid or has another
   * decision than this history.
   */
  public EpochHistory mergeRecords(List<EpochRecord> otherRecords) {
    return mergeRecords(null, otherRecords);
  }

  /** Like {@link #mergeRecords(List)}, for records that follow {@code start} if it is not null. */
  public EpochHistory mergeRecords(@Nullable EpochStart start, List<EpochRecord> otherRecords) {
    int startEpoch = start == null ? 0 : start.epoch();
    EpochHistory known = startEpoch > newestEpoch ? mergeHistory(loadPrefix(startEpoch)) : this;
    InvalidDataException.require(
        start == null || start.equals(known.getStart(startEpoch)),
        "an epoch before %d has two successors: the document starts from other epoch records than the known ones",
        startEpoch);
    if (otherRecords.isEmpty()) {
      return known;
    }
    EpochHistory other = known.getPrefix(startEpoch);
    for (EpochRecord record : otherRecords) {
      other = other.appendRecord(record);
      if (other.newestEpoch >= known.getFirstEpoch() && other.newestEpoch <= known.newestEpoch) {
        known.requireSameEpoch(other, other.newestEpoch);
      }
    }
    return known.mergeHistory(other);
  }

  /**
   * Returns {@code other} with the later epochs of this history, or throws if they contradict each
   * other. {@code other} must be verified from the same genesis or trust anchor.
   */
  public EpochHistory mergeHistory(EpochHistory other) {
    if (other.newestEpoch >= getFirstEpoch()) {
      requireSameEpoch(other, getFirstEpoch());
    }
    requireSameEpoch(other, Math.min(newestEpoch, other.newestEpoch));
    EpochHistory result = withTable(other.getConfirmedTable(), other.newestEpoch);
    while (result.newestEpoch < newestEpoch) {
      result = result.appendRow(getRowWithRecord(result.newestEpoch + 1));
    }
    return result;
  }

  /** Returns this history as it was while {@code epoch} was the newest. */
  public EpochHistory getPrefix(int epoch) {
    return withTable(selectTable(Objects.checkIndex(epoch, newestEpoch + 1)), epoch);
  }

  /**
   * Verifies the proofs and documents that {@code record} counts, and returns the resulting rule.
   */
  public ClosingRule verifyClosingRule(EpochRecord record) {
    int epoch = record.getClosedEpoch();
    record.getAllProofs().forEach(proof -> proof.verify(verifier));
    record.countedChanges().forEach(change -> verifyChange(change, epoch));
    Waiver waiver = record.waiver();
    if (waiver != null) {
      InvalidDataException.require(
          waiver.epoch() == epoch, "record counts a waiver of epoch %d", waiver.epoch());
      waiver.verify(this);
    }
    Committee committee = getCommittee(epoch);
    BankSet provenSeats = committee.findBanks(Proof.collectKeys(record.getAllProofs()));
    return ClosingRule.forRecord(committee, provenSeats, record.countedChanges(), waiver);
  }

  /** Throws unless {@code proof} commits a main-chain block under its own epoch's committee. */
  public BlockVerdict verifyBlockProof(BlockProof proof) {
    Statement statement = proof.certificate().statement();
    proof.verify(
        verifier, Instance.MAIN, statement.kind().selectRule(getCommittee(statement.epoch())));
    return classifyBlockProof(proof);
  }

  /**
   * Returns the verdict of a proof that was verified before, possibly in an earlier epoch. Checks
   * no signature, and throws if the proof has a winner path that is wrong or cannot be checked.
   */
  public BlockVerdict classifyBlockProof(BlockProof proof) {
    int epoch = getCommittee(proof.certificate().statement().epoch()).getEpoch();
    List<Digest> winnerPath = proof.winnerPath();
    if (epoch == getEpoch()) {
      InvalidDataException.require(
          winnerPath == null,
          "the proof has a winner path, but no epoch record closes epoch %d",
          epoch);
      return proof.isFinal() ? BlockVerdict.FINAL : BlockVerdict.SAVED;
    }
    BlockHeader winner = getStartHeader(epoch + 1);
    if (winnerPath != null) {
      winner.verifyAncestor(proof.header().computeId(), winnerPath);
      return BlockVerdict.FINAL;
    }
    return winner.equals(proof.header()) || winner.equals(proof.getCertifiedHeader())
        ? BlockVerdict.FINAL
        : BlockVerdict.CERTIFIED_IN_CLOSED_EPOCH;
  }

  /**
   * Returns whether more keys of the newest committee than may be faulty signed the verified {@code
   * certificate}. Retired keys can sign anything.
   */
  public boolean hasHonestSigner(Certificate certificate) {
    Committee closed = getCommittee(certificate.statement().epoch());
    Committee newest = getCommittee();
    BankSet seatedSigners =
        certificate.signers().filter(bank -> closed.getKeys(bank).equals(newest.getKeys(bank)));
    return seatedSigners.size() > Thresholds.getFaultBound(newest.getSize());
  }

  public Genesis getGenesis() {
    return genesis;
  }

  /** Returns the banks of the newest epoch by id, each as it joined. */
  public List<Member> getMembers() {
    return getRow(newestEpoch).members();
  }

  public int getBankCount() {
    return getCommittee().getAdminKeys().size();
  }

  public Digest getChainId() {
    return verifier.chainId();
  }

  /** Returns the same history, which checks further signatures with {@code signatureVerifier}. */
  public EpochHistory withVerifier(SignatureVerifier signatureVerifier) {
    return new EpochHistory(
        genesis,
        new CertificateVerifier(getChainId(), signatureVerifier),
        table,
        newestEpoch,
        cache);
  }

  public CertificateVerifier getVerifier() {
    return verifier;
  }

  /** Returns the newest epoch. */
  public int getEpoch() {
    return newestEpoch;
  }

  /** Returns the records in order; the one at index {@code e} closes epoch {@code e}. */
  public List<EpochRecord> getRecords() {
    return new AbstractList<>() {
      @Override
      public EpochRecord get(int index) {
        Objects.checkIndex(index, newestEpoch);
        return Objects.requireNonNull(getRowWithRecord(index + 1).record());
      }

      @Override
      public int size() {
        return newestEpoch;
      }
    };
  }

  /** Returns the name of the records before {@code epoch}, which must be positive. */
  public EpochStart getStart(int epoch) {
    return new EpochStart(epoch, getRow(epoch).recordsHash());
  }

  /** Returns the summary of {@code epoch}, which must be positive. */
  public EpochSummary getSummary(int epoch) {
    return EpochSummary.of(getRow(epoch), genesis);
  }

  /** Returns the hash of the decision block that began {@code epoch}, or zero for epoch 0. */
  public Digest getDecisionHash(int epoch) {
    return getRow(epoch).decisionHash();
  }

  public Committee getCommittee() {
    return getRow(newestEpoch).committee();
  }

  /** Throws {@link InvalidDataException} if {@code epoch} is not known yet. */
  public Committee getCommittee(int epoch) {
    return getRow(epoch).committee();
  }

  /** Returns the block that {@code epoch} extends: the genesis block or the previous winner. */
  public BlockHeader getStartHeader(int epoch) {
    return getRow(Objects.checkIndex(epoch, newestEpoch + 1)).startHeader();
  }

  /** Returns the bank whose seat had {@code replicaKey} in any known epoch, or null. */
  public @Nullable Integer findBank(PublicKey replicaKey) {
    Integer epoch = findSeatEpoch(replicaKey);
    return epoch == null ? null : getCommittee(epoch).findBanks(Set.of(replicaKey)).toArray()[0];
  }

  /**
   * Returns the first epoch in which a seat had {@code replicaKey}, or null. For a key that got its
   * seat after the genesis and has it in the summary of a compact history, that is the summary's.
   */
  public @Nullable Integer findSeatEpoch(PublicKey replicaKey) {
    int epoch = getConfirmedTable().findReplicaKeyEpoch(replicaKey);
    if (getFirstEpoch() > 0) {
      if (genesis.members().stream()
          .anyMatch(member -> member.replica().replicaKey().equals(replicaKey))) {
        return 0;
      }
      if (epoch > newestEpoch) {
        return loadPrefix(getFirstEpoch()).findSeatEpoch(replicaKey);
      }
    }
    return epoch <= newestEpoch ? epoch : null;
  }

  boolean wasKeyUsed(PublicKey replicaKey, int lastEpoch) {
    return getPrefix(lastEpoch).findSeatEpoch(replicaKey) != null;
  }

  boolean wasAdminKeyUsed(PublicKey key) {
    return getConfirmedTable().findAdminKeyEpoch(key) <= newestEpoch
        || (getFirstEpoch() > 0 && loadPrefix(getFirstEpoch()).wasAdminKeyUsed(key));
  }

  private EpochTable.Row getRow(int epoch) {
    InvalidDataException.require(
        epoch >= 0 && epoch <= newestEpoch,
        "epoch %d is unknown: the epoch records end at epoch %d",
        epoch,
        newestEpoch);
    return selectTable(epoch).getRow(epoch);
  }

  /** The row of a summary lacks the record that began its epoch. */
  private EpochTable.Row getRowWithRecord(int epoch) {
    return (epoch > getFirstEpoch() ? table : loadPrefix(getFirstEpoch()).table).getRow(epoch);
  }

  private EpochTable selectTable(int epoch) {
    if (epoch >= getFirstEpoch()) {
      return getConfirmedTable();
    }
    return epoch == 0
        ? new EpochTable(EpochTable.Row.ofGenesis(genesis, getChainId()))
        : loadPrefix(getFirstEpoch()).table;
  }

  private EpochTable getConfirmedTable() {
    confirmSummary();
    return table;
  }

  private EpochHistory withRecordSource(RecordSource source, boolean isSummaryConfirmed) {
    EpochHistory anchor = new EpochHistory(genesis, verifier, table, newestEpoch, null);
    return new EpochHistory(
        genesis, verifier, table, newestEpoch, new RecordCache(anchor, source, isSummaryConfirmed));
  }

  /** Returns the history that the source's records before {@code epoch} give. */
  private EpochHistory loadPrefix(int epoch) {
    EpochHistory loaded =
        cache == null ? RecordSource.NONE.loadHistory(this, epoch) : cache.loadHistory(epoch);
    return withTable(loaded.table, epoch);
  }

  private EpochHistory withTable(EpochTable otherTable, int epoch) {
    return new EpochHistory(genesis, verifier, otherTable, epoch, cache);
  }

  private EpochHistory appendRow(EpochTable.Row row) {
    return withTable(table.appendRow(row), newestEpoch + 1);
  }

  private void requireSameEpoch(EpochHistory other, int epoch) {
    if (epoch == 0) {
      return;
    }
    // This comparison is what confirms a summary, so it must not require the confirmation.
    EpochTable.Row row = epoch == getFirstEpoch() ? table.getRow(epoch) : getRow(epoch);
    InvalidDataException.require(
        row.decisionHash().equals(other.getDecisionHash(epoch)),
        "epoch %d has two successors: the epoch record contradicts the trusted one",
        epoch - 1);
    InvalidDataException.require(
        row.recordsHash().equals(other.getRow(epoch).recordsHash()),
        "an epoch before %d has two successors: the epoch records contradict the trusted ones",
        epoch);
    InvalidDataException.require(
        epoch != getFirstEpoch() || EpochSummary.of(row, genesis).equals(other.getSummary(epoch)),
        "the trust anchor's summary of epoch %d differs from the epoch records",
        epoch);
  }

  private Committee verifyNextCommittee(Decision decision) {
    if (decision.change() != null) {
      verifyChange(decision.change(), getEpoch());
    }
    BankChanges banks = decision.getBankChanges();
    List<PublicKey> adminKeys = decision.adminKeys();
    int bankCount = getBankCount() + banks.newMembers().size();
    InvalidDataException.require(
        adminKeys.size() == bankCount,
        "the decision has %d admin keys, expected %d",
        adminKeys.size(),
        bankCount);
    InvalidDataException.require(
        banks.applyTo(adminKeys.subList(0, getBankCount())).equals(adminKeys),
        "the decision lacks an admin key that its change installs");
    Committee next = decision.createNextCommittee(getCommittee());
    // The quorum of an empty committee is 0, so it would accept a certificate without signatures.
    InvalidDataException.require(next.getSize() > 0, "the decision leaves no seat");
    return next;
  }

  private void verifyChange(CommitteeChange change, int epoch) {
    InvalidDataException.require(
        change.epoch() == epoch,
        "record has a change of epoch %d, expected %d",
        change.epoch(),
        epoch);
    change.verifyDecided(this);
  }
}
