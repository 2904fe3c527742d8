package org.zinnia.protocol.vectors;

import static org.zinnia.protocol.fixture.FourEpochs.CHECKPOINT;
import static org.zinnia.protocol.fixture.FourEpochs.CONSORTIUM;
import static org.zinnia.protocol.fixture.FourEpochs.EQUIVOCATION;
import static org.zinnia.protocol.fixture.FourEpochs.FIRST;
import static org.zinnia.protocol.fixture.FourEpochs.READMISSION;
import static org.zinnia.protocol.fixture.FourEpochs.RECORDS;
import static org.zinnia.protocol.fixture.FourEpochs.REPORT;
import static org.zinnia.protocol.fixture.FourEpochs.RETIREMENT;
import static org.zinnia.protocol.fixture.FourEpochs.ROOT;
import static org.zinnia.protocol.fixture.FourEpochs.WAIVER;
import static org.zinnia.protocol.fixture.FourEpochs.WINNER;
import static org.zinnia.protocol.fixture.FourEpochs.createSurvivingReceipt;

import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Payload;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.committee.Member;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.document.RecordMapper;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Currency;
import org.zinnia.protocol.entry.Entry;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.GatewayLimits;
import org.zinnia.protocol.entry.Group;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.entry.Retention;
import org.zinnia.protocol.epoch.BankChanges;
import org.zinnia.protocol.epoch.CommitteeChange;
import org.zinnia.protocol.epoch.Decision;
import org.zinnia.protocol.epoch.SeatChange;
import org.zinnia.protocol.fixture.ChainBlock;
import org.zinnia.protocol.fixture.Consortium;
import org.zinnia.protocol.fixture.Keys;
import org.zinnia.protocol.fixture.PaymentFork;
import org.zinnia.protocol.hash.Digest;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Golden bytes of each structure, with the bytes that are signed or the hash that is derived. */
final class EncodingVectors {
  private static final Digest CHAIN_ID = CONSORTIUM.getChainId();

  private final ObjectNode vectors = JsonNodeFactory.instance.objectNode();

  private EncodingVectors() {}

  static ObjectNode createJson() {
    var builder = new EncodingVectors();
    builder.addEntries();
    builder.addBlocks();
    builder.addGovernance();
    builder.addPayments();
    return builder.vectors;
  }

  private void addEntries() {
    Batch batch = FIRST.block().batches().getFirst();
    Entry entry = batch.getEntry(0);
    PublicKey key = Keys.getGatewayKey().getPublicKey();
    long accountId = Ids.createAccountId(1, 9);
    int currency = Currency.parseCode("EUR");
    addSigned("entry", entry, Entry.createSignedBytes(CHAIN_ID, 0, entry.content()));
    addHashed("applied_result_leaf", entry.content(), entry.content().hashResult(Outcome.APPLIED));
    addHashed("batch", batch, batch.getDigest());
    addValue("cancel", new Operation.Cancel());
    addValue("register_gateway", new Operation.RegisterGateway(Consortium.GATEWAY_ID, key));
    addValue("revoke_gateway", new Operation.RevokeGateway(Consortium.GATEWAY_ID));
    addValue("open_account", new Operation.OpenAccount(accountId, currency));
    addValue("rotate_admin_key", new Operation.RotateAdminKey(key));
    addValue(
        "approve_funding_account", new Operation.ApproveFundingAccount(accountId, currency, 5000));
    addValue(
        "transfer_with_deadline",
        new Operation.Transfer(
            Ids.createAccountId(127, -2), accountId, 5, new UUID(1, 2), 1_800_000_000_123L));
    addValue(
        "limit_gateway",
        new Operation.LimitGateway(
            Consortium.GATEWAY_ID,
            new GatewayLimits(3, GatewayLimits.Role.PAYING, 10, -1, 500, 9000, 86_400)));
    addValue("approve_suspension", new Operation.ApproveSuspension(2, true, 1_800_000_000_000L));
    addValue(
        "approve_credit_limit",
        new Operation.ApproveCreditLimit(accountId, 7000, 1_800_000_000_000L));
    addValue("approve_deadlines", new Operation.ApproveDeadlines());
    addValue("claim", new Operation.Claim(7, Integer.MAX_VALUE, 1L << 40));
    addValue("reservation", new Operation.Reservation(new UUID(1, -2), new UUID(-3, 4), 1L << 40));
    addValue("cancel_with_key_hash", new Operation.Cancel(new UUID(1, -2)));
    addValue("prove_admin_key", new Operation.ProveAdminKey(true, ROOT.getId().hash()));
    addValue("malformed", new Operation.Malformed("ff".repeat(Operation.LENGTH)));
  }

