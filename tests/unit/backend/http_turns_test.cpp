#include "backend/http_turns.h"

#include <gtest/gtest.h>

namespace lh {
namespace {

using State = HttpTurns::State;

// Lines that begin with '>' are the visitor's, and the rest the backend's. The state must not
// depend on how the bytes are split.
State after(std::initializer_list<std::string> lines) {
  HttpTurns whole;
  HttpTurns bytewise;
  for (const std::string& line : lines) {
    const auto take = line[0] == '>' ? &HttpTurns::take_request : &HttpTurns::take_response;
    const ByteSpan bytes = bytes_of(line).subspan(1);
    (whole.*take)(bytes);
    for (std::size_t at = 0; at < bytes.size(); ++at) (bytewise.*take)(bytes.subspan(at, 1));
  }
  EXPECT_EQ(whole.state(), bytewise.state());
  return whole.state();
}

constexpr const char* kGet = ">GET / HTTP/1.1\r\n\r\n";
constexpr const char* kHeadOfTwo = "<HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n";

TEST(HttpTurns, AConnectionIsIdleOnlyBeforeARequestAndAfterAWholeAnswer) {
  EXPECT_EQ(after({}), State::kIdle);
  EXPECT_EQ(after({">GET / HTTP/1.1\r\nHost:"}), State::kUploading);
  EXPECT_EQ(after({kGet}), State::kAnswering);
  EXPECT_EQ(after({kGet, kHeadOfTwo, "<a"}), State::kAnswering);
  EXPECT_EQ(after({kGet, kHeadOfTwo, "<ab"}), State::kIdle);
  EXPECT_EQ(after({">HEAD / HTTP/1.1\r\n\r\n", kHeadOfTwo}), State::kIdle);
  EXPECT_EQ(after({kGet, "<HTTP/1.0 200 OK\r\n\r\nno stated length"}), State::kAnswering);
}

TEST(HttpTurns, EachPipelinedRequestIsOwedAnAnswer) {
  EXPECT_EQ(after({kGet, kGet, kHeadOfTwo, "<ab"}), State::kAnswering);
  EXPECT_EQ(after({kGet, kGet, kHeadOfTwo, "<ab", kHeadOfTwo, "<cd"}), State::kIdle);
}

TEST(HttpTurns, AnUploadLastsUntilItsLastByte) {
  const std::string put = ">PUT / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n";
  const std::string go_on = "<HTTP/1.1 100 Continue\r\n\r\n";
  EXPECT_EQ(after({put, go_on, ">1\r\na\r\n"}), State::kUploading);
  EXPECT_EQ(after({put, go_on, ">1\r\na\r\n0\r\n\r\n"}), State::kAnswering);
}

TEST(HttpTurns, WhatCannotBeFollowedIsNeverTakenForIdle) {
  EXPECT_EQ(after({kGet, "<HTTP/1.1 101 Switching Protocols\r\n\r\n"}), State::kUpgraded);
  EXPECT_EQ(after({">\x16\x03 nonsense\r\n\r\n"}), State::kOpaque);
  EXPECT_EQ(after({kHeadOfTwo}), State::kOpaque);
  std::string many_lines = ">GET / HTTP/1.1\r\n";
  std::string many_requests = ">";
  for (int count = 0; count < 300; ++count) {
    many_lines += "a:\r\n";
    many_requests += "GET / HTTP/1.1\r\n\r\n";
  }
  EXPECT_EQ(after({many_lines}), State::kOpaque);
  EXPECT_EQ(after({many_requests}), State::kOpaque);
}

}  // namespace
}  // namespace lh
