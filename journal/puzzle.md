# The puzzle

## The problem

Keys and circuits are nearly free, so under a flood an introduction point needs some other way to
rank visitors. Work is the only one that needs no identity. It should be memory-hard, so that a
graphics card is not worth thousands of laptops; it must come from a library; and checking it must
not become the new way to flood the point.

Tor's Equi-X is built for cheap checking, but it generates machine code at run time to be fast, and
we found no package of it for Debian 12. A plain hash is cheap to check and has no memory cost. That
left Argon2id, where checking costs as much as one try.

## How much memory

Microseconds for one try of one pass, measured as in `cipher-library.md`:

| KiB | 8 | 64 | 128 | 256 | 512 | 1,024 | 4,096 |
|---|---|---|---|---|---|---|---|
| libsodium | 33 | 68 | 102 | 195 | 364 | 575 | 2,236 |
| libargon2, memory kept between tries (best run) | | 40 | 65 | 116 | | | |

We began at 256 KiB (`ba89c0d`) and went down to 128. There a check costs the same as the handshake
that brought the introduction, so it at most doubles the point's work. Below that, a fixed cost of
about 30 µs is half the try or more, and a tuned solver need not pay all of it.

libargon2 is a third faster, with no memory mapped for each try. But its static library and
libsodium's define the same names (`initialize`, `finalize` and others) and will not link together.
Its figure also shows that an attacker's solver is at least 1.4 times as fast as ours.

The solver now uses libgcrypt's, which came into the build for another reason. It gives the same
bytes in 66 µs against libsodium's 94, though it has no vector code: it takes its memory from
`malloc`. We looked because a third of all daemons' time, in a crowd past capacity, was in the kernel.
The times further down were measured with libsodium.

## The stamp

The first version had a hole: an invented solution cost its sender nothing, and took the point
162 µs to refuse. So half of the nonce is now a stamp, a plain SHA-256 puzzle of `effort + 7` bits,
and refusing an invented solution takes **0.17 µs**. To make the point run Argon2id, a sender must
first do about a sixth of the work that it claims, which from effort 3 up is more than the check.

The stamp is found first, and Argon2id covers it. The other order would make one real solution into
any number of different ones, for the price of a stamp each. In this order a stamp can be reused
with other second halves, so a verifier must give each challenge one turn only.

Hashing hardware makes stamps nearly free. Against it we are back to one try for each claim, and the
rank is still earned only by Argon2id.

## What effort means

Effort `e` takes 2^e tries on average. Effort 6 took 9.5 ms over 500 solutions, stamp included, so
effort 12 should take 0.6 s and effort 16 ten seconds. The time is geometric: one solver in a hundred
needs over four times the mean. Several smaller puzzles would even that out, and multiply the cost
of checking, so we kept one.

128 KiB is only mildly memory-hard, and we have not measured a graphics card. The puzzle raises the
price of a flood; it does not make a phone the equal of a determined attacker.
