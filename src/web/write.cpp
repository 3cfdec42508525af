// The page that does what `write` does. Each request is a script of its own.
#include <sys/mman.h>

#include <nlohmann/json.hpp>

#include "runtime/descriptor.h"
#include "runtime/hooks.h"
#include "text/time_text.h"
#include "web/routes.h"
#include "web/timing.h"
#include "web/write_body.h"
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
// the status, so none goes while every line so far is invalid.
class Answers {
 public:
  explicit Answers(Response& response) : response_(response) {}

  // The records are written whether or not the client stays to hear of it.
  static ssize_t write(void* cookie, const char* text, std::size_t size) {
    static_cast<Answers*>(cookie)->add({text, size});
    return static_cast<ssize_t>(size);
  }

  Result<> finish() const {
    if (first_invalid_.empty() || !are_all_invalid_) return sent_;
    return fail(ErrorCode::invalid, "no record was saved, since every line is invalid; {}",
                error_in(first_invalid_));
  }

 private:
  void add(std::string_view text) {
    unsent_ += text;
    while (are_all_invalid_) {
      const std::size_t end = unsent_.find('\n', checked_);
      if (end == std::string::npos) break;
      const std::string_view line = std::string_view(unsent_).substr(checked_, end - checked_);
      are_all_invalid_ = line.starts_with(R"({"status": "invalid")");
      if (first_invalid_.empty()) first_invalid_ = line;
      checked_ = end + 1;
    }
    if (are_all_invalid_ && unsent_.size() <= withheld_bytes_max) return;
    const std::size_t size = are_all_invalid_ ? checked_ : unsent_.size();
    for (std::size_t at = 0; at < size && sent_; at += answers_piece_size)
      sent_ = response_.write({&unsent_[at], std::min(answers_piece_size, size - at)});
    unsent_.erase(0, size);
    checked_ = 0;
  }

  Response& response_;
  Result<> sent_;
  std::string unsent_;
  std::size_t checked_ = 0;  // The bytes of it that are whole answers, all `invalid`.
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
  GatewayOptions options{.dataset = call.take_dataset()};
  options.sensor_class = call.query.take("class").value_or("");
  if (const auto wait = call.query.take("wait"))
    options.patience = parse_duration(*wait).value_or(Duration());
  TRY(call.query.finish());
  if (options.patience <= Duration() || options.patience > timing::request_wait_max)
    return fail(ErrorCode::usage, "the wait is a duration above zero, and at most 60s");
  return options;
}

}  // namespace

Result<> serve_write(const Request& request, Call& call) {
  if (request.may_be_from_a_page) {
    return fail(
        ErrorCode::denied,
        "no web page may write: send it from a program, with no Origin, as application/x-ndjson");
  }
  if (request.client ? !request.client->may_write : !call.site.allows_writes) {
    return fail(ErrorCode::denied, "this needs a writer's credential{}",
                request.client ? "" : ", or without TLS, `serve --allow-writes`");
  }
  // The gateway has the client's right, since a line may wait in it for a minute.
  const Hooks hooks{.check_right = [&] { return call.response.check_rights(); }};
  GatewayOptions options = TRY(take_options(call));
  options.hooks = &hooks;
  const Allowance::Share turn = TRY(call.site.writes_in_progress.take(call.response.guest_name));

  const Result<Coding> coding = parse_coding(request.content_encoding);
  if (!coding) {
    call.response.status = 415;
    return fail(coding.error());
  }
  std::string body = TRY(call.response.read_body());
  const Descriptor input = TRY(as_file(TRY(lines_in(std::move(body), *coding))));
  call.response.type = "application/x-ndjson";
  Answers answers(call.response);
  std::FILE* output = ::fopencookie(&answers, "w", {.write = Answers::write});
  if (output == nullptr) return fail_errno("answer", "the request");
  const Result<> written = write_lines(call.site.cluster_file(), options, input.get(), output);
  std::fclose(output);
  if (written || written.error().code == ErrorCode::rejected) return answers.finish();
  // Full disks are one more reason for no progress: the lines may yet be saved.
  const auto& [code, message] = written.error();
  return fail(code == ErrorCode::no_space ? ErrorCode::unavailable : code, "{}", message);
}

}  // namespace freezeframe::web
