# Which libraries do the cryptography

**Chosen:** AES-256-GCM from Intel's libipsec-mb, with OpenSSL for processors that it cannot serve;
SHA-256 from OpenSSL's direct calls; everything else from libsodium.

## The problem

A relay passes each KiB through the cipher three times: off one link, through the circuit's layer,
onto the next link. So 0.1 µs for a KiB is 0.3 CPU seconds for a GB, and the whole relay has 1.5.
A host does five handshakes for each visit, in 600 µs with its I/O. An idle client may have 10 MiB
resident. The binary must link statically from Debian 12's packages, and we write no primitives.

Times are µs of CPU, from `bench/micro` on one core of an AMD EPYC virtual machine that was running
other builds: the median of seven short interleaved runs. Slow runs were up to 80% above the median.

## The cipher

| AES-256-GCM, sealing | 64 B | 1 KiB | 16 KiB | 1 KiB with a new key |
|---|---|---|---|---|
| libsodium 1.0.18 | 0.16 | 0.61 | 8.8 | 0.62 |
| Nettle 3.8 | 0.09 | 0.61 | 9.2 | 0.77 |
| OpenSSL 3.0, EVP | 0.20 | 0.62 (0.45 at best) | 4.5 | 0.79 |
| OpenSSL 3.0, ChaCha20-Poly1305 instead | 0.57 | 0.61 | 4.5 | 0.79 |
| libipsec-mb 1.3, AVX2 | 0.04 | 0.24 | 3.9 | 0.35 |
| **libipsec-mb 1.3, VAES** | 0.03 | 0.09 | 1.0 | 0.22 |
| OpenSSL 3.6 (conda-forge; not in Debian 12) | 0.12 | 0.18 | 1.1 | 0.47 |

Debian has BoringSSL only as Android's shared library. AWS-LC and lib25519 were in neither Debian 12
nor the part of conda-forge that we could search. wolfSSL, libgcrypt and Mbed TLS were not timed.

Three versions of `Cipher` were on main, in this order. Memory and size are those of a small
stripped program that uses the cipher once; without any cipher it is 3.1 MiB resident and 0.2 MB.

| Version | Seal and open 1 KiB | Resident | Binary | First use |
|---|---|---|---|---|
| OpenSSL alone (`ba89c0d`) | 0.89 | 6.1 MiB | 4.0 MB | 2,100 |
| libipsec-mb through its manager (`39f153f`) | 0.26 | 8.1 MiB | 16.8 MB | 600 |
| **libipsec-mb called directly** | 0.26 | 4.5 MiB | 8.5 MB | under 200 |

OpenSSL lost on speed: three passes at 0.45 µs are 1.3 s for a GB, before any system call.

The manager is libipsec-mb's documented way to pick code for the processor, and we expected it to be
free. It links every algorithm in the library, and starting it left 3.5 MiB more resident, which we
put down to its self-test. That is too much of a client's 10 MiB. We thought of starting it only
once a channel carried bulk data, but any threshold is reached in the end by a roster download or
an old link, so an idle client would have looked small only while it was young.

So we call the functions directly. The header declares those for SSE and AVX2. **The three VAES
functions are exported but not declared, and we declare them ourselves.** If a release drops them
the link fails; if it changes them, the test that compares each width with OpenSSL fails, on a
machine that has VAES. We skip the library's self-test, and that test stands in for it. The header
also aligns its key schedule only when `LINUX` is defined, which is easy to miss.

Other architectures, and x86 without AES instructions, get OpenSSL. Nettle is smaller, but its AES
without those instructions uses tables, which leak through the cache. Linking OpenSSL unused costs
about 1 MiB resident, in relocations. The layer's tests passed with the portable path forced, but it
has not run on a real processor of either kind.

When Debian ships an OpenSSL with VAES, measure again: 3.6 is close enough to drop a library.

An expanded key is 1 KiB, and most hops see a few cells, so `Cipher` keeps it only from the
sixteenth message on. At first we counted those from the last `rest()`. Links rest after every
batch, so that expanded the key for nearly every frame.

Keys are not ratcheted. GCM's bound on distinguishing is about 2^-57 after 360 GB under one key and
worsens with the square of the volume, so a link that lives for tens of terabytes should be redialled.

## The handshake

| X25519 | Key pair | Agreement |
|---|---|---|
| **libsodium 1.0.18** | 31 | 35 |
| OpenSSL 3.0, EVP, our own key imported beforehand | 31 | 42 (34 at best) |
| Nettle 3.8 | | 55 |
| libsodium's Ed25519 table, then its conversion | 65 | |
| libsodium 1.0.22 (conda-forge) | 18 | 36 |

OpenSSL's agreement is no faster once its objects are made and freed, and it would bring back EVP's
start-up. Ed25519's table gives a point in 19 µs, but libsodium's only public conversion checks the
point's order and loses more than was won. Converting with GMP's inversion (1.9 µs) would save about
10 µs of the 108 at each end. That is curve arithmetic of our own and another library, for a gain
that a newer libsodium gives with no change here, so we left it.

The surprise was the hash. A handshake took 244 µs for both ends, of which the curve explains 202.
Most of the rest was libsodium's SHA-256, which does not use the SHA instructions. With OpenSSL's
direct calls (deprecated, but free of EVP) and the new cipher it takes **216**. They have no HMAC
outside EVP, so `sha256.cpp` has RFC 2104's few lines, tested against libsodium's. `hash()` moved
from BLAKE2b to the same SHA-256: 0.74 µs for a KiB instead of 2.0, and one function fewer.

A host's five handshakes therefore cost 540 µs of its 600, and 96% of that is the curve. Reusing
ephemeral keys would cut it, and would link circuits, so it is not an option.
