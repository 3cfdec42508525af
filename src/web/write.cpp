// The page that does what `write` does. Without a spool, each request is a script of its own.
#include <sys/mman.h>

#include <nlohmann/json.hpp>

#include "runtime/descriptor.h"
#include "runtime/hooks.h"
#include "text/time_text.h"
#include "web/routes.h"
#include "web/timing.h"
#include "write/line_writer.h"

namespace freezeframe::web {
namespace {

// The answers to 200,000 lines or so.
constexpr std::size_t withheld_bytes_max = 16 << 20;
constexpr std::size_t answers_piece_size = 64 << 10;

std::string error_in(const std::string& answer) {
  const auto parsed = nlohmann::json::parse(answer, nullptr, false);
  return parsed.is_object() ? parsed.value("error", "") : answer;
}

// The answers of one request, which go to its client as they are printed. Many clients look only at
// the status, so none goes while every line so far is invalid. If it `vouches` that 200 means that
// every record is stored, none goes before the last.
class Answers {
 public:
  Answers(Response& response, bool vouches) : response_(response), vouches_(vouches) {}

  // The records are written whether or not the client stays to hear of it.
  static ssize_t write(void* cookie, const char* text, std::size_t size) {
    static_cast<Answers*>(cookie)->add({text, size});
    return static_cast<ssize_t>(size);
  }

  Result<> finish() {
    if (!first_invalid_.empty() && are_all_invalid_) {
      return fail(ErrorCode::invalid, "no record was saved, since every line is invalid; {}",
                  error_in(first_invalid_));
    }
    if (!are_all_stored_ && !response_.untouched())
      return fail(ErrorCode::invalid, "some records were not stored");
    if (!are_all_stored_) response_.status = 422;
    send(unsent_.size());
    return sent_;
  }

 private:
  void add(std::string_view text) {
    unsent_ += text;
    while (are_all_invalid_ || vouches_) {
      const std::size_t end = unsent_.find('\n', checked_);
      if (end == std::string::npos) break;
      check(std::string_view(unsent_).substr(checked_, end - checked_));
      checked_ = end + 1;
    }
    if (!are_all_invalid_ && !vouches_) return send(unsent_.size());
    if (unsent_.size() > withheld_bytes_max) send(checked_);
  }

  void check(std::string_view line) {
    const auto is = [&](std::string_view status) {
      return line.substr(std::string_view(R"({"status": )").size()).starts_with(status);
    };
    are_all_invalid_ = are_all_invalid_ && is(R"("invalid")");
    if (first_invalid_.empty()) first_invalid_ = line;
    if (vouches_ && !is(R"("saved")") && !is(R"("late")") && !is(R"("spooled")"))
      are_all_stored_ = false;
  }

  void send(std::size_t size) {
    for (std::size_t at = 0; at < size && sent_; at += answers_piece_size)
      sent_ = response_.write({&unsent_[at], std::min(answers_piece_size, size - at)});
    unsent_.erase(0, size);
    checked_ = 0;
  }

  Response& response_;
  const bool vouches_;
  Result<> sent_;
  std::string unsent_;
  std::size_t checked_ = 0;  // The bytes of it that are whole answers, and have been looked at.
  bool are_all_stored_ = true;
  bool are_all_invalid_ = true;
  std::string first_invalid_;
};

Result<Descriptor> as_file(const std::string& text) {
  Descriptor file(::memfd_create("request", MFD_CLOEXEC));
  if (::pwrite(file.get(), text.data(), text.size(), 0) != std::ssize(text))
    return fail_errno("keep", "the request");
  return file;
}

Result<GatewayOptions> take_options(Call& call) {
  GatewayOptions options = call.site.writers.options_for(call.take_dataset());
  options.sensor_class = call.query.take("class").value_or(options.sensor_class);
  if (const auto wait = call.query.take("wait"))
    options.patience = parse_duration(*wait).value_or(Duration());
  TRY(call.query.finish());
  if (options.patience <= Duration() || options.patience > timing::request_wait_max)
    return fail(ErrorCode::usage, "the wait is a duration above zero, and at most 60s");
  return options;
}

}  // namespace

Result<> check_may_write(const Request& request, const Site& site) {
  if (request.may_be_from_a_page) {
    return fail(ErrorCode::denied,
                "no web page may write: send it from a program, with no Origin{}",
                request.path == write_path ? ", as application/x-ndjson" : "");
  }
  if (request.client ? request.client->may_write : site.allows_writes) return {};
  return fail(ErrorCode::denied, "this needs a writer's credential{}",
              request.client ? "" : ", or without TLS, `serve --allow-writes`");
}

Result<Coding> coding_of(const Request& request, Response& response) {
  Result<Coding> coding = parse_coding(request.content_encoding);
  if (!coding) response.status = 415;
  return coding;
}

Result<> serve_write(const Request& request, Call& call) {
  TRY(check_may_write(request, call.site));
  // A gateway of its own has the client's right, since a line may wait in it for a minute.
  const Hooks hooks{.check_right = [&] { return call.response.check_rights(); }};
  GatewayOptions options = TRY(take_options(call));
  options.hooks = &hooks;
  options.catalog = CatalogUse::minimal;
  const Allowance::Share turn = TRY(call.site.writes_in_progress.take(call.response.guest_name));
  const Coding coding = TRY(coding_of(request, call.response));
  const Descriptor input = TRY(as_file(TRY(lines_in(TRY(call.response.read_body(400)), coding))));
  std::shared_ptr<PointWriter> kept;
  if (call.site.writers.has_spool()) kept = TRY(call.site.writers.of(options.dataset));
  call.response.type = "application/x-ndjson";
  Answers answers(call.response, kept != nullptr);
  std::FILE* output = ::fopencookie(&answers, "w", {.write = Answers::write});
  if (output == nullptr) return fail_errno("answer", "the request");
  const Lines lines{.input = input.get(), .output = output, .sensor_class = options.sensor_class};
  const Result<> written = kept ? write_lines(kept->shared(), lines, body_size_max)
                                : write_lines(call.site.cluster_file(), options, lines);
  std::fclose(output);
  if (written || written.error().code == ErrorCode::rejected) return answers.finish();
  return as_for_a_writer(call.site.writers.unless_stopping(written));
}

}  // namespace freezeframe::web
