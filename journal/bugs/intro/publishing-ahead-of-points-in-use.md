# Publishing went on while services with open streams had no points

**Found by** a model's trace of `stays-overloaded`. After relays were killed, hosts' dials waited up to 30 s for a turn, and resumes found no point within 45 s.

**Cause.** Dials and Puts have a turnstile each, behind one guard, and neither knew of the other.

**Fix.** Publishing of the lowest rank waits while a point in use waits for its turn, for up to 45 s on end.

**It does not end the resets,** and its own gain is within the noise: see [the entry](../../lasting-overload.md).

**Cost.** A repair, or a changed descriptor, can leave up to 45 s later.

**Tests.** `Turnstile.*`. None covers the two lines that join a host's turnstiles.
