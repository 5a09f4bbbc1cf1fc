# The whole target again, with slow relays

**The question.** [0.5.0](whole-target-0.5.0.md) served 99.89% with a p99 of 4.05 s on 490 workers. Do the cures for overloads and starved guards, and the work on the tail and on each visit's cost, bring that to 99.9% and 2 s on as many workers? If not, which relays did the slow visits meet?
One machine cannot say: the tail comes from machines that the hypervisor starves, and the whole takes 800 cores. Nor can a tenth, which passed where the whole then missed. So tenths only rehearse, and show where the slow visits go.
