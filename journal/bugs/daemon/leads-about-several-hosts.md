# Three leads about hosts that showed no bug

A model tester saw each once. Each was tried again on real processes, with 24 relays and three busy cores.

| Lead | Trial | Result |
|---|---|---|
| With one of two hosts killed, 2 of 134 visits had no answer in 40 s | Three kills under 402 visits, with 20 ms links | 398 were served within 5 s. Four had been confirmed by the host that died, and were reset after the 45 s in which a session may resume. None waited to connect |
| With the authorities dead past a rollover, no publish is acknowledged, and `key_rejected` is slow | Ten periods of 20 s | Allowed clients were served throughout. A derived ring has no quorum by design, and `status` says so. `key_rejected` took 7.9 s |
| A standby took 1 visit of 5,017 during relays' faults | Each relay frozen in turn for 5 s, under 1,854 visits. Then seven at once, 18 times, under 1,560 | It took none, and then 104, in four take-overs of 0.3 to 3.3 s. That is its job when no point of the first host answers. Its log had each, and `status` showed them when polled ten times a second |
