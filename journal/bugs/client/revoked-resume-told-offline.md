# A revoked client was told that the host was `offline`

**Found by** a model tester.

**How it showed.** A client was revoked during a download on a line of 1 Mbit/s. Its next request got `offline` after 11 s, and the download hung for 45 s.

**Cause.** The host's goodbye was dropped with the circuit's queue, so the client tried to resume. The old points had been withdrawn, and the resume passed over the new descriptor without noting that it refuses the key.

**Fix.** After a newer descriptor that it cannot read, a resume fails as `rendezvous_failed`, as it does beside another instance.

**What failed.** We first ended the session there, as `key_rejected`. A second model tester showed that a standby which lacks the key writes just such a descriptor, and so reset the streams of a host that was only cut off for 20 s.

**Left.** The client cannot tell the two apart, so the revoked download is still reset only after 45 s.

**Test.** `Instances.ADescriptorThatRefusesItsKeyShowsAResumeNothingOfItsHost`.
