"""Wrong wall clocks. Monotonic clocks are left alone, as a wrong date leaves them."""

import os


def wrong_by(seconds: int) -> dict[str, str]:
    """faketime's settings without its wrapper process, which would take the test's signals."""
    return {
        "LD_PRELOAD": "/usr/$LIB/faketime/libfaketime.so.1",
        "FAKETIME": f"{seconds:+d}",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        # A sanitizer's allocator would read the clock while faketime starts.
        **{
            name: os.getenv(name, "") + ":allocator_release_to_os_interval_ms=-1"
            for name in ("ASAN_OPTIONS", "TSAN_OPTIONS")
        },
    }
