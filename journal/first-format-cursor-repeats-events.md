# A cursor of 0.1.0 repeats events without `mayRepeat`

**Found by** a repeat of an independent test of upgrades, with another seed.

**How it showed.** While the replicas restarted, clients of 0.1.0 read their feeds from another bank's replica. They delivered about 55 blocks while the cursor's height stayed the same. The upgraded clients resumed from those cursors, and delivered these blocks again with `mayRepeat` false.

**Cause.** Inferred from the record only: that cursor does not say how far events were delivered.

**Status.** Open, seen once, and without a test. No fix was tried. The changelog has an upgrade step.
