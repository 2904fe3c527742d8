# Signature table entries of one cache line

## Problem

In a drain on 31 machines at `79ac4238`, signatures took 36% of a replica's time, and no other Java method took over 3%. Of the verifier's time, 30% waited for table entries and 10% copied them.

**Roofline,** on a shared Zen 4 host. A 512-bit operation takes two passes there, so a multiplication's 136 vector operations need 19 ns; it took 25 alone, and 30 in the kernel. A load that misses takes 250 ns.
A C loop read random entries of the key tables in 18 to 23 ns if they had two cache lines, and in 10 to 16 if they had one. The base table missed the shared cache too: 28 ns an entry.

## Design

An entry had y + x, y - x and dxy, in 96 bytes. The third follows from the others, but with two multiplications, and the formula that needs no d is not complete.
The sum now has the coordinates (X, Y, Z/s, sT), where s² = d/2. An addition then needs only 4xy, which is one multiplication, and stays complete. A doubling needs two more.
So a signature has about 390 multiplications instead of 336, and 40 cache lines instead of 80. The computed point is the same, and so is every verdict.

## Measurements

The variants ran alternately in one JVM, 400 rounds of 2,560 signatures, with 4,000 enlarged tables and three adjacent signatures of each key. The figures are median ratios to the old code, which took 3.5 to 4.1 µs on the busy machine.
The alignment of a small array is chance, and changes a ratio by up to 0.05.

| Change, each on top of the last | Time ratio, one for each JVM |
|---|---|
| Entries of 64 bytes, preloaded by their first and last word | 0.996, 0.975 |
| One load for each entry | 0.887, 0.899 |
| Registers that start a cache line | 0.852 |
| All entries of a group are copied in one pass, after the preload | **0.833, 0.825, 0.882, 0.829, 0.832** |

| Other conditions | Time ratio |
|---|---|
| Without enlarged tables | 0.86 |
| The same on the Parallel collector, which aligns no array: one load; both words | 1.10 and 1.16; **0.94** |
| AVX2 | 0.99 |
| Three JVMs at once | 0.83, 0.83, 0.89 |
| Another machine, a Zen 3 with AVX2: alone; six JVMs at once | 0.99; 0.96 to 1.00 |
| The scalar kernel | **1.12** |

So the kernel reads both words unless G1 aligns the slabs. The tables take a third less heap. The fuzzer compared 15,512 signatures with the library, and found no difference.

**On 31 machines the gain is not isolated.** At `90725dec` the workers took 3.8 µs a transfer, against 3.3 before, but the hosts withheld 0.7 cores instead of 0.2, and SHA-512, whose code is unchanged, took 1.7 times as long.
In two profiles of each run, a signature took 11.2 and 9.4 times its own hashing and recoding, against 12.5 and 12.7. The wait for entries fell from 27 and 31% of the workers' time to 19 and 16%.

**Without AVX-512, signatures are the limit.** On 31 Zen 3 machines the workers took 8.4 µs a transfer, and `slow-quorum` drained at 320,000 to 390,000 a second with one idle core. In one profile, two thirds of their time was multiplication, and 7% waited for entries.
Unsigned carries would save about 15 of that multiplication's 285 operations, but need new limb bounds. They were not built.

## Not kept

| Option | Result |
|---|---|
| Two loads instead of three for the old entries; an unrolled preload | 0.97 and 0.99; 0.99 |
| The copy as the only pass | 1.47. Its misses hardly overlap. |
| A second preload pass for the last word | 0.895 against 0.852 |
| Six columns, with 36 additions and five doublings | Not built. It saves 11% by calculation, but needs a base table of 200 MB and another recoder. |
| A second table of 16P for each key, which saves four doublings | Not built. It saves 4 to 6% by calculation, for twice the heap and the construction time. |
| The default inlining limits | About 8% of `LedgerBenchmark` in two pairs. They double the compilation, which already takes a core after a restart. |
| Compact object headers | No gain in that benchmark, in two pairs |

**Wrong guess:** half the lines halve the wait. Two loads of one line took 780 ns a signature, and one load 620, against 1,050 before.
