# A long drain was cut when the host's last descriptor expired

**Found by** a model tester. It came of [an earlier fix](../client/expired-keys-keep-serving.md).

**How it showed.** With periods of 60 s, a visitor reset its stream 62 to 151 s into a lone host's `--drain 10m`.

**Cause.** A draining host stopped publishing, and so looked like one whose keys had run out. The visitor cannot take its word that it drains, since a thief would say so too.

**Fix.** While it has streams and no other instance may serve, it goes on publishing, with itself listed as leaving. Only valid keys can do that. New visitors get `offline`.

**Cost.** Such a host goes on auditing its seats.

**What failed.** At first a replaced process did so too, once its successor had died. A model tester saw it publish for its old readers, which made a private service's descriptor public again.
It now publishes nothing, so its streams end with the last descriptor. Its further loops [were missed at first](../daemon/second-restart-fails-health.md).

**Left.** A host of 0.4.0 still stops publishing, and visitors of 0.4.1 then reset their streams to it. That takes the start of `fixes1`, and a drain that outlasts the last descriptor.
No change to visitors can mend it. Such a host has signed nothing for the present period, so a thief whose keys have run out can send every byte that it does.
To spare one is to let the other keep a session for ever. The changelog says to upgrade hosts before that start.
Since 0.5.0 a host that publishes nothing can [prove its key](../../key-proofs.md) in the session.

**Tests.** `LongDrain.*`, `test_a_replaced_process_makes_no_private_service_public_again`.
