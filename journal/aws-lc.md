# AWS-LC for the handshakes

**Chosen:** X25519, ML-KEM and AES-GCM from AWS-LC 5.1, built from a signed Debian source package. A machine that cannot get it builds
with libsodium and OpenSSL, as before. **A relay's goal of 30,000 handshakes a second is out of reach of any supported build.**

## The problem

X25519 was 54% of a busy host and 89% of a relay's handshake. Since [we kept to documented calls](hybrid-keys.md#what-documented-calls-cost), a key
pair had cost as much as an agreement. The library had to be well kept, be built as its makers support, and stay within reach of a fresh machine.

## What could be had

Times in this table are µs from the design study, on an EPYC of family 26.

| Library | Pair; agreement | From | Verdict |
|---|---|---|---|
| libsodium 1.0.18 | 33; 36 | Debian 12 | The fallback |
| libsodium 1.0.22 | 14.7; 36 | Debian testing | Gains only on pairs, and needs a newer Debian too |
| **AWS-LC** | 6.2; 21.4 | Debian unstable, inside `rust-aws-lc-sys` | Chosen. It needs no AVX-512, and has ML-KEM at a third of OpenSSL's time |
| lib25519 | 6.2; 22.3, or 4.3 in batches with IFMA | Debian 13 | Its authors say to presume critical bugs, and the IFMA build is unsupported |
| crypto_mb 2021.12.1 | 3.1; 4.4 in batches | Debian 13 | Wrong on 301 of 10,448 structured keys |

We looked for a steadier source of AWS-LC. The part of conda-forge that we could search has none, and Debian 13's `aws-crt-python` has its copy stripped out.
Unstable drops a version as soon as it has the next, and could drop the package. So the pin gives way to the signed successor, as OpenSSL's does, and a failure
falls back with a warning. The price is two files for ML-KEM, and a test program for the fallback.

Its symbols are OpenSSL's, which we still need for Argon2id. The release has headers that rename them all, and its own CMake files take those.
It builds in 93 CPU seconds, and adds 1.7 MB of code.

## What it gained

µs on a busy Xeon (Sapphire Rapids), as the least and the median of 101 rounds of a throwaway loop:

| | Before | AWS-LC |
|---|---|---|
| Key pair | 52, 62 | 13, 15 |
| Agreement | 54, 64 | 42, 48 |
| Expanding a GCM key | 0.32, 0.33 | 0.16, 0.16 |
| Sealing 992 bytes; 16 KiB, at best | 0.24; 1.83 | 0.28; 1.88 |

**By that table we first left GCM with OpenSSL, and were wrong.** Most keys seal a few cells, and a loop hides what OpenSSL's allocations and lookups by name cost
with cold caches. In a profile of a host at 60,000 visits a minute, with the curve's samples as 100, the cipher fell from 19.1 to 13.3 and the whole host from 201 to 192. Those are single runs.
Counting against the curve takes out most of a shared machine's noise, since its work for a visit is fixed.

A relay's handshake is now 84% X25519, 3% SHA-256 and 2% kernel. With all else free it would be a fifth quicker, so only agreements in batches could reach the goal.

| Attempt | A relay's handshakes a second, before and after |
|---|---|
| AWS-LC, on family 25, medians of three in turn | 8,300 and 12,800 |
| The design study's prototype: lib25519 with IFMA in batches of eight, on family 26 | 7,700 and 28,000. Its estimate of the limit there is 67,000 |

## Checks

- `DhKey.AgreesWithLibsodiumOnStructuredAndRandomKeys` takes 2,792 numbers as points and as scalars: single bits, runs of ones, every encoding near 0, the prime and 2^256, and limbs of five widths that are empty or full.
  All agree. Points of small order are refused in every form.
- `Kem.EncapsulatesAsOpensslDoes` and `Gcm.BothLibrariesGiveTheSameBytes` hold the two builds to the same bytes.
- The library's calls that take a seed are marked experimental. A key is therefore read from its seeds in PKCS #8 form, which is stable. Only tests choose an encapsulation's coins.

It has not run on Arm.
