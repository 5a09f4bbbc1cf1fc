# A seat that lost its key counted while nobody could ask it

**Found by** a model tester for the core, from a model's reading of the code.

**How it showed.** On a network with the real `settling`, one seat restarted from `keys/` alone, and was soon sure
and complete. Two others crashed, and fetches failed until 62 s after the restart.

**Cause.** Origins take handshake keys from the settled roster, a minute late. Seats catch up over links, which need
no such key. Test networks settle in 2 s, which hid it.

**Fix.** A last hop that lacks the key answers with a `KeyNotice`: its present key, signed by its identity together
with the request's ephemeral key. The origin repeats that one errand under it, and keeps nothing, so a key of its
own marks nobody.

**Considered, and wrong guesses.** Taking the key from the newest roster, or after a shorter delay, would show a
hostile seat when each origin got the entry, and a guard can choose that moment. A proof from the authorities in the
reply would be best, but a relay keeps no certificate for a past entry, and entries can outgrow a message.

**Cost.** One more round trip to such a seat, for a minute, and no hello rides to it. A thief of a directory's
identity key, who is also the middle or on the line from it, can pose as that directory without showing in the
roster. It is a new message on the wire.

**Test.** `test_keeping_pins.py::test_seats_that_lost_their_keys_can_be_asked_before_the_roster_has_settled`,
`KeyNotice.*`.
