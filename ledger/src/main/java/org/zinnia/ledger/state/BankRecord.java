package org.zinnia.ledger.state;

import java.util.HashSet;
import java.util.List;
import org.zinnia.ledger.api.GatewayState;
import org.zinnia.ledger.api.LedgerLimits;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation.ApproveFundingAccount;
import org.zinnia.protocol.receipt.BankControls;

/**
 * All replicated state of one bank except its accounts, as a snapshot stores it.
 *
 * @param adminKeys from the genesis key to the current one
 * @param approvals in the order of execution
 * @param gateways in ascending order of id, so the admin identity is first
 */
public record BankRecord(
    List<AdminKey> adminKeys,
    List<ApproveFundingAccount> approvals,
    List<GatewayRecord> gateways,
    BankControls controls)
    implements Encodable {
  /** An admin key and the height of the block that installed it, or after which a reset did. */
  public record AdminKey(long height, PublicKey key) implements Encodable {
    static AdminKey read(ByteReader reader) {
      return new AdminKey(reader.readCounter("admin key height"), reader.readKey());
    }

    @Override
    public void write(ByteWriter writer) {
      writer.writeLong(height).writeKey(key);
    }
  }

  static BankRecord createInitial(int bank, PublicKey adminKey) {
    return new BankRecord(
        List.of(new AdminKey(0, adminKey)),
        List.of(),
        List.of(GatewayRecord.createUnused(Ids.createAdminId(bank), adminKey, 0)),
        BankControls.EMPTY);
  }

  public static BankRecord read(ByteReader reader, int bank) {
    BankRecord record =
        new BankRecord(
            // Each reset raises the limits of admin keys and gateways.
            reader.readList("adminKeys", Integer.MAX_VALUE, AdminKey::read),
            reader.readList(
                "approvals",
                LedgerLimits.MAXIMUM_APPROVALS_PER_BANK,
                element ->
                    new ApproveFundingAccount(
                        element.readLong(), element.readInt(), element.readLong())),
            reader.readList("gateways", Integer.MAX_VALUE, GatewayRecord::read),
            BankControls.read(reader));
    record.verifyAdmin(bank);
    record.verifyGatewayIds(bank);
    InvalidDataException.require(
        record.controls.equals(new Bank(record).listControls()),
        "the limits or decisions of bank %d are not canonical",
        bank);
    InvalidDataException.require(
        new HashSet<>(record.approvals).size() == record.approvals.size(),
        "bank %d repeats an approval",
        bank);
    return record;
  }

  @Override
  public void write(ByteWriter writer) {
    writer
        .writeList(adminKeys)
        .writeList(
            approvals,
            (output, approval) ->
                output
                    .writeLong(approval.accountId())
                    .writeInt(approval.currency())
                    .writeLong(approval.creditLimit()))
        .writeList(gateways)
        .write(controls);
  }

  private void verifyAdmin(int bank) {
    InvalidDataException.require(
        !adminKeys.isEmpty() && adminKeys.getFirst().height == 0 && !gateways.isEmpty(),
        "bank %d lacks its genesis admin key or its admin identity",
        bank);
    GatewayState admin = gateways.getFirst().state();
    InvalidDataException.require(
        admin.gatewayId() == Ids.createAdminId(bank)
            && !admin.isRevoked()
            && admin.key().equals(adminKeys.getLast().key),
        "the first gateway of bank %d is not its admin identity with the current admin key",
        bank);
  }

  private void verifyGatewayIds(int bank) {
    int previousId = -1;
    for (GatewayRecord gateway : gateways) {
      int gatewayId = gateway.state().gatewayId();
      InvalidDataException.require(
          gatewayId > previousId && Ids.getGatewayBank(gatewayId) == bank,
          "gatewayId=%d is out of order or not of bank %d",
          gatewayId,
          bank);
      previousId = gatewayId;
    }
  }
}
