"""What a client holds for applications that have stopped reading."""

from contextlib import ExitStack, suppress

import pytest
from harness import eventually, read_exactly, run

MIB = 1 << 20


def endless(stream):
    with suppress(OSError):
        while True:
            stream.sendall(bytes(MIB))


@pytest.mark.parametrize("flags, most", [((), 64 + 33), (("--memory", "32MiB"), 26)])
def test_paused_videos_hold_little_and_all_go_on(lab, network, flags, most):
    address = lab.host(network, {80: lab.backend(endless)}).address
    client = lab.client(network, *flags)
    with ExitStack() as stack:
        videos = []
        for number in range(30):
            videos.append(stack.enter_context(client.connect(address, 80, str(number))))
            read_exactly(videos[-1], 8 * MIB)
        eventually(lambda: client.status()["buffered_bytes"] > 12 * MIB)
        assert client.status()["buffered_bytes"] < most * MIB
        for video in videos:
            assert read_exactly(video, 8 * MIB) == bytes(8 * MIB)
            video.close()


def test_too_little_memory_is_refused(lab, network):
    flags = ["--network", network.file, "--state", lab.folder("client"), "--memory", "1MB"]
    assert "at least 16MiB" in run("client", *flags, status=2).stderr
