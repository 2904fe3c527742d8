package org.zinnia.consensus;

import org.zinnia.consensus.api.ReplicaState;

/** A state with its cause, and what the operator should do. */
record Diagnosis(ReplicaState state, String reason, String nextAction) {}
