package org.zinnia.client;

import org.zinnia.client.grpc.Wire;

/**
 * What one {@link GatewayClient} is doing.
 *
 * @param bank the replica that it submits through, or -1
 * @param state the state that a replica reported last; unverified
 * @param pendingCount submissions without a receipt
 * @param nonFinalCount submissions with a saved receipt
 * @param unaccountedCount saved receipts of a closed epoch that are neither final nor replaced yet
 * @param isFinalityDelayed whether saved receipts do not become final, as during an undetected
 *     fork: a receipt has waited 1.5 s, or the replica says so
 * @param lastError the last refusal or connection failure; empty if a receipt has arrived since
 */
public record ClientStatus(
    int epoch,
    int bank,
    Wire.ReplicaState state,
    int pendingCount,
    int nonFinalCount,
    int unaccountedCount,
    boolean isFinalityDelayed,
    String lastError) {}
