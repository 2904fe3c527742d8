package org.zinnia.protocol.epoch;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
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

/** The verified sequence of committees from the genesis to the newest known epoch. Immutable. */
public final class EpochHistory {
  private final Genesis genesis;
  private final CertificateVerifier verifier;
  private final List<Committee> committees;
  private final List<EpochRecord> records;

  public EpochHistory(Genesis genesis, SignatureVerifier signatureVerifier) {
    this(
        genesis,
        new CertificateVerifier(genesis.computeChainId(), signatureVerifier),
        List.of(genesis.createCommittee()),
        List.of());
  }

  private EpochHistory(
      Genesis genesis,
      CertificateVerifier verifier,
      List<Committee> committees,
      List<EpochRecord> records) {
    this.genesis = genesis;
    this.verifier = verifier;
    this.committees = committees;
    this.records = records;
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
    return new EpochHistory(
        genesis, verifier, appendElement(committees, next), appendElement(records, record));
  }

  /**
   * Returns the longer of this history and the one that {@code otherRecords} give from the genesis,
   * with {@code otherRecords} as its first records. Throws if one is invalid or has another
   * decision than this history.
   */
  public EpochHistory mergeRecords(List<EpochRecord> otherRecords) {
    EpochHistory other = getPrefix(0);
    for (EpochRecord record : otherRecords) {
      int epoch = other.getEpoch();
      other = other.appendRecord(record);
      InvalidDataException.require(
          epoch >= getEpoch() || record.hasSameDecision(records.get(epoch)),
          "epoch %d has two successors: the epoch record contradicts the trusted one",
          epoch);
    }
    return new EpochHistory(
        genesis,
        verifier,
        Stream.concat(other.committees.stream(), committees.stream().skip(other.committees.size()))
            .toList(),
        Stream.concat(otherRecords.stream(), records.stream().skip(otherRecords.size())).toList());
  }

  /** Returns this history as it was while {@code epoch} was the newest. */
  public EpochHistory getPrefix(int epoch) {
    return new EpochHistory(
        genesis, verifier, committees.subList(0, epoch + 1), records.subList(0, epoch));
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
    return Stream.concat(
            genesis.members().stream(),
            records.stream()
                .flatMap(record -> record.decision().getBankChanges().newMembers().stream()))
        .toList();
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
        genesis, new CertificateVerifier(getChainId(), signatureVerifier), committees, records);
  }

  public CertificateVerifier getVerifier() {
    return verifier;
  }

  /** Returns the newest epoch. */
  public int getEpoch() {
    return records.size();
  }

  /** Returns the records in order; the one at index {@code e} closes epoch {@code e}. */
  public List<EpochRecord> getRecords() {
    return records;
  }

  public Committee getCommittee() {
    return committees.getLast();
  }

  /** Throws {@link InvalidDataException} if {@code epoch} is not known yet. */
  public Committee getCommittee(int epoch) {
    InvalidDataException.require(
        epoch >= 0 && epoch <= getEpoch(),
        "epoch %d is unknown: the epoch records end at epoch %d",
        epoch,
        getEpoch());
    return committees.get(epoch);
  }

  /** Returns the block that {@code epoch} extends: the genesis block or the previous winner. */
  public BlockHeader getStartHeader(int epoch) {
    return epoch == 0
        ? BlockHeader.createRoot(getChainId(), 0, Instance.MAIN)
        : records.get(epoch - 1).decision().winner();
  }

  /** Returns the bank whose seat had {@code replicaKey} in any known epoch, or null. */
  public @Nullable Integer findBank(PublicKey replicaKey) {
    for (Committee committee : committees) {
      BankSet banks = committee.findBanks(Set.of(replicaKey));
      if (!banks.isEmpty()) {
        return banks.toArray()[0];
      }
    }
    return null;
  }

  boolean wasKeyUsed(PublicKey replicaKey, int lastEpoch) {
    return committees.subList(0, lastEpoch + 1).stream()
        .anyMatch(committee -> !committee.findBanks(Set.of(replicaKey)).isEmpty());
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

  private static <T> List<T> appendElement(List<T> list, T element) {
    return Stream.concat(list.stream(), Stream.of(element)).toList();
  }
}
