package org.zinnia.protocol.receipt;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.Member;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.entry.Claims;
import org.zinnia.protocol.entry.GatewayLimits;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.Merkle;

/**
 * Shows one bank's gateways under a state root: the consecutive state chunks of its registry, each
 * with its path.
 */
public record RegistryProof(
    int firstChunkIndex, int chunkCount, List<Fragment> fragments, List<List<Digest>> paths)
    implements Encodable {
  private static final int MAXIMUM_FRAGMENT_COUNT = 1024;
  private static final int APPROVAL_LENGTH = 20;

  /** A part of a bank's registry. Exactly the last part is shorter than {@link #LENGTH}. */
  public record Fragment(int bank, byte[] bytes) implements Encodable {
    public static final int LENGTH = 65_536;
    public static final int CHUNK_TYPE = 2;

    public static Fragment read(ByteReader reader) {
      reader.readVersion("state chunk", AccountProof.Page.FORMAT_VERSION);
      int type = reader.readByte();
      InvalidDataException.require(
          type == CHUNK_TYPE, "state chunk has type %d, expected %d", type, CHUNK_TYPE);
      return new Fragment(reader.readByte(), reader.readSizedBytes("fragment length", LENGTH));
    }

    @Override
    public void write(ByteWriter writer) {
      writer
          .writeByte(AccountProof.Page.FORMAT_VERSION)
          .writeByte(CHUNK_TYPE)
          .writeByte(bank)
          .writeSizedBytes(bytes);
    }
  }

  /**
   * A chunk before a bank's registry, in a state of {@link BlockHeader#RULES_V3}. The last one has
   * an even index, so it is the left sibling of the first fragment, and that fragment's path starts
   * with its hash.
   */
  public record StartMarker(int bank, int chunkIndex) implements Encodable {
    private static final int CHUNK_TYPE = 3;

    /** Returns the markers of a bank whose chunks begin at {@code chunkIndex}. */
    public static List<byte[]> encodeChunks(int bank, int chunkIndex) {
      return IntStream.rangeClosed(chunkIndex, chunkIndex + chunkIndex % 2)
          .mapToObj(index -> new StartMarker(bank, index).encode())
          .toList();
    }

    @Override
    public void write(ByteWriter writer) {
      writer
          .writeByte(AccountProof.Page.FORMAT_VERSION)
          .writeByte(CHUNK_TYPE)
          .writeByte(bank)
          .writeInt(chunkIndex);
    }
  }

  private record AdminKey(long height, PublicKey key) {}

  /** The sequence numbers from {@code start} up to but excluding {@code end}. */
  public record Interval(long start, long end) {}

  /** What the registry says of one gateway. */
  public record Gateway(
      int gatewayId, boolean isRevoked, List<Interval> usedSequences, GatewayLimits limits) {
    static Gateway read(ByteReader reader) {
      int gatewayId = reader.readInt();
      reader.readKey();
      boolean isRevoked = reader.readBoolean();
      reader.readCounter("registrationHeight");
      return new Gateway(
          gatewayId,
          isRevoked,
          reader.readList(
              "intervals",
              Integer.MAX_VALUE,
              element -> new Interval(element.readLong(), element.readLong())),
          GatewayLimits.UNRESTRICTED);
    }

    /** Returns whether no entry has executed under {@code sequence}, and none ever can. */
    public boolean excludesSequence(long sequence) {
      return isRevoked && !hasUsedSequence(sequence);
    }

    /** The registry omits claims, so each of their numbers counts as used. */
    public boolean hasUsedSequence(long sequence) {
      return Claims.isClaimSequence(gatewayId, sequence)
          || usedSequences.stream().anyMatch(used -> used.start <= sequence && sequence < used.end);
    }
  }

  public static RegistryProof read(ByteReader reader) {
    return new RegistryProof(
        reader.readInt("firstChunkIndex", Integer.MAX_VALUE - MAXIMUM_FRAGMENT_COUNT),
        reader.readInt("chunkCount", Integer.MAX_VALUE),
        reader.readList("fragments", MAXIMUM_FRAGMENT_COUNT, Fragment::read),
        reader.readList(
            "paths",
            MAXIMUM_FRAGMENT_COUNT,
            path -> path.readList("path", Merkle.MAXIMUM_PATH_LENGTH, Digest::read)));
  }

  @Override
  public void write(ByteWriter writer) {
    writer
        .writeInt(firstChunkIndex)
        .writeInt(chunkCount)
        .writeList(fragments)
        .writeList(paths, (output, path) -> output.writeList(path));
  }

  /** Like the other overload, with the first admin key that {@code history} has for the bank. */
  public @Nullable Gateway verifyGateway(Digest stateRoot, int gatewayId, EpochHistory history) {
    return verifyGateway(stateRoot, gatewayId, getFirstAdminKey(history, gatewayId));
  }

  /**
   * Returns the gateway, or null if it is not registered. Throws unless this is the whole registry
   * of its bank under {@code stateRoot}.
   *
   * @param genesisAdminKey the bank's first admin key
   */
  public @Nullable Gateway verifyGateway(
      Digest stateRoot, int gatewayId, PublicKey genesisAdminKey) {
    Gateway gateway = verifyFragments(stateRoot, gatewayId, genesisAdminKey);
    requireProvenStart();
    return gateway;
  }

  /**
   * Like {@link #verifyGateway}, but unless {@link #hasProvenStart}, the bank can have chosen the
   * result: the later fragments of a registry can imitate a whole one.
   */
  public @Nullable Gateway verifyFragments(Digest stateRoot, int gatewayId, EpochHistory history) {
    return verifyFragments(stateRoot, gatewayId, getFirstAdminKey(history, gatewayId));
  }

  /** Like {@link #verifyGateway}, and returns every gateway of the bank of {@code gatewayId}. */
  public List<Gateway> verifyGateways(Digest stateRoot, int gatewayId, EpochHistory history) {
    List<Gateway> gateways =
        verifyRegistry(stateRoot, gatewayId, getFirstAdminKey(history, gatewayId));
    requireProvenStart();
    return gateways;
  }

  private @Nullable Gateway verifyFragments(
      Digest stateRoot, int gatewayId, PublicKey genesisAdminKey) {
    return verifyRegistry(stateRoot, gatewayId, genesisAdminKey).stream()
        .filter(gateway -> gateway.gatewayId == gatewayId)
        .findFirst()
        .orElse(null);
  }

  private List<Gateway> verifyRegistry(Digest stateRoot, int gatewayId, PublicKey genesisAdminKey) {
    InvalidDataException.require(
        paths.size() == fragments.size(),
        "%d paths for %d fragments",
        paths.size(),
        fragments.size());
    ByteWriter registry = new ByteWriter();
    for (int index = 0; index < fragments.size(); index++) {
      Fragment fragment = fragments.get(index);
      Digest root =
          Merkle.computeRoot(
              Merkle.hashLeaf(fragment.encode()),
              firstChunkIndex + index,
              chunkCount,
              paths.get(index));
      InvalidDataException.require(
          root.equals(stateRoot)
              && fragment.bank == Ids.getGatewayBank(gatewayId)
              && (fragment.bytes.length < Fragment.LENGTH) == (index == fragments.size() - 1),
          "fragment %d is not that part of the registry under state root %s",
          index,
          stateRoot);
      registry.writeBytes(fragment.bytes);
    }
    return ByteReader.decode(registry.toBuffer(), reader -> readGateways(reader, genesisAdminKey));
  }

  /**
   * Returns whether no fragment of the bank precedes these. Valid after {@link #verifyFragments}.
   */
  public boolean hasProvenStart() {
    int bank = fragments.getFirst().bank;
    // The header and a fragment of each earlier bank leave no room below index bank + 1. Nobody
    // signs chunkCount, so a path determines the index only in the root's left subtree.
    if (firstChunkIndex == bank + 1) {
      return firstChunkIndex < Integer.highestOneBit(chunkCount - 1);
    }
    Digest markerHash = Merkle.hashLeaf(new StartMarker(bank, firstChunkIndex - 1).encode());
    return firstChunkIndex % 2 == 1 && paths.getFirst().getFirst().equals(markerHash);
  }

  public void requireProvenStart() {
    InvalidDataException.require(
        hasProvenStart(),
        "the fragment at firstChunkIndex=%d is not proven to be the first of its registry",
        firstChunkIndex);
  }

  private static PublicKey getFirstAdminKey(EpochHistory history, int gatewayId) {
    List<Member> members = history.getMembers();
    int bank = Ids.getGatewayBank(gatewayId);
    InvalidDataException.require(bank < members.size(), "bank %d is not a member", bank);
    return members.get(bank).adminKey();
  }

  private static List<Gateway> readGateways(ByteReader reader, PublicKey genesisAdminKey) {
    List<AdminKey> adminKeys =
        reader.readList(
            "adminKeys",
            Integer.MAX_VALUE,
            element -> new AdminKey(element.readCounter("admin key height"), element.readKey()));
    // The bank can register this key for a gateway too, but there it follows an id that is not 0.
    InvalidDataException.require(
        adminKeys.indexOf(new AdminKey(0, genesisAdminKey)) == 0,
        "the registry does not start with the bank's first admin key");
    reader.readList("approvals", Integer.MAX_VALUE, element -> element.readBytes(APPROVAL_LENGTH));
    List<Gateway> gateways = reader.readList("gateways", Integer.MAX_VALUE, Gateway::read);
    BankControls controls = BankControls.read(reader);
    return gateways.stream()
        .map(
            gateway ->
                new Gateway(
                    gateway.gatewayId,
                    gateway.isRevoked,
                    gateway.usedSequences,
                    controls.getLimits(gateway.gatewayId)))
        .toList();
  }
}
