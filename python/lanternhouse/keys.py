"""Keys are strings. A secret one is yours to keep; Python cannot erase it from memory."""

from ._c import c, string, text_from


def generate_key() -> str:
    """A new secret, for one listener or for dials."""
    return text_from(c.lh_key_generate)


def public_key(secret_key: str) -> str:
    """What a service sees of a dial with that key."""
    return text_from(c.lh_key_public, string(secret_key))


def key_of_address(address: str) -> str:
    """What a service sees of a dial in the name of that address."""
    return text_from(c.lh_key_of_address, string(address))
