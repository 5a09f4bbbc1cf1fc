# One way to end

## The problem

[A reset waits behind the bytes](resets-behind-bytes.md), but in 0.5.0 only if the session ended by itself. Its owner had two more ways, `abort` and destroying it, and both dropped what its streams held.
A stream had two ways as well. A model tester [lost bytes by four of these paths](bugs/session/ending-drops-held-bytes.md).

## The decision

| Level | The one way |
|---|---|
| Stream | `cut`: its pipe gets what came, and then a reset. One with no pipe waits for it if an application has been told of success, and is otherwise over |
| Session | `end`: it says goodbye, and cuts each stream that is not complete. Every cause goes through this |
| Owner | `on_closed` says that nothing more will pass, and `on_ended` that nothing is held. It destroys the session only then |

The two callbacks were one. A client needs the first to move its waiting connections on, and to stop asking the directories about the host's keys. While `abort` dropped every stream, the second came at once and hid that need.

| Option | Why not |
|---|---|
| Keep `abort` for superseded keys, since a thief sent those bytes | The reader could have had them a moment earlier, and a whole answer from an honest host whose key ran out would be lost. What matters is that nothing more passes, and the goodbye leaves at once |
| Dial for every stream that is reset early | A visitor that was never confirmed is owed nothing, nor is one that sent nothing. In an overload those are most of the queue |
| Keep the session open behind a gate that is stuck | Its visitors would hang. They are reset after a minute as before, and only their bytes wait |

These were reasoned, and not built.

A lease is renewed only for a minute after it was last asked for, so bytes that waited longer would have waited for the next visitor. The gate now asks each minute.

## What still drops bytes

- A revocation, on purpose: once it is confirmed, no byte of that client may reach the backend.
- The memory budget.
- A daemon's exit. A host that stops first waits for its backends to read, until its drain's deadline.
- The [removal](bugs/service/removal-drops-held-bytes.md) of a service that could no longer hear of a revocation.
