package org.zinnia.ledger.snapshot;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Gatherers;
import org.zinnia.ledger.state.BankRecord;
import org.zinnia.ledger.state.GatewayRecord;
import org.zinnia.ledger.state.legacy.ClaimState;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.receipt.AccountProof;

/**
 * The state chunks with the gateways' claims. They are not in the registries, because clients of
 * earlier versions decode those. A state without claims has no such chunk.
 */
final class ClaimChunks {
  private static final int CHUNK_TYPE = 4;
  private static final int GATEWAYS_PER_CHUNK = 1024;

  private ClaimChunks() {}

  static boolean isClaimChunk(byte[] chunk) {
    return chunk.length > 1 && chunk[1] == CHUNK_TYPE;
  }

  static List<byte[]> encodeChunks(List<BankRecord> banks) {
    List<GatewayRecord> gateways =
        banks.stream()
            .flatMap(bank -> bank.gateways().stream())
            .filter(gateway -> !gateway.claims().equals(ClaimState.NONE))
            .toList();
    return gateways.stream()
        .gather(Gatherers.windowFixed(GATEWAYS_PER_CHUNK))
        .map(
            part ->
                new ByteWriter()
                    .writeByte(AccountProof.Page.FORMAT_VERSION)
                    .writeByte(CHUNK_TYPE)
                    .writeList(part, ClaimChunks::writeGateway)
                    .toBytes())
        .toList();
  }

  /** Returns {@code banks} with the claims in {@code chunks}, which must be canonical. */
  static List<BankRecord> addClaims(List<BankRecord> banks, List<byte[]> chunks) {
    Map<Integer, ClaimState> claims = new TreeMap<>();
    for (byte[] chunk : chunks) {
      ByteReader.decode(chunk, ClaimChunks::readChunk)
          .forEach(entry -> claims.put(entry.getKey(), entry.getValue()));
    }
    List<BankRecord> result = banks.stream().map(bank -> addBankClaims(bank, claims)).toList();
    InvalidDataException.require(
        Arrays.deepEquals(encodeChunks(result).toArray(), chunks.toArray()),
        "the snapshot's %d claim chunks are not canonical",
        chunks.size());
    return result;
  }

  private static BankRecord addBankClaims(BankRecord bank, Map<Integer, ClaimState> claims) {
    List<GatewayRecord> gateways =
        bank.gateways().stream()
            .map(
                gateway ->
                    gateway.withClaims(
                        claims.getOrDefault(gateway.state().gatewayId(), ClaimState.NONE)))
            .toList();
    return new BankRecord(bank.adminKeys(), bank.approvals(), gateways, bank.controls());
  }

  private static List<Map.Entry<Integer, ClaimState>> readChunk(ByteReader reader) {
    SnapshotContent.readPrefix(reader, CHUNK_TYPE);
    return reader.readList(
        "claims",
        GATEWAYS_PER_CHUNK,
        element ->
            Map.entry(
                element.readInt(),
                new ClaimState(
                    element.readLong(),
                    element.readInt(),
                    element.readLong(),
                    element.readLong())));
  }

  private static void writeGateway(ByteWriter writer, GatewayRecord gateway) {
    ClaimState claims = gateway.claims();
    writer
        .writeInt(gateway.state().gatewayId())
        .writeLong(claims.nextSequence())
        .writeInt(claims.token())
        .writeLong(claims.appliedSequence())
        .writeLong(claims.appliedHeight());
  }
}
