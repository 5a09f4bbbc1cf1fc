/* Lanternhouse inside an application: dial .lantern addresses, and listen at your own.
 * guides/library.md in the documentation has examples.
 *
 * - A call that fails returns a negative lh_error, and lh_last_error says why.
 * - Any thread may make any call. The node works on threads of its own, and never calls back.
 * - A call that can wait takes `timeout_ms`. With 0 it never waits for the network, and with
 *   LH_FOREVER it has no limit. If the time runs out it returns LH_AGAIN, and may be repeated.
 * - A handle is a number and not an address. Once it is closed, calls with it return LH_CLOSED, and
 *   so do those that were waiting. Neither a signal nor pthread_cancel ends a wait.
 * - A process that forks while it has a node cannot use the library in the child.
 * - On Windows it only dials. Paths are in UTF-8, and the DLL stays loaded.
 */
#ifndef LANTERNHOUSE_H
#define LANTERNHOUSE_H

/* NOLINTBEGIN(modernize-*): this is C. */
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

typedef struct lh_node lh_node;
typedef struct lh_listener lh_listener;
typedef struct lh_stream lh_stream;

/* An address or a key, as a string. */
typedef struct lh_text {
  char text[80];
} lh_text;

#define LH_FOREVER (-1)

enum lh_error {
  LH_OK = 0,
  LH_AGAIN = -1,  /* Not yet. */
  LH_MISUSE = -2, /* A bad argument, setting or file. */
  LH_CLOSED = -3, /* The handle or its node has been closed. */
  LH_RESET = -4,  /* The stream was cut, so bytes may be missing. */
  LH_FAILED = -5, /* The disk or the system refused. */
  LH_IN_USE = -6, /* Another node has that state folder. */
  /* All reached the service's machine, and its host cannot see whether it was read. */
  LH_IN_DOUBT = -7,

  /* Why a dial failed. errors.md in the documentation describes each. */
  LH_NOT_FOUND = -100,
  LH_BAD_DESCRIPTOR = -101,
  LH_OFFLINE = -102,
  LH_RENDEZVOUS_FAILED = -103,
  LH_KEY_MISSING = -104,
  LH_KEY_REJECTED = -105,
  LH_BAD_ADDRESS = -106,
  LH_TIMEOUT = -107,
  LH_BUSY = -108,
  LH_NO_QUORUM = -109,
  LH_REFUSED = -110,
  LH_NOT_LANTERN = -111,
  LH_CLIENT_FULL = -112,
  LH_OVERLOADED = -113,
  LH_UPGRADE = -114,
  LH_ASLEEP = -115,
  LH_RETIRED = -116
};

const char* lh_version(void);
/* Such as "not_found". */
const char* lh_error_name(int error);
/* Why this thread's last failed call failed. It lasts until its next one. It is for this machine's
 * user, and may name files, so never send it to a peer. */
const char* lh_last_error(void);
/* If that was LH_BUSY: the seconds to wait. */
int lh_retry_after(void);
/* Writes the log of all nodes to a copy of that descriptor. With -1, as at first, there is none.
 * A line for which it has no room is dropped. */
int lh_log_to(int descriptor);

/* ---- Nodes ---- */

/* Zero every field of an options struct that you do not set. */
typedef struct lh_node_options {
  /* A folder for its keys and guards, which is made if need be. Use the same one every time. */
  const char* state;
  /* The path of the network's file. */
  const char* network;

  /* The rest are optional. These mean what the daemons' options of the same names do. */
  const char* source;
  const char* reachable_ports;
  const char* upstream_proxy;
  /* Bridges' lines, and then NULL. */
  const char* const* bridges;
  /* With bridges: "127.0.0.1:PORT", where a pluggable transport that you run offers SOCKS5. */
  const char* transport_proxy;
  int forget_route;
  /* For all its listeners together, such as "2Mbit/s". */
  const char* bandwidth;
  void* reserved[7];
} lh_node_options;

/* It contacts nobody until it is first used. */
int lh_node_open(const lh_node_options* options, lh_node** node);
/* Closes all its handles. Streams whose end you have given get up to 5 s to be delivered, and the
 * rest are reset. It returns LH_RESET if that was too short, or the node is asleep and so cannot
 * deliver them. So it does if a stream whose end you gave has ever lost bytes, and no call on it
 * told you. Otherwise it returns LH_IN_DOUBT if one was in doubt. It is closed all the same. */
int lh_node_close(lh_node* node);
/* Joins the network as a visitor, and waits until a dial would begin at once. Dials do not need it.
 * After LH_AGAIN, lh_last_error says what is missing. */
int lh_node_ready(lh_node* node, int timeout_ms);
/* {"asleep": ..., "client": ..., "host": ...}, with each role null or as `lanternhouse status`
 * has it. Like snprintf, it returns the length of the whole. */
ptrdiff_t lh_node_status(lh_node* node, char* json, size_t size);

/* A sleeping node sends nothing and uses no CPU. Its dials fail with LH_ASLEEP, or with
 * LH_RENDEZVOUS_FAILED if bytes have already left. Its streams go on if it wakes within about 40 s,
 * and are reset otherwise. */
int lh_node_sleep(lh_node* node);
int lh_node_wake(lh_node* node);
/* The machine has another connection, so the node dials its guards anew. Its streams go on. */
int lh_node_network_changed(lh_node* node);

/* What has changed, so that a call which gave LH_AGAIN may now work. If both are NULL, it is the
 * node. An event comes again after a read or an accept that leaves more to take. */
typedef struct lh_event {
  lh_listener* listener;
  lh_stream* stream;
} lh_event;