  private void addBlocks() {
    Payload payload = FIRST.block().block().payload();
    addHashed("entry_payload", payload, payload.computeDigest());
    addHashed("genesis_header", ROOT.getHeader(), ROOT.getId().hash());
    addHashed("header", FIRST.getHeader(), FIRST.getId().hash());
    addHashed("history_leaf", FIRST.getId(), FIRST.getId().hashHistoryLeaf());
    for (Statement statement :
        List.of(
            WINNER.getPrepare(),
            WINNER.getCommit(),
            Statement.forTimeout(0, Instance.EPOCH_CHANGE, 9),
            CHECKPOINT.getAttestation(),
            CHECKPOINT.getConfirmation(),
            REPORT.body().createStatement())) {
      String name = statement.kind().name().toLowerCase(Locale.ROOT) + "_statement";
      addSigned(name, statement, statement.createSignedBytes(CHAIN_ID));
    }
    addValue("receipt", createSurvivingReceipt(0));
    addValue("proof", EQUIVOCATION);
  }

  private void addGovernance() {
    Genesis genesis = CONSORTIUM.getHistory().getGenesis();
    Member member = genesis.members().getFirst();
    SeatChange seat = READMISSION.seats().getFirst();
    Decision decision = RECORDS.getLast().decision();
    addHashed("genesis", genesis, CHAIN_ID);
    addSigned("member", member, member.createSignedBytes());
    addHashed("report_body", REPORT.body(), REPORT.body().createStatement().dataDigest());
    addSigned(
        "seat_change_in_epoch_1",
        seat,
        SeatChange.Occupant.createReadinessBytes(
            CHAIN_ID, 1, seat.bank(), seat.occupant().checkpoint()));
    addSigned("committee_change", RETIREMENT, RETIREMENT.createSignedBytes(CHAIN_ID));
    var banks =
        new BankChanges(
            List.of(member),
            List.of(
                BankChanges.KeyReset.create(
                    CONSORTIUM.getHistory(), 3, member.adminKey(), Keys.getReplicaKey(3))));
    var bankChange = new CommitteeChange(0, 1, List.of(), banks, List.of());
    addSigned("committee_change_of_banks", bankChange, bankChange.createSignedBytes(CHAIN_ID));
    addSigned("waiver", WAIVER, WAIVER.createSignedBytes(CHAIN_ID));
    addHashed("decision", decision, decision.computeDigest());
  }

  private void addPayments() {
    ChainBlock block = PaymentFork.WINNER;
    Batch batch = block.block().batches().getFirst();
    Group several = batch.getGroup(0);
    Group single = batch.getGroup(2);
    EntryContent content = batch.getContent(0);
    Batch unsigned = PaymentFork.createUnsignedBatch();
    Genesis genesis = CONSORTIUM.getHistory().getGenesis();
    var retention = new Retention(3_600_000, 1 << 20);
    var withRetention =
        new Genesis(
            genesis.name(), genesis.members(), genesis.gateways(), genesis.accounts(), retention);
    addSigned("group", several, several.createSignedBytes(CHAIN_ID));
    addSigned("group_of_one", single, single.createSignedBytes(CHAIN_ID));
    addHashed("payment_result_leaf", content, content.hashResult(Outcome.APPLIED));
    addHashed("signed_batch", batch, batch.getDigest());
    addHashed("unsigned_batch", unsigned, unsigned.getDigest());
    addHashed("header_with_horizon", block.getHeader(), block.getId().hash());
    addHashed("genesis_with_retention", withRetention, withRetention.computeChainId());
    addValue("import", batch.getOperation(2));
    addValue("complete_import", new Operation.CompleteImport());
    addValue("approve_account_limit", new Operation.ApproveAccountLimit(3, 200_000));
    addValue("approve_retention", new Operation.ApproveRetention(retention, 1_800_000_000_000L));
  }

  private void addSigned(String name, Encodable value, byte[] signedBytes) {
    addValue(name, value).put("signed_bytes", HexFormat.of().formatHex(signedBytes));
  }

  private void addHashed(String name, Encodable value, Digest hash) {
    addValue(name, value).put("hash", hash.toHex());
  }

  private ObjectNode addValue(String name, Encodable value) {
    ObjectNode vector = vectors.putObject(name);
    if (value instanceof Record) {
      vector.set("value", RecordMapper.toJson(value));
    }
    return vector.put("encoding", HexFormat.of().formatHex(value.encode()));
  }
}
