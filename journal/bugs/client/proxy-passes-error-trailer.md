# A service could pass `Lanternhouse-Error` as a trailer

**Found by** the model tester for connectors, and again by one for clients.

**How it showed.** With the trailer ended by a bare line feed, curl showed the field and exited 0.

**Cause.** The proxy passed on bytes that Beast had not yet parsed. Beast looks at trailers only once they are
whole.

**Fix.** `HttpMessage::unjudged` counts those bytes, and the proxy holds them back in both directions.

Two more ways were framing that Beast and curl read differently: a line feed in a quoted chunk extension, and
`Transfer-Encoding: chunked, identity`. Each now fails the message. So does a trailer with the name in its value, since
Beast unfolds a line that starts with a space, and the proxy passes it on folded.

**Considered, and wrong guesses.** Holding back all that is unparsed, as the note says, also holds the line
break after each chunk until the next. Programs that wait for it would get a stream of events one late. So
those two bytes pass.

**Cost.** Request bodies are copied once more.

**Test.** `HttpProxy.AServiceCannotSpeakForTheClient`, `HttpProxy.NoPartOfATrailerPassesBeforeItIsJudged`, `HttpProxy.NoTrailerPassesInFramingThatProgramsReadDifferently`.
