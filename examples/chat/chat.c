/* chat STATE NETWORK [ADDRESS]: calls that address, or prints its own and waits for a call. */
#include <lanternhouse.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static ptrdiff_t must(ptrdiff_t result) {
  if (result < LH_AGAIN) fprintf(stderr, "chat: %s\n", lh_last_error()), exit(1);
  return result;
}

int main(int argc, char** argv) {
  lh_node* node; lh_listener* me; lh_stream* peer; lh_text address; lh_event event;
  char text[4096];
  if (argc < 3) return fputs("usage: chat STATE NETWORK [ADDRESS]\n", stderr), 2;
  setvbuf(stdout, NULL, _IONBF, 0);
  must(lh_node_open(&(lh_node_options){.state = argv[1], .network = argv[2]}, &node));
  if (argc > 3) {
    must(lh_dial(node, argv[3], 7000, NULL, &peer));
  } else {
    must(lh_listen(node, 7000, &(lh_listen_options){.name = "chat"}, &me));
    must(lh_listener_ready(me, LH_FOREVER));
    must(lh_listener_address(me, &address));
    puts(address.text);
    must(lh_accept(me, LH_FOREVER, &peer));
  }
  struct pollfd from[] = {{0, POLLIN, 0}, {lh_node_descriptor(node), POLLIN, 0}};
  while ((from[0].fd >= 0 || from[1].fd >= 0) && poll(from, 2, -1) > 0) {
    ptrdiff_t size;
    if (from[0].revents) {
      if ((size = read(0, text, sizeof text)) > 0) must(lh_write(peer, text, size, LH_FOREVER));
      else must(lh_shutdown(peer)), from[0].fd = -1;
    } else if (must(lh_node_event(node, 0, &event)) == LH_OK && event.stream == peer) {
      if ((size = must(lh_read(peer, text, sizeof text, 0))) > 0) fwrite(text, 1, size, stdout);
      else if (size == 0) from[1].fd = -1;
    }
  }
  return lh_node_close(node);
}
