# After a surge every client built two stems

**Found by** a model's trace of `stays-overloaded`, whose relays stayed full long after the load had gone.

**Cause.** Rationing leaves most clients with no stem. Each then built one for its next visit and one for its stock.

**Fix.** A stem that went missing while the guard rationed is rebuilt at one visit in four. Where no guard rations, nothing changes. Always replacing a taken stem [did worse](../../lasting-overload.md).

**Cost.** After an overload, three more of a client's visits, on average, wait for a stem: five round trips.

**Tests.** `SparingPool.LeavesAStem…` and `SparingPool.RebuildsAMissingStem…`
