# A descriptor that 0.3.0 had sealed was called forged

**Found by** a model tester.

**How it showed.** After an upgrade from 0.3.0, a visit to a service whose host had not come back gave `bad_descriptor`, though `fetch` accepted the same descriptor.

**Cause.** The body's layout changed in 0.4.0, and nothing knew the earlier one.

**Fix.** A body in that layout gives `offline`, since its host can have no point on the upgraded network. Only the error changes, so nothing shows past the guard.

**Test.** `DescriptorTest.OneThatAnEarlierReleaseSealedIsOldAndNotBad`.
