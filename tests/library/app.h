#pragma once

#include <gtest/gtest.h>
#include <lanternhouse.h>

#include <atomic>
#include <thread>

// Run it in an empty folder with a `network.toml`.
namespace app {

inline constexpr int kPort = 7;
// It only bounds a failure.
inline constexpr int kPatience = 120'000;

inline std::ptrdiff_t must(std::ptrdiff_t result) {
  if (result >= 0) return result;
  throw std::runtime_error(std::string(lh_error_name(static_cast<int>(result))) + ": " +
                           lh_last_error());
}

inline std::string new_folder() {
  std::string name = "node-XXXXXX";
  return mkdtemp(name.data());
}

// What a machine that is short of CPU can cause.
inline bool is_passing(int error) {
  return error == LH_OVERLOADED || error == LH_BUSY || error == LH_TIMEOUT;
}

struct Node {
  explicit Node(std::string folder = new_folder()) : state(std::move(folder)) {
    const lh_node_options options{.state = state.c_str(), .network = "network.toml"};
    must(lh_node_open(&options, &handle));
  }
  Node(const Node&) = delete;
  Node& operator=(const Node&) = delete;
  ~Node() { lh_node_close(handle); }

  // The stream is open, or has failed for a lasting reason.
  lh_stream* dial(const std::string& address, const lh_dial_options& options = {},
                  int port = kPort) const {
    for (int tries = 1;; ++tries) {
      lh_stream* stream = nullptr;
      must(lh_dial(handle, address.c_str(), port, &options, &stream));
      if (!is_passing(lh_stream_ready(stream, kPatience)) || tries == 10) return stream;
      lh_reset(stream);
      std::this_thread::sleep_for(std::chrono::seconds(tries));
    }
  }

  std::string state;
  lh_node* handle = nullptr;
};

struct Service {
  explicit Service(const Node& node, const lh_listen_options& options = {},
                   std::initializer_list<const char*> allowed = {}) {
    must(lh_listen(node.handle, kPort, &options, &handle));
    for (const char* key : allowed) must(lh_listener_allow(handle, key));
    lh_text text;
    must(lh_listener_address(handle, &text));
    address = text.text;
    must(lh_listener_ready(handle, kPatience));
  }

  lh_stream* accept() const {
    lh_stream* stream = nullptr;
    must(lh_accept(handle, kPatience, &stream));
    return stream;
  }

  lh_listener* handle = nullptr;
  std::string address;
};

inline void write(lh_stream* stream, const std::string& bytes) {
  must(lh_write(stream, bytes.data(), bytes.size(), LH_FOREVER));
}

// Up to a clean end, or that many bytes.
inline std::string read(lh_stream* stream, std::size_t most = SIZE_MAX) {
  std::string all;
  for (std::string block(50'000, ' '); all.size() < most;) {
    const std::size_t wanted = std::min(block.size(), most - all.size());
    const std::ptrdiff_t size = must(lh_read(stream, block.data(), wanted, kPatience));
    if (size == 0) break;
    all.append(block, 0, size);
  }
  return all;
}

// 0, or the error with which it ends.
inline std::ptrdiff_t ending_of(lh_stream* stream) {
  for (std::string block(50'000, ' ');;) {
    const std::ptrdiff_t size = lh_read(stream, block.data(), block.size(), kPatience);
    if (size <= 0) return size;
  }
}

inline std::string key_of(lh_stream* stream) {
  lh_text key;
  must(lh_stream_key(stream, &key));
  return key.text;
}

struct Key {
  Key() {
    must(lh_key_generate(&secret));
    must(lh_key_public(secret.text, &shown));
  }
  lh_text secret{};
  lh_text shown{};
};

}  // namespace app
