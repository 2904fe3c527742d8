package org.zinnia.consensus.api;

import org.jspecify.annotations.Nullable;
import org.zinnia.ledger.api.Account;

/** An account as of one committed height; null if it does not exist there. */
public record CommittedAccount(
    @Nullable Account account, int epoch, long height, boolean isStale) {}
