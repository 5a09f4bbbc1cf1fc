# Key blinding and offline identities

## The problem

A directory must check that a descriptor comes from the service that it is filed under, without
learning which service that is, or that it held the same service yesterday. A client has only the
address. And a host that is seized should not give up the identity for good.

## What we do

As in Tor, the period's key is the identity key times a public factor, a hash of the key, the period
and the period's length. `docs/protocol/crypto.md` has the formulas. The length is in the hash so
that a network with other periods never meets the same keys by having the same period number.

| Option | Why not |
|---|---|
| File descriptors under a hash of the address and period | A directory could not tell the owner from anyone who knows the address. |
| Sign descriptors with the blinded key | The host would need the blinded secret, which with the address gives the identity secret. |
| Ristretto keys, which have no torsion | libsodium has no signatures over them, so we would write the verifier too. |
| **The blinded key certifies a signing key for the period** | Costs 136 bytes, and 48 µs more to check a descriptor. |

These were weighed on paper; only the last was built. A host with an offline identity holds one
delegation for each period: the signing seed and its certificate. The seed is derived from the
identity, not drawn, so a host that lost everything but its key signs with the same key as before,
and nothing need be stored. The price is that whoever steals the identity also gets past signing
keys; they only sign, so no traffic is exposed by it.

## Where it could go wrong

- **Signing with a scalar.** libsodium signs only from a seed, and a blinded secret is not one. So
  `scalar_key.cpp` spells out RFC 8032's signing in libsodium's scalar and point calls. It matches
  Tor's ten signatures and eleven blinded keys. Verification is libsodium's, the one used everywhere.
- **The nonce prefix.** Tor's is the same in every period, which is safe only while no message is
  signed under two blinded keys. Ours depends on the factor, and the certificate names the period.
- **Torsion.** Clamping wipes out a key's small-order part, so eight addresses would lead to one
  descriptor, and would not all have its colour. We rely on libsodium to refuse them, and its check
  has been wrong before (CVE-2025-69277). The test adds each of the seven torsion points to real
  keys; Debian's 1.0.18-1+deb12u1 refuses all. A build against an unpatched library should fail it.
- **A wrong guess.** We first let libsodium clamp the factor. That call refuses a factor of zero
  before it clamps, and one of Tor's vectors is exactly that. No hash will ever give it, but the two
  sides now share one clamp.

## Costs

Measured as in `cipher-library.md`: parsing an address takes 38 µs, nearly all for the order check;
blinding 81 µs, which repeats that check; making a delegation 65 µs. So a caller should keep a
blinded key for the period rather than compute it for each request. Delegations for 2,000 services
take 0.13 s.

The examples in the protocol page were computed by a separate, model-written Python version of its
formulas, and `known_answers_test.cpp` holds the C++ to them.
