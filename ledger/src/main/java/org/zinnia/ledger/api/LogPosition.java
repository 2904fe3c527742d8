package org.zinnia.ledger.api;

/** A committed result: its block's height, and its index in that block's results tree. */
public record LogPosition(long height, int leafIndex) {}
