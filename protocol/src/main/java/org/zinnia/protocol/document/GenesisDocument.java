package org.zinnia.protocol.document;

import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.zinnia.protocol.codec.Domain;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.committee.Member;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.crypto.SignatureVerifier;
import org.zinnia.protocol.crypto.SigningKey;
import org.zinnia.protocol.epoch.AdminSignature;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.hash.Digest;

/** A genesis with the banks' approvals, which the chain id does not cover. */
public record GenesisDocument(Digest chainId, Genesis genesis, List<AdminSignature> approvals)
    implements Document {
  public GenesisDocument {
    InvalidDataException.require(
        chainId.equals(genesis.computeChainId()), "chain_id is not the hash of the genesis");
  }

  public static GenesisDocument of(Genesis genesis) {
    return new GenesisDocument(genesis.computeChainId(), genesis, List.of());
  }

  /** Returns the bytes that an admin key signs to approve this genesis. */
  public byte[] createApprovalBytes() {
    return Domain.GENESIS_APPROVAL.createWriter().write(chainId).toBytes();
  }

  /** Returns the bank whose admin key is {@code adminKey}, or throws. */
  public int findBank(PublicKey adminKey) {
    int bank = genesis.members().stream().map(Member::adminKey).toList().indexOf(adminKey);
    InvalidDataException.require(
        bank >= 0, "key %s is not the admin key of a bank in this genesis", adminKey);
    return bank;
  }

  public GenesisDocument addApproval(SigningKey adminKey) {
    return addApprovals(
        List.of(
            new AdminSignature(
                findBank(adminKey.getPublicKey()), adminKey.sign(createApprovalBytes()))));
  }

  /** Keeps one approval for each bank, in the order of banks. */
  public GenesisDocument addApprovals(List<AdminSignature> others) {
    NavigableSet<AdminSignature> merged =
        new TreeSet<>(Comparator.comparingInt(AdminSignature::bank));
    merged.addAll(approvals);
    merged.addAll(others);
    return new GenesisDocument(chainId, genesis, List.copyOf(merged));
  }

  /** Returns the banks that have not approved, or throws if any approval is invalid. */
  public BankSet findMissingApprovals(SignatureVerifier verifier) {
    return genesis.createCommittee().getBanks().subtract(verifyApprovals(verifier));
  }

  /** Returns the banks that have approved, or throws if any approval is invalid. */
  public BankSet verifyApprovals(SignatureVerifier verifier) {
    BankSet banks = BankSet.EMPTY;
    for (AdminSignature approval : approvals) {
      int bank = approval.bank();
      InvalidDataException.require(
          bank >= 0
              && bank < genesis.members().size()
              && verifier.verify(
                  genesis.members().get(bank).adminKey(),
                  createApprovalBytes(),
                  approval.signature()),
          "the approval of bank %d is invalid",
          bank);
      InvalidDataException.require(!banks.contains(bank), "bank %d approved twice", bank);
      banks = banks.add(bank);
    }
    return banks;
  }

  @Override
  public List<String> verify(EpochHistory genesisHistory) {
    BankSet banks = verifyApprovals(genesisHistory.getVerifier().signatureVerifier());
    return List.of(
        "This is the genesis of chain %s.".formatted(chainId.toHex()),
        "%d of its %d banks approved it with their admin keys: %s."
            .formatted(banks.size(), genesis.members().size(), banks));
  }
}
