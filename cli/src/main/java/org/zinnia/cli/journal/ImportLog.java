package org.zinnia.cli.journal;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.zinnia.cli.journal.legacy.OldOrder;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.EntryKey;

/** What an {@link ImportPlan} needs to know about one bank's entries. */
interface ImportLog {
  /** Omits exactly the unused sequence numbers. */
  Map<EntryKey, OldLog.Entry> readEntries(Collection<EntryKey> keys);

  /** Returns the bank's newest payment of each reference that has one. */
  Map<UUID, OldLog.Entry> findPayments(List<UUID> references);

  /**
   * Returns what the ledger has under the keys of {@code orders}: the old entry that an earlier
   * import has bound, or an entry since the upgrade.
   */
  Map<EntryId, OldLog.Entry> findKeyResults(List<OldOrder> orders);

  boolean isRevokedBeforeUpgrade(int gatewayId);

  /** Returns whether a key can have been paid since the upgrade, and been forgotten. */
  boolean mayHaveForgottenKeys();
}
