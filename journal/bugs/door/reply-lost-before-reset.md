# The HTTP proxy gave a reset in place of `receive`'s 503

**Found by** the model tester for connectors.

**How it showed.** With 128 connections open, 60 of 60 requests got no byte.

**Cause.** That of [the lost answer](../session/backend-resets-no-reply.md): a `GET` leaves with its Open, so the answer
and the reset came with the confirmation.

**Fix.** The same.

**Cost.** None of its own.

**Test.** `test_local_ports.py::test_an_answer_that_a_reset_follows_is_delivered[http]`.
