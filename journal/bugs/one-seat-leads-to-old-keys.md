# One seat can lead a first visit to superseded keys

Open. A first visit acts on one sure seat's descriptor. A seat that lies, or that never stopped and has not had the owner's Put, still shows the thief's.
The session ends at its first check, after 60 to 90 s, but a tip has been sent by then.

A cure needs a second seat's answer before the first byte, on every visit of the network. [Taking keys back](../taking-keys-back.md#first-visits) has the cost.
