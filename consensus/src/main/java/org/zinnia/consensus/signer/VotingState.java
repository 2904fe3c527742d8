package org.zinnia.consensus.signer;

import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Rank;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Encodable;

/**
 * What the signing rules remember about one consensus instance.
 *
 * @param view the highest view entered, by the certificate {@code viewEntry}
 * @param viewTip the highest block signed in that view
 * @param entryLock the least justify rank that may be signed in that view
 * @param lock the prepare certificate of the highest rank commit-voted
 * @param highestPrepare the highest rank prepare-voted
 * @param justify the highest justify certificate of a prepare vote in that certificate's view, if
 *     it is above {@code lock}; it binds later views as {@code lock} does
 */
public record VotingState(
    long view,
    @Nullable Certificate viewEntry,
    @Nullable BlockId viewTip,
    Rank entryLock,
    @Nullable Certificate lock,
    Rank highestPrepare,
    @Nullable Certificate justify)
    implements Encodable {
  static final VotingState INITIAL =
      new VotingState(1, null, null, Rank.ZERO, null, Rank.ZERO, null);

  static VotingState read(ByteReader reader, boolean hasJustifyField) {
    return new VotingState(
        reader.readCounter("view"),
        reader.readOptional(Certificate::read),
        reader.readOptional(BlockId::read),
        Rank.read(reader),
        reader.readOptional(Certificate::read),
        Rank.read(reader),
        hasJustifyField ? reader.readOptional(Certificate::read) : null);
  }

  @Override
  public void write(ByteWriter writer) {
    writer
        .writeLong(view)
        .writeOptional(viewEntry)
        .writeOptional(viewTip)
        .write(entryLock)
        .writeOptional(lock)
        .write(highestPrepare)
        .writeOptional(justify);
  }

  public Rank getLockRank() {
    return lock == null ? Rank.ZERO : lock.getRank();
  }

  /** Returns the certificate whose rank becomes {@code entryLock} in the next view. */
  public @Nullable Certificate getHighestCertificate() {
    return justify != null ? justify : lock;
  }

  VotingState enterView(Certificate entry, long provenView) {
    return new VotingState(
        provenView, entry, null, getHighestRank(), lock, highestPrepare, justify);
  }

  VotingState recordPrepare(Statement vote) {
    return new VotingState(
        view,
        viewEntry,
        extendTip(vote),
        entryLock,
        lock,
        Rank.max(highestPrepare, vote.rank()),
        justify);
  }

  VotingState recordJustify(Certificate prepared) {
    return getHighestRank().isBelow(prepared.getRank())
        ? new VotingState(view, viewEntry, viewTip, entryLock, lock, highestPrepare, prepared)
        : this;
  }

  VotingState recordCommit(Certificate prepared) {
    return new VotingState(
        view,
        viewEntry,
        extendTip(prepared.statement()),
        entryLock,
        prepared,
        highestPrepare,
        prepared.getRank().isBelow(getHighestRank()) ? justify : null);
  }

  /** Takes {@code prepared} as the lock, binding also in its own view. */
  VotingState adoptLock(Certificate prepared) {
    BlockId tip = prepared.getRank().view() == view ? prepared.getBlockId() : null;
    return new VotingState(
        view, viewEntry, tip, prepared.getRank(), prepared, prepared.getRank(), null);
  }

  private Rank getHighestRank() {
    return justify != null ? justify.getRank() : getLockRank();
  }

  private BlockId extendTip(Statement vote) {
    return viewTip != null && viewTip.height() > vote.getHeight() ? viewTip : vote.getBlockId();
  }
}
