package org.zinnia.storage;

/**
 * How far one step of a long task has come.
 *
 * @param step names the work and its unit, such as "Copying segments"
 * @param totalCount 0 if it is not known
 */
public record Progress(String step, long doneCount, long totalCount) {}
