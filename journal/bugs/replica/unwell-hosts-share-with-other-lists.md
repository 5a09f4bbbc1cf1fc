# Unwell hosts shared a service though their clients differed

**Found by** a model tester.

**How it showed.** With one port down on both, 18 of a new client's 20 visits got `key_rejected`.

**Cause.** A host that lacks clients yields by counting as unwell, which changes nothing if the other is unwell too.

**Fix.** It then stops saying that it is shared, which ranks it below the other. Visitors and hosts of 0.4.0 understand that, as they would not a further fitness.

**Test.** `MembershipTest.OneThatLacksClientsStandsByThoughBothAreUnwell`.
