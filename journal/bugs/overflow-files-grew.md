# The files for balances outside the heap grew without a limit

**Found by** an independent test of the heap budget, whose load had 20,000 active accounts, and credited one of 30 million others in 1% of the transfers.

**Cause.** Pages were appended to files of 4 MiB, and a file was freed only with its last page. Each file had a page that rarely changed, and so stayed. I had estimated this at eight times the balances for even traffic, and had not bounded it for uneven traffic.

**Fix.** `SlotAllocator` keeps a phantom reference to each page's buffer and reuses its slot, so a file is added only while all slots are in use or not yet collected.

**Test.** `SlotAllocatorTest`.

**Cost.** 56 more bytes of heap for each page in a file.
