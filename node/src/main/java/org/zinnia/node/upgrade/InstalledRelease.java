package org.zinnia.node.upgrade;

import org.zinnia.protocol.release.Release;

/** A release and the absolute path of its installation, without symbolic links. */
public record InstalledRelease(Release release, String directory) {}
