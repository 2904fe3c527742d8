package org.zinnia.testbed.wan;

/** What the events of a scenario currently do to one direction of one link. Any thread. */
public interface LinkConditions {
  boolean isCut();

  boolean isUdpBlocked();

  long getExtraDelayMicros();
}
