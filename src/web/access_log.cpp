#include "web/access_log.h"

#include <atomic>
#include <condition_variable>
#include <cstdio>
#include <future>
#include <mutex>
#include <thread>

#include "runtime/clock.h"
#include "runtime/threads.h"
#include "text/json_line.h"
#include "text/time_text.h"

namespace freezeframe::web {
namespace {

using Json = nlohmann::ordered_json;

constexpr auto patience = std::chrono::seconds(5);

// Writes on a thread of its own, since standard error may block for ever.
class LineWriter {
 public:
  bool write(std::string line) {
    const auto deadline = std::chrono::steady_clock::now() + patience;
    std::unique_lock lock(mutex_);
    has_thread_ = has_thread_ || start_detached([this] { run(); });
    if (!has_thread_ || !idle_.wait_until(lock, deadline, [this] { return line_.empty(); }))
      return false;
    line_ = std::move(line);
    written_ = {};
    std::future<bool> written = written_.get_future();
    lock.unlock();
    given_.notify_one();
    return written.wait_until(deadline) == std::future_status::ready && written.get();
  }

  bool is_writing() {
    const std::lock_guard lock(mutex_);
    return !line_.empty();
  }

 private:
  [[noreturn]] void run() {
    std::unique_lock lock(mutex_);
    while (true) {
      given_.wait(lock, [this] { return !line_.empty(); });
      lock.unlock();
      const bool is_written = std::fwrite(line_.data(), 1, line_.size(), stderr) == line_.size();
      lock.lock();
      written_.set_value(is_written);
      line_.clear();
      idle_.notify_one();
    }
  }

  std::mutex mutex_;
  std::condition_variable given_;
  std::condition_variable idle_;
  std::string line_;  // Until it has been written.
  std::promise<bool> written_;
  bool has_thread_ = false;
};

// Never destroyed, since its thread may be stuck in a write when the process ends.
LineWriter& the_writer() {
  static auto* const writer = new LineWriter;
  return *writer;
}

std::atomic<bool> last_line_failed = false;

// A console asks for the two that are left out every second, and they have no records.
bool is_logged(const Request& request) {
  return is_write(request.path) || request.path == prometheus::read_path ||
         (request.path.starts_with("/v1/") && request.path != "/v1/status" &&
          request.path != "/v1/extent");
}

bool write_line(const Request& request, std::string_view event, const Json& details) {
  if (!request.client) return true;
  Json line{{"time", format_instant(wall_now())},
            {"level", "info"},
            {"event", event},
            {"who", request.client->name},
            {"certificate", request.client->serial},
            {"page", request.path}};
  line.update(details);
  const bool is_written = the_writer().write(json_line(line));
  last_line_failed = !is_written;
  return is_written;
}

Result<> fail_to_log() {
  return fail(ErrorCode::unavailable, "the server cannot write its log of requests");
}

}  // namespace

Result<> log_request(const Request& request) {
  if (!is_logged(request)) return {};
  Json query = Json::object();
  for (const auto& [name, value] : request.query) query[name].push_back(value);
  if (takes_line_protocol(request.path))
    query.erase("p");  // A password that is meant for InfluxDB.
  return write_line(request, "request", {{"query", query}}) ? Result<>() : fail_to_log();
}

Result<> log_selectors(const Request& request, std::span<const prometheus::Selector> selectors) {
  constexpr std::array operators{"=", "!=", "=~", "!~"};
  const auto instant = [](prometheus::Millis at) {
    return format_instant(Instant(std::chrono::milliseconds(at)));
  };
  Json listed = Json::array();
  for (const prometheus::Selector& selector : selectors) {
    Json matchers = Json::array();
    for (const auto& [kind, label, value] : selector.matchers)
      matchers.push_back(
          std::string(label).append(operators.at(static_cast<std::size_t>(kind))).append(value));
    listed.push_back(
        {{"matchers", matchers}, {"from", instant(selector.start)}, {"to", instant(selector.end)}});
  }
  return write_line(request, "selectors", {{"selectors", listed}}) ? Result<>() : fail_to_log();
}

// A load balancer sends no reads to an unhealthy server, so this tries a line of its own.
Result<> check_log(const Request& request) {
  if (!last_line_failed) return {};
  return !the_writer().is_writing() && write_line(request, "log_resumed", Json::object())
             ? Result<>()
             : fail_to_log();
}

void log_refusal(const Request& request, const Error& error) {
  if (!is_logged(request) && error.code != ErrorCode::denied) return;
  write_line(request, "request_failed", {{"error", name_of(error.code)}, {"why", error.message}});
}

}  // namespace freezeframe::web
