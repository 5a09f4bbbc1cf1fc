# A visitor for Windows

**The problem.** A source needed Linux. A throwaway trial had shown that the protocol layers compile with mingw, by 144 lines of `#ifdef`, a second copy of the loop, and no check of callers.

## Where the systems part

| Option | Outcome |
|---|---|
| `#ifdef` in place, as in the trial | 25 files, some of them in protocol layers. Not taken |
| libuv on both systems | It has no event for a reset alone, and its clock stops in suspend. Linux keeps epoll |
| One loop, with a `Poller` for each system | Taken. `src/system` has the turn, the threads and the state folder once, and declares what differs |
| Change `<endian.h>`, `<netdb.h>` and `<arpa/inet.h>` in shared code | It rebuilds everything, for no gain. Three shims in `src/windows/include` serve |

`Node` and the C library's `Engine` named `Host`, which would have brought 10,000 lines of hosting into the cross build. Their hosts' halves are now files of their own.
The cross build is about 275 files, and took 18 CPU minutes on a loaded machine. Its three libraries took 8, once.

## What surprised

- **GCC 12's `std::filesystem::path` gives UTF-8 and takes Latin-1** (its bug 95048), which is why `--state Иван` failed in the trial. A UTF-8 manifest would not help the DLL. The linker replaces the one `codecvt` function.
- **mingw frees a thread's `thread_local` memory before it destroys the objects.** `lh_node_close` crashed in `operator delete`, and wine's debugger still exited with 0. The DLL now orders the two, and the tests look for wine's report.
- **`std::latch` can miss its wake-up** in GCC 12 where there is no futex: `atomic_wait.h` tests the value before it takes the lock. Two of about 100 starts of the client hung. The threads now use a plain condition variable.
- **Wine does name a socket's owner, but only once the owner has used the socket.** The trial took it to name nobody. A listener now waits up to 100 ms for a caller's first bytes, without which `--forward` failed 10 of 10 times there. So keys, names and `browse` can be tested with a Windows caller, and a Linux caller is the unknown one. It takes a millisecond for each socket on the machine, so the tests have a network namespace of their own.
- Two starts in about 3,500 printed nothing. The one with a message was wine's `crypt32.dll` failing to load. With no address randomisation none of 3,000 failed, which proves little. The tests run so, and the program no longer needs that DLL.
- A client that is killed just as a stream opens can leave that socket open in `wineserver`, with no process behind it: twice in 37 kills. Put to sleep first, it gave a reset in all of 120, so the test does that.
- Wine has no `SIO_TCP_INFO`, so `delivery` has never seen a real answer. [An entry](bugs/windows/reset-discards-unread-bytes.md) says how it is kept safe.

## The browser, unconfined

Debian's Firefox 153 and Chromium 156 ran on Linux with a window, with no namespace of `browse`'s, inside one of the test's, under `tcpdump` and the kernel's counters for about two minutes each.
The page tried fetches, WebSockets, WebRTC, WebTransport, beacons, `file://` and `ftp://` parts, NTLM and a clicked `mailto:`. No packet left but to the proxy. The same browser without its settings does leak (`test_guide_visiting.py`).

| | With the confined browser's settings | With the unconfined one's |
|---|---|---|
| Chromium, asked for NTLM | Answers | Does not |
| Chromium, `mailto:` | Runs `xdg-email`, unasked | "This page is blocked" |
| Chromium, a typed `file://` | Shows it | "This page is blocked" |
| Firefox, `mailto:` | Offers programs | Nothing |
| Speech, in both | There | Gone |

Four of Firefox's settings are not in its build for Linux, so even their names are unchecked: BITS, the taskbar's lists, the restart and `ms-windows-store`. Chromium has no setting for passkeys.
Firefox looks up the machine's own name whatever its settings. On Linux `RES_OPTIONS` stops that from leaving, and on Windows nothing of ours does. It names no site.

## Packages

The arm64 package is the same CMake project with a cross compiler. Its Debian libraries are unpacked into the build folder, since adding an architecture to `dpkg` would change the founder's system. It took 39 CPU minutes with its libraries, so CI leaves it out.
Under wine on a loaded machine, one stream from the `.exe` ran at 46, 48 and 64 MB/s. That says little of Windows.

## Choices

- **The pipe's name is random,** and kept in the private state folder. A name made from the folder's path could be taken first by any user. After a crash the stale name can still be taken, so a caller checks the pipe's owner, and allows no impersonation.
- **A caller's process must be older than its socket,** or a process id that has been used again could name the wrong user.
- **No Edge,** though every Windows has it. It signs in to the Windows account and reports through the system, and nothing here can run it.
- **A policy outranks the command line and `user.js`,** so on a managed laptop the address would go to the employer's proxy. `browse` reads the registry, and refuses.
- **`SO_EXCLUSIVEADDRUSE` only for a wildcard.** By Microsoft's table, nobody can take a port that is bound to one address, and by libuv's source the option blocks a restart during `TIME_WAIT`. Wine shows neither.
- Windows' timers tick every 15.6 ms, and the session has delays of 1 to 4 ms. That may cost speed, and wine cannot show it. `timeBeginPeriod` is the thing to try.
- libuv is used for waiting alone. Its pipes take no access list, and its children's children outlive it, so those are Win32's own calls.
