"""Searches what a relay or an authority has written for the places of clients and services."""

import base64
import re
import socket
from collections.abc import Iterable


def _forms_of_machine(address: str) -> Iterable[bytes]:
    packed = socket.inet_aton(address)
    yield rb"(?<![0-9])" + re.escape(address.encode()) + rb"(?![0-9])"
    # Four bytes alone would turn up by chance. These are the protocol's form, and the kernel's.
    yield re.escape(b"\xff\xff" + packed)
    yield rb"\x02\x00[\x00-\xff]{2}" + re.escape(packed)


def _forms_of_service(address: str) -> Iterable[bytes]:
    label = address.removesuffix(".lantern")
    key = base64.b32decode(label.upper())[:32]
    return label.encode(), key.hex().encode(), re.escape(key)


class Searcher:
    def __init__(self, machines: Iterable[str], services: Iterable[str] = ()) -> None:
        forms = {address: _forms_of_machine(address) for address in machines}
        forms |= {address: _forms_of_service(address) for address in services}
        self._patterns = [(name, re.compile(form)) for name in forms for form in forms[name]]

    def find(self, content: bytes) -> list[str]:
        return sorted({name for name, pattern in self._patterns if pattern.search(content)})
