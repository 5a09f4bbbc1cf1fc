"""A stream as an asyncio transport."""

import asyncio
import ctypes
from asyncio.base_events import _SendfileFallbackProtocol  # type: ignore[attr-defined]
from asyncio.constants import _SendfileMode
from asyncio.protocols import _feed_data_to_buffered_proto  # type: ignore[attr-defined]
from asyncio.sslproto import SSLProtocol
from asyncio.transports import _FlowControlMixin
from collections import deque
from collections.abc import Callable
from contextlib import ExitStack, suppress

from . import _tls
from ._c import AGAIN, c, count_from, text_from
from ._events import LONGEST_ENDING, Events
from ._reader import Reader, ServiceReader
from .errors import ClosedError, DialError, InDoubtError, MisuseError, ResetError

Streams = tuple[asyncio.StreamReader, asyncio.StreamWriter]

_BLOCK = 256 << 10
_HIGH_WATER = 64 << 10
_EVERYTHING = (1 << 64) - 1
# As long as `lh_close` waits for a peer that takes nothing.
_LONGEST_LINGER = 600


class Transport(_FlowControlMixin):
    """Its extra info "key" is the public key that a visitor proved, or None."""

    # asyncio's `start_tls` and `sendfile` ask for these, the base class and `_force_close`.
    _start_tls_compatible = True
    _sendfile_compatible = _SendfileMode.FALLBACK

    def __init__(
        self, events: Events, handle: int, protocol: asyncio.Protocol, of_service: bool
    ) -> None:
        super().__init__({"key": text_from(c.lh_stream_key, handle) or None}, events.loop)
        self._events, self._handle = events, handle
        self._protocol: asyncio.Protocol | asyncio.BufferedProtocol = protocol
        self._marked = 0
        self._has_begun = False
        self._unsent: deque[bytes] = deque()
        self._unsent_size = self._written = self._received = 0
        # What is unsent of TLS's closing alert, once there is one. It does not count as written.
        self._alert: bytes | None = None
        # What TLS is to be told at the end, once it has left the rest to this transport.
        self._has_tls_left = False
        self._tls_error: Exception | None = None
        # A host sees only whether all was read, so an unread alert would hide the rest's fate.
        self._holds_alert = not of_service
        self.on_dropped_write: Callable[[ResetError], None] = lambda _: None
        self._linger: asyncio.TimerHandle | None = None
        self._error: Exception | None = None
        self._limits = (_HIGH_WATER // 4, _HIGH_WATER)
        self._reading_paused = self._protocol_paused = False
        self._read_end = self._wrote_end = self._closing = self._lost = False
        # After an error: how many bytes were read, and up to how many a flush has called lost.
        self._delivered = self._reported = 0
        self._watch = ExitStack()
        self._watch.enter_context(events.watching(handle, self._follow))
        protocol.connection_made(self)
        # A task that is made for this stream gets a turn before any read, in case it starts TLS.
        events.loop.call_soon(events.loop.call_soon, self._begin)

    def _begin(self) -> None:
        self._has_begun = True
        self._follow()

    def get_protocol(self) -> asyncio.BaseProtocol:
        return self._protocol

    def set_protocol(self, protocol: asyncio.BaseProtocol) -> None:
        if not isinstance(protocol, (asyncio.Protocol, asyncio.BufferedProtocol)):
            raise MisuseError("the protocol must be an asyncio.Protocol or BufferedProtocol")
        former, self._protocol = self._protocol, protocol
        # That of `sendfile` stands in for a while. It takes over a pause, and reads nothing.
        if protocol is former or isinstance(protocol, _SendfileFallbackProtocol):
            return
        self._protocol_paused = False
        _tls.watch_dropped_writes(protocol, self._count_dropped_write)
        if not isinstance(former, _SendfileFallbackProtocol):
            self._mark(_EVERYTHING)

    def mark_read(self) -> None:
        """From now on, bytes count as read only once this is called after they came."""
        self._mark(self._received)

    def _mark(self, count: int) -> None:
        self._marked = max(self._marked, count)
        with suppress(ClosedError):
            c.lh_mark_read(self._handle, self._marked)

    def is_reading(self) -> bool:
        return not (self._reading_paused or self._read_end or self._closing)

    def pause_reading(self) -> None:
        self._reading_paused = True

    def resume_reading(self) -> None:
        self._reading_paused = False
        self._events.loop.call_soon(self._follow)

    def write(self, data: bytes | bytearray | memoryview) -> None:
        if self._wrote_end:
            raise MisuseError("nothing can be written after write_eof")
        view = memoryview(data).cast("B")
        if (size := _tls.size_before_alert(self._protocol, view)) < len(view):
            if self._alert is None:
                self._alert = bytes(view[size:])
            view = view[:size]
        # TLS may close its transport while it still holds what a pause has kept back.
        if self._lost or self._closing and not isinstance(self._protocol, SSLProtocol):
            self._written += len(view) if self._error else 0
            return
        self._unsent.extend(bytes(view[at : at + _BLOCK]) for at in range(0, len(view), _BLOCK))
        self._unsent_size += len(view)
        self._written += len(view)
        self._follow(receive=False)

    def can_write_eof(self) -> bool:
        return True

    def write_eof(self) -> None:
        if not (self._wrote_end or self._closing):
            self._wrote_end = True
            self._unsent.append(b"")
            self._follow(receive=False)
        self._count_loss()

    def get_write_buffer_size(self) -> int:
        return self._unsent_size

    def get_write_buffer_limits(self) -> tuple[int, int]:
        return self._limits

    def set_write_buffer_limits(self, high: int | None = None, low: int | None = None) -> None:
        if high is None:
            high = _HIGH_WATER if low is None else 4 * low
        if low is None:
            low = high // 4
        if not 0 <= low <= high:
            raise MisuseError("the limits must be 0 <= low <= high")
        self._limits = (low, high)
        self._follow(receive=False)

    def is_closing(self) -> bool:
        return self._closing

    def close(self) -> None:
        self._has_tls_left |= self._alert is not None and not self._closing
        self._closing = True
        self._follow(receive=False)
        self._count_loss()

    def abort(self) -> None:
        self._lose(None)

    def _force_close(self, error: Exception | None) -> None:
        # TLS gives up on a peer that is slow to answer its alert, or that sends data first. What
        # the program wrote and closed is still owed, with its end.
        can_end = isinstance(error, TimeoutError) or self._alert is not None
        if error and can_end and _tls.has_closed(self._protocol) and not self._lost:
            self._has_tls_left, self._tls_error = True, error
            return self.close()
        self._lose(error)
        # TLS may find a fault in the bytes that it was handed after a reset.
        self._error = error or self._error

    async def flush(self) -> None:
        written = self._written

        def is_read() -> bool:
            if 0 < written <= self._delivered:
                return True
            if self._error:
                raise self._error
            # Its answer may be about more or less than `written`, so the counts decide.
            with suppress(InDoubtError):
                if not (self._wrote_end and self._unsent):
                    c.lh_flush(self._handle, 0)
            arrived = count_from(c.lh_arrived, self._handle)
            if count_from(c.lh_delivered, self._handle) >= written:
                return True
            if arrived >= written:
                raise InDoubtError("all has arrived, but the host cannot see whether it was read")
            return False

        try:
            await self._events.until(self._handle, is_read)
        except (ResetError, DialError):
            self._reported = self._written
            self._events.lost.discard(self._handle)
            raise

    def _follow(self, receive: bool = True) -> None:
        try:
            if self._events.is_overdue:
                self._stop_holding_alert()
            if not self._lost:
                self._send()
            if receive and self._has_begun and self.is_reading():
                self._receive()
            if self._events.is_closed:
                # An error would hide what the reader holds of a whole message.
                self._lose(None if self._read_end else ClosedError("the node has been closed"))
        except Exception as error:
            self._lose(error)

    def _send(self) -> None:
        while self._unsent:
            block = self._unsent[0]
            size = c.lh_write(self._handle, block, len(block), 0) if block else self._end()
            if size == AGAIN:
                break
            self._unsent_size -= size
            self._unsent[0] = block[size:]
            if size == len(block):
                self._unsent.popleft()
        if self._alert is not None:
            is_ending = bool(self._unsent) or not self._deliver_alert()
        else:
            has_end = self._closing or self._wrote_end
            is_ending = _tls.is_closing(self._protocol) or bool(self._unsent) and has_end
        # Once it has the end, the library gives a closing node's stream time of its own.
        is_ours = is_ending and not (self._events.is_overdue and self._alert == b"")
        (self._events.ending.add if is_ours else self._events.ending.discard)(self._handle)
        low, high = self._limits
        # A closed TLS is to hand over its last records and its alert, before it can meet an error.
        is_full = self._unsent_size > (low if self._protocol_paused else high)
        if self._protocol_paused != (is_full and not _tls.has_closed(self._protocol)):
            self._protocol_paused = paused = not self._protocol_paused
            self._protocol.pause_writing() if paused else self._protocol.resume_writing()
        if not self._closing or self._unsent or self._lost:
            return
        if self._alert is None or not is_ending:
            c.lh_close(self._handle)
            self._lose(None)
        elif not self._linger:
            # The peer's own alert would reset a closed stream, perhaps ahead of its receipt.
            self._linger = self._events.loop.call_later(LONGEST_ENDING, self._linger_on)
            self._tell_lost()

    def _deliver_alert(self) -> bool:
        if self._alert:
            if self._holds_alert and self._awaits_receipt():
                return False
            size = c.lh_write(self._handle, self._alert, len(self._alert), 0)
            if size != AGAIN:
                self._alert = self._alert[size:]
            if self._alert:
                return False
            self._end()
        return not self._awaits_receipt()

    def _awaits_receipt(self) -> bool:
        with suppress(InDoubtError):
            return bool(c.lh_flush(self._handle, 0) == AGAIN)
        return False

    def _stop_holding_alert(self) -> None:
        self._holds_alert = False
        # The library would count an unread alert as a loss, unless we reset the stream.
        if self._alert == b"" and count_from(c.lh_delivered, self._handle) >= self._written:
            self.abort()

    def _linger_on(self) -> None:
        self._linger = self._events.loop.call_later(_LONGEST_LINGER, self._end_linger)
        with suppress(ClosedError):
            self._stop_holding_alert()
        self._follow()

    def _end_linger(self) -> None:
        self._alert = None
        self._follow()

    def _end(self) -> int:
        return int(c.lh_shutdown(self._handle))

    def _receive(self) -> None:
        most = _BLOCK
        if isinstance(self._protocol, asyncio.BufferedProtocol):
            most = memoryview(self._protocol.get_buffer(-1)).nbytes
        if data := self._read(most):
            self._received += len(data)
            _feed(self._protocol, data)
        elif data is not None:
            self._read_end = True
            if not self._protocol.eof_received():
                self.close()

    def _read(self, most: int = _BLOCK) -> bytes | None:
        buffer = self._events.scratch
        size = c.lh_read(self._handle, buffer, min(most, len(buffer)), 0)
        return None if size == AGAIN else ctypes.string_at(buffer, size)

    def _hand_over_rest(self) -> None:
        """After a reset, even to a protocol that has paused. Raises unless the end came first."""
        rest = b""
        while data := self._read():
            rest += data
        protocol = self._protocol
        if isinstance(protocol, _SendfileFallbackProtocol):
            protocol = protocol._proto
        if rest:
            _feed(protocol, rest)
        if data is not None and not self._read_end and isinstance(self._error, ResetError):
            self._read_end = True
            protocol.eof_received()
        _tls.release_held(protocol)

    def _lose(self, error: Exception | None) -> None:
        if self._lost:
            return
        # After a loss, TLS does not pass its program's close on.
        has_ended = self._closing or self._wrote_end or isinstance(self._protocol, SSLProtocol)
        wants_rest = isinstance(error, ResetError) and not self._closing
        self._lost = self._closing = True
        self._error = error
        self._events.ending.discard(self._handle)
        self._unsent.clear()
        self._unsent_size = 0
        self._watch.close()
        if self._linger:
            self._linger.cancel()
        if wants_rest:
            # The protocol is about to be told of an error anyway.
            with suppress(Exception):
                self._hand_over_rest()
        with suppress(ClosedError):
            self._delivered = count_from(c.lh_delivered, self._handle)
            c.lh_reset(self._handle)
        if has_ended:
            self._count_loss()
        if not self._linger:
            self._tell_lost()
        self._events.tell(self._handle)

    def _tell_lost(self) -> None:
        def tell(protocol: asyncio.BaseProtocol) -> None:
            protocol.connection_lost(self._tls_error if self._has_tls_left else self._error)

        self._events.loop.call_soon(tell, self._protocol)

    def _count_dropped_write(self) -> None:
        self._events.lost.add(self._handle)
        self.on_dropped_write(ResetError("TLS has closed, so nothing more can be written"))

    def _count_loss(self) -> None:
        # The library itself judges the streams of a node that closes.
        if isinstance(self._error, ClosedError):
            return
        if self._error and max(self._delivered, self._reported) < self._written:
            self._events.lost.add(self._handle)


def _feed(protocol: asyncio.Protocol | asyncio.BufferedProtocol, data: bytes) -> None:
    if isinstance(protocol, asyncio.BufferedProtocol):
        _feed_data_to_buffered_proto(protocol, data)
    else:
        protocol.data_received(data)


def streams_of(events: Events, handle: int, of_service: bool = False) -> Streams:
    reader = ServiceReader() if of_service else Reader()
    protocol = asyncio.StreamReaderProtocol(reader)
    transport = Transport(events, handle, protocol, of_service)
    transport.on_dropped_write = reader.fail_drain
    if isinstance(reader, ServiceReader):
        reader.on_caught_up = transport.mark_read
        transport.mark_read()
        # By this `start_tls` knows that it is the server. It is never called.
        protocol._client_connected_cb = lambda *_: None  # type: ignore[attr-defined]
    return reader, asyncio.StreamWriter(transport, protocol, reader, events.loop)


async def flush(writer: asyncio.StreamWriter) -> None:
    """Wait until the service has read all that was written, or raise InDoubtError if that cannot
    be seen. A service must call `write_eof` first, and waits until all has reached the visitor.
    """
    if not isinstance(writer.transport, Transport):
        raise MisuseError("that is not a Lanternhouse stream")
    await writer.transport.flush()
