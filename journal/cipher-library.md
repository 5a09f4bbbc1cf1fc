# Which libraries do the cryptography

**Chosen:** AES-256-GCM from Intel's libipsec-mb, with OpenSSL for processors that it cannot serve;
[AES-256-OCB from libgcrypt](#ocb-after-the-first-mib) once a key has carried 1 MiB; SHA-256 from OpenSSL's
direct calls; the curves from libsodium.

[OpenSSL 3.5](hybrid-keys.md) has since replaced libipsec-mb and the undeclared calls, and [AWS-LC](aws-lc.md) now does X25519 and AES-GCM.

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
nor the part of conda-forge that we could search. The ciphers of wolfSSL and Mbed TLS were not
timed, and libgcrypt's only later. This table is from a family 26 processor, which has AVX-512.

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

Keys are not ratcheted. In either mode the bound on distinguishing is about 2^-57 after 360 GB under one key and
worsens with the square of the volume, so a link that lives for tens of terabytes should be redialled.

### The whole system on the portable path

With libipsec-mb switched off, so that OpenSSL does all of AES-GCM, beside the normal build on one
busy machine (`bench/costs`, three runs each, in pairs that ran at the same time):

| | libipsec-mb | OpenSSL |
|---|---|---|
| Relays' CPU, s for a GB | 11.5, 12.9, 12.7 | 25.6, 24.9, 26.1 |
| Host's CPU, s for a GB | 3.5, 3.8, 3.6 | 8.4, 8.1, 8.5 |
| One stream, MB/s (in the last two, every core was taken) | 231, 44, 38 | 107, 21, 15 |
| CPU for a cold visit, ms | 19.7, 18.7, 13.7 | 22.0, 20.5, 15.2 |
| CPU for the mixed run, s | 17.7, 21.1, 19.3 | 23.2, 22.5, 22.3 |

So bulk costs twice as much and a visit a tenth more, and nothing failed. OpenSSL still had AES
instructions here. A processor with none will be slower again, by how much we have not measured.

## OCB after the first MiB

We chose the cipher on a processor with AVX-512, and timed the table on one without (EPYC family 25). There
AES-GCM was 60% of all the CPU spent on bulk data. That processor has VAES on 256 bits, but no GCM in
Debian 12 uses it. libgcrypt's OCB does, and OCB needs no second pass of multiplications.

These are ns to seal in place, as medians of 101 rounds of a throwaway loop around `aead::Key::seal`. They are
the best of three runs on a busy family 26 machine; the worst run was 30 to 75% slower, in the same order.

| Bytes | 992 | 1,000 | 16,384 |
|---|---|---|---|
| GCM, libipsec-mb with AVX-512 | 107 | 107 | 964 |
| GCM, libipsec-mb with AVX2, as family 25 runs it | 258 | 267 | 4,406 |
| **OCB, libgcrypt** | 154 | 187 | 1,451 |
| OCB, OpenSSL (the portable path) | 325 | 345 | 2,678 |

The whole system, with `kBulkAfter` as shipped and set to never, in turn (`bench/costs bulk`):

| | GCM always | **OCB after 1 MiB** |
|---|---|---|
| Family 25, ten quiet cores: one stream, MB/s | 201, 226, 208 | 329, 392, 379 |
| Relays' CPU, s for a GB | 15.1, 14.3, 15.8 | 10.1, 9.1, 9.2 |
| Family 26, load average 90 to 240: one stream, MB/s | 361, 239, 522 | 170, 297, 280 |
| Relays' CPU, s for a GB | 9.7, 10.6, 6.9 | 13.4, 11.4, 10.9 |

So **it is a loss on processors with AVX-512**: about a tenth of the relays' CPU by the first table, and more in
these noisy runs. We took that, since it is the slower processors that miss the goals.

| Option | Why not |
|---|---|
| GCM always | It misses both goals for bulk on family 25 |
| OCB from the first message | Noise names no such cipher, so the published vectors would no longer test our handshakes. Most keys seal a few cells, and a node that never moves bulk data would have libgcrypt resident. |
| Each sender picks what suits its processor | The choice would show every hop, and the far end of a session, what kind of machine an origin has |
| ChaCha20-Poly1305 | OpenSSL's took 610 ns for a KiB |

So the mode changes at a fixed count of bytes, which both ends know, and nothing is negotiated
([the rule](../docs/protocol/crypto.md#handshakes-and-ciphers)). What that means for security:

- **No key serves two modes.** The second is derived from the first, which is then erased, and the nonce goes
  on counting. Whoever later reads a busy node's memory cannot open a key's first MiB.
- **Nobody can move the change.** Only messages that opened are counted, so a forged one neither brings it on nor
  splits the two ends. `ChangesModeAndKeyAfterAMebibyteThatOpened` tests that.
- **It marks nothing.** Sizes and tags stay the same, and each hop can count a circuit's cells anyway.
- **A changed cell still ends at the next honest relay**, since OCB authenticates as GCM does, with 16-byte tags.
- **The price** is a departure from Noise's transport phase that no outside analysis covers, and a third library
  that reads strangers' bytes. A test compares its output with OpenSSL's.

When Debian has a GCM for 256-bit VAES, measure again, and go back to one mode if it is close.

## The handshake

A host does five handshakes for a visit, and each end of one is a key pair and two agreements. This
section is the first choice. OpenSSL's agreement later proved quicker on only one of two kinds of
processor, and we [went back to libsodium's](handshakes.md#another-group-or-library).

| X25519 | Key pair | Agreement |
|---|---|---|
| libsodium 1.0.18, public calls | 34 | 37 |
| **libsodium 1.0.18, its portable code's table** | **about 15** | |
| **OpenSSL 3.0, called directly** | 30 | **32** |
| libdecaf 1.0.2 | 20 | 52 |
| BoringSSL (Android 13's, a shared library only) | 26 | 42 |
| Crypto++ 8.7 | 36 | 36 |
| wolfSSL 5.5, as Debian builds it | 47 | 47 |
| BearSSL 0.6 | | 137 |

Those are medians of 101 interleaved rounds. The table's figure is that of Ed25519's public call, which
does the same work; through `DhKey`, with its random bytes and on a busier machine, the best was 17.
An earlier round, in which libsodium's public calls took 31 and 35, had:

| X25519 | Key pair | Agreement |
|---|---|---|
| OpenSSL 3.0 through EVP, our own key imported beforehand | 31 | 42 (34 at best) |
| Nettle 3.8 | | 55 |
| libsodium's Ed25519 table, then its public conversion, which checks the point's order | 65 | |
| libsodium 1.0.22 (conda-forge) | 18 | 36 |

We first kept to libsodium's public calls, since EVP's objects lose what OpenSSL's code wins, and
converting the table's point ourselves would be curve arithmetic of our own. That left a host's five
handshakes at 540 µs, 96% of it the curve, out of a budget of 600.

Both quick routines are in the static archives that we already link. **`ossl_x25519` and
`crypto_scalarmult_curve25519_ref10_implementation` are exported there but in no public header, and
we declare them ourselves.** As with VAES, a release that drops one fails the link, and one that changes
it fails the test that compares both with libsodium's public calls on 1,000 random inputs. Another test
tries every form of the points of small order. By the table, an end's curve work falls from 108 to 79 µs,
and a host's to about 400. With public calls alone the best is libdecaf's key pair and libsodium's
agreement: 94 µs, and one more library.

Debian 12 has no library that does several X25519 at once with AVX-512, that we could find. NSS's
freebl has no static archive, and was not timed.

The surprise was the hash. A handshake once took 244 µs for both ends, of which the curve explained 202.
Most of the rest was libsodium's SHA-256, which does not use the SHA instructions. OpenSSL's
direct calls (deprecated, but free of EVP) and the new cipher brought it to 216. They have no HMAC
outside EVP, so `sha256.cpp` has RFC 2104's few lines, tested against libsodium's. `hash()` moved
from BLAKE2b to the same SHA-256: 0.74 µs for a KiB instead of 2.0, and one function fewer.

Reusing ephemeral keys would cut the cost further, and would link circuits, so it is not an option.
