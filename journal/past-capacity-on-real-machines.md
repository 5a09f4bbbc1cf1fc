# Past capacity, on real machines

**The question.** Does a network whose relays are short of real processors keep serving 80% of its capacity under seven times that load, keep its chats, and recover within 30 s?
One machine cannot say. Its cores would be shared by the relays and by the 72,000 clients that overload them, and the simulation is too hopeful about CPU. `relays-past-capacity` is the smallest run on which 0.5.0 failed: 64 machines, with 112 cores. A rehearsal on six checks the programs first.
