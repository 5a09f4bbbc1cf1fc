"""An enclosed program can make no socket that its network namespace does not hold."""

import errno
import platform
import socket
import subprocess

import pytest
from harness import run
from harness.enclosed import client_of, inside, needs_root, open_folder

pytestmark = [needs_root, pytest.mark.skipif(platform.machine() != "x86_64", reason="for x86-64")]
CONFINED = {socket.AF_UNIX, socket.AF_INET, socket.AF_INET6, socket.AF_NETLINK}
CONFINED |= {socket.AF_PACKET, socket.AF_ALG}

# It prints each way and family that gives a socket, and connects none.
PROBE = r"""
#include <errno.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>

int call32(int number, long a, long b) {
  asm volatile("int $0x80" : "+a"(number) : "b"(a), "c"(b), "d"(0) : "memory");
  return number;
}
int words[32];
int main() {
  setbuf(stdout, 0);
  printf("ring %d\n", syscall(SYS_io_uring_setup, 1, words) < 0 ? errno : 0);
  // A kernel with no 32-bit calls kills the child.
  if (vfork() == 0) words[31] = call32(20, 0, 0) > 0, _exit(0);
  for (long family = 0; family < 64; ++family) {
    for (int type = 1; type <= 5; ++type) {
      words[0] = family, words[1] = type, words[2] = 0;
      if (syscall(SYS_socket, family, type, 0) >= 0) printf("plain %ld\n", family);
      if (syscall(SYS_socket, family | 1L << 32, type, 0) >= 0) printf("wide %ld\n", family);
      if (words[31] && call32(359, family, type) >= 0) printf("i386 %ld\n", family);
      if (words[31] && call32(102, 1, (long)words) >= 0) printf("socketcall %ld\n", family);
    }
  }
}
"""


@pytest.fixture(scope="module")
def probe(shared_lab):
    program = open_folder(shared_lab) / "probe"
    subprocess.run(["gcc", "-no-pie", "-xc", "-o", program, "-"], input=PROBE.encode(), check=True)
    return program


def assert_confined(printed):
    ring, *made = [(way, int(number)) for way, number in map(str.split, printed.splitlines())]
    assert not [(way, family) for way, family in made if family not in CONFINED]
    assert ("plain", socket.AF_INET) in made and ring == ("ring", errno.ENOSYS)


def test_under_roots_run(client, probe):
    assert_confined(inside(client, "--", probe))
    # Or Postfix could take no local mail.
    assert "NoNewPrivs:\t0" in inside(client, "--", "cat", "/proc/self/status")


def test_under_an_ordinary_users_run(lab, network, probe):
    client, user = client_of(lab, network, 4001)
    assert_confined(inside(client, "--", probe, prefix=user))


def test_in_a_browser(lab, network, client, probe):
    address = lab.host(network, {80: lab.site({"/": b"hello"})}).address
    browser = open_folder(lab) / "firefox"
    browser.write_text(f'#!/bin/sh\n{probe} > "$0.out"\n')
    browser.chmod(0o755)
    run("browse", address, "--state", client.state, "--browser", browser)
    assert_confined(browser.with_suffix(".out").read_text())
