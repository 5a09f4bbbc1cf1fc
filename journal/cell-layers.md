# Cell layers that carry no mark

## The problem

Tor's classic layers are a stream cipher, so a relay can flip bits that a colluding relay further on
recognises and flips back. We want a changed cell to die at the first honest relay.

## Options

| Option | Cost | Why not |
|---|---|---|
| A wide-block cipher for each hop (Tor's Counter Galois Onion) | No bytes lost | No library in Debian has it, and we write no ciphers |
| One AEAD layer for each hop, the cell shrinking as it goes | 16 bytes a hop | An observer of a link could see the size |
| **The same, padded back to size inside the link's encryption** | 80 of 1,016 bytes, for up to five hops | Chosen |

A relay learns its position from the length. Timing tells it that anyway.

## What had to be right

- Padding is a channel too. A relay checks that every byte outside its layer is zero, and that the
  padding inside its layer is zero, before it queues anything.
- Going back towards the origin, a relay cannot check a cell. It seals it under its own key, which
  hides any mark from the relays after it, and the origin finds the damage.
- The first draft of the forwarding loop would have decrypted straight into the outgoing cell, to
  save a copy. A failed check would then have left the forged plaintext in the queue, and a closing
  channel flushes its last cells. So a cell is opened in place, and copied only once it has verified.
- Header bits and reasons for closing are never passed on.
