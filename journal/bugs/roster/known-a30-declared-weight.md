# Weights and families are only declared

**Found by** a model, by reading (a30).

**How it showed.** Ten relays in ten subnets, which name no family and declare the most bandwidth, pass the cap of a tenth.

**Cause.** Nothing that a relay sends shows who runs it.

**Open.** Measuring bandwidth would not close it, since an attacker can have the bandwidth. Weights that follow load would also let it move
others' draws by loading relays. The defence is people: by default a relay that the authorities have not approved is only a middle, and they can vote relays into a family.
No promise is broken, since each says that a family is declared, voted or one subnet.

**Test.** Expected to fail: `Classes.AnOperatorWhoHidesInManySubnetsCanPassATenth`.
