# The whole target, on 450 workers with slow relays

**The question.** A tenth now serves 99.998% with a p99 of 2.3 s. Does that hold at full size, where a relay has ten times the neighbours, an authority judges 3,000 relays, and a cut takes 14 machines?
