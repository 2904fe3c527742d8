# An empty segment disabled the check of the bucket

An independent test of the storage fixes found this before their release.

On a node whose lost segment 0 a scrub had replaced by an empty file, segments moved to an emptied bucket, and their local copies were deleted.

The probe of an empty object succeeds without a request. A missing segment 0 skipped the check too. It now probes the oldest and the newest moved segments that are not empty.

Test: `ArchiveFaultTest.checksTheBucketDespiteEmptyOrMissingSegments`.