/* A descriptor that polls readable while an event waits. Never read or close it. On Windows it is a
 * SOCKET. */
int lh_node_descriptor(lh_node* node);
/* Takes one event. A program that waits in the other calls needs none. */
int lh_node_event(lh_node* node, int timeout_ms, lh_event* event);

/* ---- Listening ---- */

enum lh_admit {
  /* Whoever has the address. Visitors are not identified. */
  LH_ADMIT_ANYONE = 0,
  /* Whoever has the address and proves a key, which lh_stream_key gives. */
  LH_ADMIT_ANY_KEY = 1,
  /* Only the keys given to lh_listener_allow. Nobody else can reach the node at all. */
  LH_ADMIT_ALLOWED = 2
};

typedef struct lh_listen_options {
  /* The service's key is stored under this name, so it has the same address every time. */
  const char* name;
  /* Or it has this key, from lh_key_generate, and nothing is stored. With neither, it has a new
   * address that ends with the listener. */
  const char* secret_key;
  int admit; /* An lh_admit. */
  void* reserved[8];
} lh_listen_options;

/* Starts a service with one port. `options` may be NULL. */
int lh_listen(lh_node* node, int port, const lh_listen_options* options, lh_listener** listener);
int lh_listener_address(lh_listener* listener, lh_text* address);
/* Waits until a visit would reach it. After LH_AGAIN, lh_last_error says what is missing. */
int lh_listener_ready(lh_listener* listener, int timeout_ms);
int lh_accept(lh_listener* listener, int timeout_ms, lh_stream** stream);
/* For LH_ADMIT_ALLOWED, up to 192 keys. The list is stored if the listener has a name. To revoke a
 * key resets its streams, and none that waits is accepted. Any other host of the address hears of
 * it afterwards. To allow one first asks those whom they have revoked, for up to 10 s, and logs a
 * warning if it could not. */
int lh_listener_allow(lh_listener* listener, const char* public_key);
int lh_listener_revoke(lh_listener* listener, const char* public_key);
/* Streams that have been accepted go on, until you listen at the same address again. */
int lh_listener_close(lh_listener* listener);

/* ---- Dialling ---- */

typedef struct lh_dial_options {
  /* Dials that differ in this share no circuit or secret. A service can link them only by a key
   * that both prove, or by timing: see the threat model. */
  const char* identity;
  /* The key to prove, if the service asks for one. It is not stored. Without it, a dial proves the
   * one from lh_key_store. */
  const char* secret_key;
  /* Or visit in this listener's name: the key is the one that lh_key_of_address gives for it. */
  lh_listener* as;
  void* reserved[8];
} lh_dial_options;

/* Returns at once. The stream can be written to already, which saves a round trip, and its calls
 * give the error if the dial fails. That is known within 30 s. `options` may be NULL. */
int lh_dial(lh_node* node, const char* address, int port, const lh_dial_options* options,
            lh_stream** stream);
/* Waits until the service has taken the stream. */
int lh_stream_ready(lh_stream* stream, int timeout_ms);

/* ---- Streams ---- */

/* Returns how many bytes it read, or 0 at a clean end, which means that every byte has come. */
ptrdiff_t lh_read(lh_stream* stream, void* bytes, size_t size, int timeout_ms);
/* Returns how many bytes it took. That is all of them, unless the time ran out or another thread
 * called lh_shutdown. */
ptrdiff_t lh_write(lh_stream* stream, const void* bytes, size_t size, int timeout_ms);
/* Ends this direction cleanly. Reading goes on. */
int lh_shutdown(lh_stream* stream);
/* Waits until the service has read all that was written. If its host cannot see that, it gives
 * LH_IN_DOUBT once all has arrived, and the stream goes on. A service can call it only after
 * lh_shutdown, and it then waits until all has reached the visitor. */
int lh_flush(lh_stream* stream, int timeout_ms);
/* For a stream on which writing goes on: up to how many bytes a flush would give LH_OK, and up to
 * how many it would give that or LH_IN_DOUBT. A flush asks. */
int lh_delivered(lh_stream* stream, uint64_t* bytes);
int lh_arrived(lh_stream* stream, uint64_t* bytes);
/* For a service that reads ahead into a buffer. From the first call on, its visitor is told that
 * all has been read only when `bytes`, a count from the stream's start, covers it. */
int lh_mark_read(lh_stream* stream, uint64_t bytes);
/* The public key that the visitor proved, or "" if none was asked for. */
int lh_stream_key(lh_stream* stream, lh_text* public_key);
/* Every stream needs one of these two, even after an error. lh_close sends what was written, and
 * then a clean end, or a reset if bytes are left unread. It gives up on a peer that takes nothing
 * for ten minutes, or that has all by then and does not end its own side. lh_reset drops what has
 * not left, and the peer gets a reset behind the rest. */
int lh_close(lh_stream* stream);
int lh_reset(lh_stream* stream);

/* ---- Keys ---- */

/* A new secret, for one listener or for dials. It is yours to keep, and to erase. */
int lh_key_generate(lh_text* secret_key);
/* What a service sees of a dial with that key. */
int lh_key_public(const char* secret_key, lh_text* public_key);
/* What a service sees of a dial in the name of that address. */
int lh_key_of_address(const char* address, lh_text* public_key);
/* Stores a key for dials to that address, in a file that does not name it. With NULL it makes one,
 * unless there is one. It gives LH_FAILED sooner than replace a key. `public_key` may be NULL. */
int lh_key_store(lh_node* node, const char* address, const char* secret_key, lh_text* public_key);
int lh_key_forget(lh_node* node, const char* address);

#ifdef __cplusplus
}
#endif
/* NOLINTEND(modernize-*) */

#endif
