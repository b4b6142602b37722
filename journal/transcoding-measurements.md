# Transcoding, file by file and at full size

[Performance](../docs/performance.md#transcoding) has the method and the origin of the files.

`bytes` is `--compress max` against `off` in chunks of 4 MiB. `cpu` is relative to C zlib on the same members, as the range of three medians of nine runs.

| File | Encoder | `bytes` | `cpu`: source, destination | zlib, CPU-s per GB |
|---|---|---|---|---|
| `DetectBeadSynthesisErrors.bam` | zlib 5 | 0.540 | 1.44-1.56, 0.84-0.89 | 80 |
| `multiplex_bad_contam_1.fq.gz` (HiSeq), rewritten as BGZF | zlib 4 | 0.575 | 1.54-1.55, 0.84-0.86 | 56 |
| A NovaSeq FASTQ | libdeflate 7 | 0.564 | | |
| `pcs109_5k.bam` (Nanopore) | libdeflate 6 | 0.674 | | |
| `human_mouse_smaller.bam` | Intel zlib 5 | 0.517 | | |
| `N701_small.bam` | Intel zlib 5 | 0.537 | 1.28-1.39, 0.76-0.84 | 81 |
| **Not used to tune the codec** | | | | |
| `test_contamination_likelihood.bam` | zlib 6 | 0.534 | 1.28-1.37, 0.86-0.93 | 128 |
| `DgeStrandFuncTest.bam` | Intel zlib 5 | 0.534 | | |
| `10_donors_chr22.selected_sites.bam` | Intel zlib 5 | 0.646 | | |
| `10_cells.bam` | Intel zlib 5 | 0.657 | | |
| `d0GRIA3_A.multi_organism.MOUSE.census.paired.bam` | Intel zlib 5 | 0.661 | | |
| `nanopore.fq.gz`, rewritten as BGZF | zlib 6 | 0.781 | | |

Compressed jobs have `--assume-compression`, unless a row says otherwise.
`full-size -saving 0.42 -cpu 130` quotes 100 TB of such data in 90 million objects, on the built-in profile with 120 Gbps of
Azure ingress. These are plans, not runs. A 192-vCPU VM costs $7.34 an hour on AWS, and elsewhere the default type's price per vCPU.

| Gbps and bill | `off` | 32 vCPUs | 192 vCPUs | 192, if about 75% qualifies (`-saving 0.27 -cpu 98`) |
|---|---|---|---|---|
| Loose cap | 76.5, $16,583 | 82.5, $15,560 | 107.1, $11,685 | 104.8, $13,146 |
| Cap 1% above the cheapest | 26.9, $15,180 | 70.2, $15,001 | 107.1, $11,685 | 104.8, $13,146 |
| The same with `-assume-compression=false`: the first plan, which rises with the realized saving | 26.9, $15,180 | 47.7, $13,706 | 47.7, $13,706 | 45.3, $13,866 |
| Floor of 40 Gbps | $15,577 | $13,468 | $10,382 | $12,441 |
| With relay providers, either cap | 76.5, $9,903 | 82.5, $9,353 | 107.1, $7,465 | 104.8, $8,152 |
| With relay providers, the floor | $9,903 | $8,895 | $7,067 | $8,138 |

With 60 Gbps of Azure ingress, the store limits the rate, and a loose cap saves 35% of the bill instead.
