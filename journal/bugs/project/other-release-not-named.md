# Nobody told a node of 0.3.0 that the versions differed

**Found by** a model tester.

**How it showed.** A relay, a host and a client that were left on 0.3.0 blamed their connections, and none of the nodes that they dialled logged them.

**Cause.** 0.3.0 learns a version from the first byte of a refusal. 0.4.0 compares versions inside its own handshake, and closed on any other greeting in silence.

**Fix.** A responder that has read a whole greeting of 0.3.0 logs it, and answers with the byte 4. That byte is fixed, so it tells a prober nothing of later releases.

**Left.** A later release that dials a relay of 0.3.0 is nearly always hung up on in silence, as by a full relay. That relay is told once it dials an authority.

**Test.** `test_versions.py::test_a_caller_of_release_030_is_told_the_version_and_logged`.
