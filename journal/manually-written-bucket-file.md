# A `BUCKET` file from an editor was refused

**Found by** a review of [moves after a bucket's loss](moves-after-bucket-loss.md). The node asks the operator to write one line to `BUCKET`. Without a final newline, or with CRLF or a byte order mark, it kept logging "does not name this bucket".

**Cause.** The file was compared byte for byte.

**Fix.** The comparison ignores a UTF-8 byte order mark and surrounding whitespace, also for `ARCHIVE`. The message names the encoding.

**Cost.** None.

**Test.** `ObjectScrubTest.acceptsAManuallyWrittenBucketFile`.
