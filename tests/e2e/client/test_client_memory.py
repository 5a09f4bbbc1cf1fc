"""What a client holds for applications that have stopped reading."""

import time
from contextlib import ExitStack, suppress

from harness import eventually, read_exactly, run

MIB = 1 << 20


def endless(stream):
    with suppress(OSError):
        while True:
            stream.sendall(bytes(MIB))


def test_a_window_grows_beside_streams_that_stall_in_a_sixth_of_the_memory(lab, network):
    address = lab.host(network, {80: lab.backend(endless)}).address
    client = lab.client(network)

    def held():
        return client.status()["buffered_bytes"]

    with ExitStack() as stack:
        streams = [stack.enter_context(client.connect(address, 80)) for _ in range(80)]
        eventually(lambda: held() > 75 * MIB)
        before = eventually(lambda: (now := held()) == (time.sleep(2) or held()) and now)

        def has_grown():
            read_exactly(streams[0], MIB)
            time.sleep(1)
            return held() > before + MIB

        eventually(has_grown)


def test_paused_videos_keep_to_a_small_memory_and_all_go_on(lab, network):
    address = lab.host(network, {80: lab.backend(endless)}).address
    client = lab.client(network, "--memory", "32MiB")
    with ExitStack() as stack:
        videos = []
        for number in range(30):
            videos.append(stack.enter_context(client.connect(address, 80, str(number))))
            read_exactly(videos[-1], 8 * MIB)
        eventually(lambda: client.status()["buffered_bytes"] > 12 * MIB)
        assert client.status()["buffered_bytes"] < 26 * MIB
        for video in videos:
            assert read_exactly(video, 8 * MIB) == bytes(8 * MIB)
            video.close()


def test_too_little_memory_is_refused(lab, network):
    flags = ["--network", network.file, "--state", lab.folder("client"), "--memory", "1MB"]
    assert "at least 16MiB" in run("client", *flags, status=2).stderr
