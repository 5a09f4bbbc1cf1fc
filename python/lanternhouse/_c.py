"""lanternhouse.h, for ctypes. A call raises its error, except that AGAIN is returned."""

import ctypes
from ctypes import POINTER, c_char_p, c_int, c_size_t, c_ssize_t, c_void_p
from typing import Any

from .errors import Code, MisuseError, error_of

AGAIN = Code.AGAIN.value
_RESERVED = ("reserved", c_void_p * 8)


class Text(ctypes.Structure):
    _fields_ = [("text", ctypes.c_char * 80)]


class Event(ctypes.Structure):
    _fields_ = [("listener", c_void_p), ("stream", c_void_p)]


class NodeOptions(ctypes.Structure):
    _fields_ = [
        ("state", c_char_p),
        ("network", c_char_p),
        ("source", c_char_p),
        ("reachable_ports", c_char_p),
        ("upstream_proxy", c_char_p),
        ("bridges", POINTER(c_char_p)),
        ("transport_proxy", c_char_p),
        ("forget_route", c_int),
        ("bandwidth", c_char_p),
        ("reserved", c_void_p * 7),
    ]


class ListenOptions(ctypes.Structure):
    _fields_ = [("name", c_char_p), ("secret_key", c_char_p), ("admit", c_int), _RESERVED]


class DialOptions(ctypes.Structure):
    _fields_ = [("identity", c_char_p), ("secret_key", c_char_p), ("as_", c_void_p), _RESERVED]


_HANDLE, _NEW, _TEXT = c_void_p, POINTER(c_void_p), POINTER(Text)
_ARGUMENTS: dict[str, list[Any]] = {
    "log_to": [c_int],
    "node_open": [POINTER(NodeOptions), _NEW],
    "node_close": [_HANDLE],
    "node_ready": [_HANDLE, c_int],
    "node_status": [_HANDLE, c_char_p, c_size_t],
    "node_sleep": [_HANDLE],
    "node_wake": [_HANDLE],
    "node_network_changed": [_HANDLE],
    "node_descriptor": [_HANDLE],
    "node_event": [_HANDLE, c_int, POINTER(Event)],
    "listen": [_HANDLE, c_int, POINTER(ListenOptions), _NEW],
    "listener_address": [_HANDLE, _TEXT],
    "listener_ready": [_HANDLE, c_int],
    "accept": [_HANDLE, c_int, _NEW],
    "listener_allow": [_HANDLE, c_char_p],
    "listener_revoke": [_HANDLE, c_char_p],
    "listener_close": [_HANDLE],
    "dial": [_HANDLE, c_char_p, c_int, POINTER(DialOptions), _NEW],
    "stream_ready": [_HANDLE, c_int],
    "read": [_HANDLE, c_void_p, c_size_t, c_int],
    "write": [_HANDLE, c_void_p, c_size_t, c_int],
    "shutdown": [_HANDLE],
    "flush": [_HANDLE, c_int],
    "delivered": [_HANDLE, POINTER(ctypes.c_uint64)],
    "arrived": [_HANDLE, POINTER(ctypes.c_uint64)],
    "mark_read": [_HANDLE, ctypes.c_uint64],
    "stream_key": [_HANDLE, _TEXT],
    "close": [_HANDLE],
    "reset": [_HANDLE],
    "key_generate": [_TEXT],
    "key_public": [c_char_p, _TEXT],
    "key_of_address": [c_char_p, _TEXT],
    "key_store": [_HANDLE, c_char_p, c_char_p, _TEXT],
    "key_forget": [_HANDLE, c_char_p],
}
_SIZES = ("read", "write", "node_status")


def _checked(result: int, *_: object) -> int:
    if result >= AGAIN:
        return result
    raise error_of(result, c.lh_last_error().decode(errors="replace"), c.lh_retry_after())


def _load() -> ctypes.CDLL:
    library = ctypes.CDLL("liblanternhouse.so.0")
    library.lh_version.restype = library.lh_last_error.restype = c_char_p
    for name, arguments in _ARGUMENTS.items():
        function = getattr(library, f"lh_{name}")
        function.argtypes, function.errcheck = arguments, _checked
        function.restype = c_ssize_t if name in _SIZES else c_int
    return library


c = _load()


def string(text: str | bytes | None) -> bytes | None:
    encoded = text.encode() if isinstance(text, str) else text
    if encoded and b"\0" in encoded:
        raise MisuseError("a text holds a NUL")
    return encoded


def port_number(port: int) -> int:
    """ctypes would wrap one that is too large for an int."""
    return max(0, min(port, 1 << 16))


def text_from(function: Any, *arguments: object) -> str:
    result = Text()
    function(*arguments, result)
    return str(result.text, "ascii")


def handle_from(function: Any, *arguments: object) -> int:
    """0 after AGAIN."""
    result = c_void_p()
    function(*arguments, result)
    return result.value or 0


def count_from(function: Any, handle: int) -> int:
    result = ctypes.c_uint64()
    function(handle, result)
    return result.value


def version() -> str:
    return str(c.lh_version(), "ascii")


def log_to(descriptor: int | None) -> None:
    """Write the log of all nodes there. At first there is none."""
    c.lh_log_to(-1 if descriptor is None else descriptor)
