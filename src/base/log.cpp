#include "base/log.h"

#include <spdlog/logger.h>
#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/base_sink.h>

#include <array>
#include <cstdio>
#include <mutex>

namespace lh::log {
namespace {

class Sink final : public spdlog::sinks::base_sink<std::mutex> {
 public:
  void divert(std::function<void(std::string_view)> output) {
    const std::lock_guard lock(mutex_);
    output_ = std::move(output);
  }

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    if (output_) return output_({line.data(), line.size()});
    static_cast<void>(std::fwrite(line.data(), 1, line.size(), stderr));
  }
  void flush_() override {}

  std::function<void(std::string_view)> output_;
};

spdlog::logger& logger() {
  static spdlog::logger instance = [] {
    spdlog::logger made("", std::make_shared<Sink>());
    made.set_pattern("%Y-%m-%dT%H:%M:%S.%eZ %l: %v", spdlog::pattern_time_type::utc);
    return made;
  }();
  return instance;
}

spdlog::level::level_enum convert(Level level) {
  constexpr std::array kLevels{spdlog::level::debug, spdlog::level::info, spdlog::level::warn,
                               spdlog::level::err};
  return kLevels.at(static_cast<std::size_t>(level));
}

}  // namespace

void set_level(Level level) { logger().set_level(convert(level)); }

void divert(std::function<void(std::string_view)> output) {
  static_cast<Sink&>(*logger().sinks().front()).divert(std::move(output));
}

void write(Level level, fmt::string_view format, fmt::format_args args) {
  if (logger().should_log(convert(level))) logger().log(convert(level), fmt::vformat(format, args));
}

}  // namespace lh::log
