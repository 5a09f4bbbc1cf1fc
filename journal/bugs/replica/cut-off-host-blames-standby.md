# A host that was cut off marked its standby as dying

**Found by** the simulated scenario `hosts-chaos`, when a change to lookups gave its seed other draws.

**How it showed.** For a second after a host's line came back, the descriptor gave its live standby an end.

**Cause.** A check that finds the host's own links strained waits 20 s for its verdict. After 10 s those links were given up, which ended the strain. The check then found silence, a moment before the host saw that it was cut off.

**Fix.** A check that has seen strain goes on waiting, unless one of its knocks has reached a point. The same run then passed.

**Test.** `SeveralHosts.AHostThatIsCutOffDoesNotFindItsStandbySilent`.
