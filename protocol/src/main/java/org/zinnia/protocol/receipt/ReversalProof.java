package org.zinnia.protocol.receipt;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Committee;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.entry.Disposition;
import org.zinnia.protocol.epoch.BlockVerdict;
import org.zinnia.protocol.epoch.Decision;
import org.zinnia.protocol.epoch.DisplacedSegment;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.evidence.Proof;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.Merkle;

/**
 * Shows that a saved receipt's block is not in the surviving history, and which keys caused that.
 *
 * @param displacement shows the surviving block at the displaced block's height, as an ancestor of
 *     the winner of its epoch; null if the winner is not higher than the displaced block
 * @param current the receipt for the same key in the surviving history, if any
 */
public record ReversalProof(
    Receipt displacedReceipt,
    @Nullable Displacement displacement,
    List<Proof> proofs,
    @Nullable Receipt current)
    implements Encodable {

  /** A block hash, with its path in the history tree of the winner. */
  public record Displacement(Digest survivingHash, List<Digest> historyPath) implements Encodable {
    static Displacement read(ByteReader reader) {
      return new Displacement(
          Digest.read(reader),
          reader.readList("historyPath", Merkle.MAXIMUM_PATH_LENGTH, Digest::read));
    }

    @Override
    public void write(ByteWriter writer) {
      writer.write(survivingHash).writeList(historyPath);
    }
  }

  public static ReversalProof read(ByteReader reader) {
    return new ReversalProof(
        Receipt.read(reader),
        reader.readOptional(Displacement::read),
        Proof.readList(reader),
        reader.readOptional(Receipt::read));
  }

  @Override
  public void write(ByteWriter writer) {
    writer
        .write(displacedReceipt)
        .writeOptional(displacement)
        .writeList(proofs)
        .writeOptional(current);
  }

  /**
   * Without a current receipt the entry has no effect, so it is {@code REVERTED}. That is the claim
   * of the proof's supplier, and an entry whose id is still unused can be submitted again.
   */
  public Disposition getDisposition() {
    if (current == null
        || !current.content().isSamePayment(displacedReceipt.content())
        || current.outcome() != displacedReceipt.outcome()) {
      return Disposition.REVERTED;
    }
    return current.blockProof().header().epoch() > displacedReceipt.getEpoch()
        ? Disposition.REPLAYED
        : Disposition.KEPT;
  }

  /**
   * Returns whether the verified current receipt proves {@link #getDisposition}. Otherwise that
   * receipt, or its absence, is the claim of the proof's supplier.
   */
  public boolean isDispositionProven(EpochHistory history) {
    return current != null && isSameUse(displacedReceipt, current, history);
  }

  /**
   * Returns whether the headers show that {@code surviving} is what became of {@code displaced},
   * which has the same key and a closed epoch. A payment id is unique only within the retention, so
   * the surviving history can also have an earlier and a later payment under it.
   */
  public static boolean isSameUse(Receipt displaced, Receipt surviving, EpochHistory history) {
    if (displaced.content().id().isSequence()) {
      return true;
    }
    BlockHeader displacedHeader = displaced.blockProof().header();
    BlockHeader header = surviving.blockProof().header();
    Decision decision = history.getRecords().get(displaced.getEpoch()).decision();
    long forkHeight =
        decision.displaced().stream()
            .mapToLong(DisplacedSegment::forkHeight)
            .reduce(Math.min(displacedHeader.height() - 1, decision.winner().height()), Math::min);
    boolean canBeEarlier =
        header.epoch() <= displaced.getEpoch()
            && header.height() <= displacedHeader.getHorizon().height();
    // The displaced entry can have survived at any height above the fork, also below its own.
    boolean canBeLater = header.getHorizon().height() > forkHeight;
    return !canBeEarlier && !canBeLater;
  }

  /**
   * Returns the proofs that can explain a fork of {@code epoch}: those against a key that has a
   * seat in it, which are of that epoch, of an earlier one, or in the decision that closed it. The
   * signers of a proof choose its epoch, but one in the decision is not younger than the decision.
   */
  public static List<Proof> selectCauses(List<Proof> proofs, EpochHistory history, int epoch) {
    Committee committee = history.getCommittee(epoch);
    List<Proof> decided = listDecidedProofs(history, epoch);
    return proofs.stream()
        .filter(proof -> proof.first().epoch() <= epoch || decided.contains(proof))
        .filter(proof -> !committee.findBanks(Proof.collectKeys(List.of(proof))).isEmpty())
        .toList();
  }

  /** Returns the proofs in the decision that closed {@code epoch}, or none if it is open. */
  public static List<Proof> listDecidedProofs(EpochHistory history, int epoch) {
    return epoch < history.getEpoch()
        ? history.getRecords().get(epoch).decision().proofs()
        : List.of();
  }

  /**
   * Returns the seats that {@link #selectCauses} proves faulty, or throws. {@code history} must
   * contain the record that closes the displaced receipt's epoch. The disposition holds only if
   * {@link EpochHistory#classifyBlockProof} finds the current receipt saved or final, and if {@link
   * #isSameUse} holds.
   */
  public BankSet verify(EpochHistory history) {
    verifyReceipts(history);
    return verifyCauses(proofs, history, displacedReceipt.getEpoch());
  }

  /** The part of {@link #verify} that all displaced blocks of {@code epoch} have in common. */
  public static BankSet verifyCauses(List<Proof> proofs, EpochHistory history, int epoch) {
    BankSet culprits = verifyCulprits(proofs, history, epoch);
    int requiredCount = Thresholds.getFaultBound(history.getCommittee(epoch).getSize()) + 1;
    InvalidDataException.require(
        culprits.size() >= requiredCount,
        "proofs name %d replicas, %d required; only the seats and the offenses up to epoch %d or in its decision count",
        culprits.size(),
        requiredCount,
        epoch);
    return culprits;
  }

  /**
   * Like {@link #verify}, but accepts any number of culprits. Fresh seats can displace a block
   * without one.
   */
  public BankSet verifyWithoutCulpritBound(EpochHistory history) {
    verifyReceipts(history);
    return verifyCulprits(proofs, history, displacedReceipt.getEpoch());
  }

  private void verifyReceipts(EpochHistory history) {
    displacedReceipt.verify(history);
    verifyDisplacement(displacedReceipt.blockProof(), displacement, history);
    verifyCurrentReceipt(history);
  }

  /** Like {@link #verifyCauses}, but accepts any number of culprits. */
  public static BankSet verifyCulprits(List<Proof> proofs, EpochHistory history, int epoch) {
    proofs.forEach(proof -> proof.verify(history.getVerifier()));
    Committee committee = history.getCommittee(epoch);
    return committee.findBanks(Proof.collectKeys(selectCauses(proofs, history, epoch)));
  }

  /** The part of {@link #verify} that differs between the receipts of one displaced block. */
  public void verifyCurrentReceipt(EpochHistory history) {
    if (current == null) {
      return;
    }
    int displacedEpoch = displacedReceipt.getEpoch();
    BlockVerdict verdict = current.verify(history);
    InvalidDataException.require(
        current.content().getKey().equals(displacedReceipt.content().getKey()),
        "the current receipt is for another sequence number or id");
    // A commit certificate of the forked epoch can be of the displaced branch itself.
    InvalidDataException.require(
        current.getEpoch() > displacedEpoch
            || current.blockProof().isFinal()
            || verdict == BlockVerdict.FINAL,
        "the current receipt is not certified after epoch %d",
        displacedEpoch);
  }

  /** Throws unless the block of the verified {@code proof} is not in the surviving history. */
  public static void verifyDisplacement(
      BlockProof proof, @Nullable Displacement displacement, EpochHistory history) {
    int epoch = proof.certificate().statement().epoch();
    InvalidDataException.require(
        epoch < history.getEpoch(), "no epoch record closes epoch %d", epoch);
    BlockHeader winner = history.getStartHeader(epoch + 1);
    BlockId displacedId = proof.header().computeId();
    Digest survivingHash = winner.computeId().hash();
    if (displacement == null) {
      InvalidDataException.require(
          displacedId.height() >= winner.height(), "the surviving block is not shown");
    } else {
      survivingHash = displacement.survivingHash;
      winner.verifyAncestor(
          new BlockId(displacedId.height(), survivingHash), displacement.historyPath);
    }
    InvalidDataException.require(
        !survivingHash.equals(displacedId.hash()), "the receipt's block is in the history");
  }
}
