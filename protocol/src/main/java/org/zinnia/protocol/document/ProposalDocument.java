package org.zinnia.protocol.document;

import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.codec.OmittedIfNull;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.crypto.SigningKey;
import org.zinnia.protocol.epoch.AdminSignature;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.EpochRecord;
import org.zinnia.protocol.epoch.EpochStart;
import org.zinnia.protocol.hash.Digest;

/**
 * A proposal, the signatures collected so far, and the epoch records that an offline signer needs.
 */
public record ProposalDocument(
    Digest chainId,
    Proposal proposal,
    List<Approval> approvals,
    @OmittedIfNull @Nullable EpochStart epochStart,
    List<EpochRecord> epochRecords)
    implements Document {
  /**
   * {@code key} is the bank's admin key at the start of the epoch. For a {@link
   * Proposal.LedgerProposal} it is the key in force when the entry executes, which only a replica
   * can confirm.
   */
  public record Approval(int bank, PublicKey key, Signature signature) {}

  public ProposalDocument(
      Digest chainId, Proposal proposal, List<Approval> approvals, List<EpochRecord> epochRecords) {
    this(chainId, proposal, approvals, null, epochRecords);
  }

  public static ProposalDocument of(Proposal proposal, EpochHistory history) {
    CarriedRecords carried = CarriedRecords.select(history, history.getEpoch());
    return new ProposalDocument(
        history.getChainId(), proposal, List.of(), carried.start(), carried.records());
  }

  /** Returns a hash of the signed content, for comparing copies over another channel. */
  public Digest computeId() {
    return Digest.compute(proposal.createSignedBytes(chainId, 0));
  }

  public ProposalDocument addApproval(int bank, SigningKey key) {
    return addApprovals(
        List.of(
            new Approval(
                bank, key.getPublicKey(), key.sign(proposal.createSignedBytes(chainId, bank)))));
  }

  /** Keeps one approval for each bank and key, in the order of banks. */
  public ProposalDocument addApprovals(List<Approval> others) {
    NavigableSet<Approval> merged =
        new TreeSet<>(Comparator.comparingInt(Approval::bank).thenComparing(Approval::key));
    merged.addAll(approvals);
    merged.addAll(others);
    return new ProposalDocument(chainId, proposal, List.copyOf(merged), epochStart, epochRecords);
  }

  public List<AdminSignature> listSignatures() {
    return approvals.stream()
        .map(approval -> new AdminSignature(approval.bank, approval.signature))
        .toList();
  }

  /** Call it on a verified document. */
  public BankSet getSigners() {
    return BankSet.of(approvals.stream().mapToInt(Approval::bank).toArray());
  }

  /** Returns the signers whose key the epoch records confirm. Call it on a verified document. */
  public BankSet getConfirmedSigners(EpochHistory history) {
    List<PublicKey> adminKeys = history.getCommittee().getAdminKeys();
    return BankSet.of(
        approvals.stream()
            .filter(approval -> approval.key.equals(adminKeys.get(approval.bank)))
            .mapToInt(Approval::bank)
            .toArray());
  }

  /**
   * Returns whether an admin quorum and each required bank have signed, if every key is current.
   */
  public boolean isComplete(EpochHistory history) {
    return getSigners().size() >= getRequiredCount(history)
        && getSigners().containsAll(proposal.getRequiredSigners());
  }

  public static int getRequiredCount(EpochHistory history) {
    return Thresholds.getQuorum(history.getBankCount());
  }

  /** Returns the history up to the proposal's epoch, or throws. Signatures may still be missing. */
  public EpochHistory verifyHistory(EpochHistory anchor) {
    Documents.requireChain(chainId, anchor);
    EpochHistory history = mergeEpochs(anchor);
    InvalidDataException.require(
        getLastEpoch() >= anchor.getEpoch(),
        "the proposal is for epoch %d, but the trust anchor shows that epoch %d has begun",
        proposal.epoch(),
        anchor.getEpoch());
    InvalidDataException.require(
        history.getEpoch() == proposal.epoch(),
        "the proposal is for epoch %d, but its epoch records end at epoch %d",
        proposal.epoch(),
        history.getEpoch());
    proposal.verifyContent(history);
    approvals.forEach(approval -> verifyApproval(approval, history));
    InvalidDataException.require(
        addApprovals(List.of()).approvals.size() == approvals.size(),
        "approvals lists a signature twice");
    return history;
  }

  @Override
  public List<String> verify(EpochHistory anchor) {
    EpochHistory history = verifyHistory(anchor);
    List<String> sentences = new ProposalText(this, history).listSentences();
    return Stream.concat(sentences.stream(), describeTrust(history, anchor).stream()).toList();
  }

  /**
   * Returns what the reader must check beyond the chain id. {@code history} is of {@link
   * #verifyHistory}.
   */
  public List<String> describeTrust(EpochHistory history, EpochHistory anchor) {
    return Stream.concat(
            describeUntrustedKeys(history, anchor).stream(),
            Findings.describeFingerprint(anchor).stream())
        .toList();
  }

  /**
   * Returns a sentence if only this file's epoch records make a signer's key an admin key. A
   * supermajority of replica keys can forge those.
   */
  private List<String> describeUntrustedKeys(EpochHistory history, EpochHistory anchor) {
    if (getLastEpoch() <= anchor.getEpoch()) {
      return List.of();
    }
    List<PublicKey> recordedKeys = history.getCommittee().getAdminKeys();
    List<PublicKey> trustedKeys = anchor.getCommittee().getAdminKeys();
    BankSet banks =
        getSigners()
            .filter(
                bank ->
                    bank >= trustedKeys.size()
                        || !recordedKeys.get(bank).equals(trustedKeys.get(bank)));
    return banks.isEmpty()
        ? List.of()
        : List.of(
            "Unconfirmed: the signatures of banks %s are under admin keys that the trusted file lacks. They count only if this file's epoch records are genuine; check with a newer trust anchor."
                .formatted(banks));
  }

  private void verifyApproval(Approval approval, EpochHistory history) {
    List<PublicKey> adminKeys = history.getCommittee().getAdminKeys();
    int bank = approval.bank;
    InvalidDataException.require(bank >= 0 && bank < adminKeys.size(), "there is no bank %d", bank);
    InvalidDataException.require(
        proposal instanceof Proposal.LedgerProposal || approval.key.equals(adminKeys.get(bank)),
        "key %s was not the admin key of bank %d when epoch %d began",
        approval.key,
        bank,
        history.getEpoch());
    InvalidDataException.require(
        history
            .getVerifier()
            .signatureVerifier()
            .verify(approval.key, proposal.createSignedBytes(chainId, bank), approval.signature),
        "the signature of bank %d is invalid",
        bank);
  }
}
