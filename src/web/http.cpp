#include "web/http.h"

#include "text/json_line.h"

namespace freezeframe::web {
namespace {

constexpr std::size_t piece_size = 64 << 10;

// A picture, or a list of gaps, is held whole until its client has taken it. One may have any size.
constexpr std::size_t large_size = 1 << 20;
Allowance large_answers(512, "MiB of answers wait for their clients", mebibyte);

unsigned status_of(ErrorCode code) {
  switch (code) {
    case ErrorCode::usage:
    case ErrorCode::invalid:
      return 400;
    case ErrorCode::denied:
      return 403;
    case ErrorCode::not_found:
      return 404;
    case ErrorCode::unstable:
    case ErrorCode::mismatch:
    case ErrorCode::unsafe:
      return 409;
    case ErrorCode::expired:
    case ErrorCode::lost:
      return 410;
    case ErrorCode::overloaded:
      return 429;
    case ErrorCode::unavailable:
      return 503;
    default:
      return 500;
  }
}

}  // namespace

Result<> Response::write(std::string_view text) {
  if (!written_ && text.size() > large_size)
    share_ = TRY(large_answers.take(guest_name, text.size()));
  if (held_.size() >= piece_size) TRY(flush());
  held_ += text;
  written_ = true;
  return {};
}

Result<> Response::check_rights() {
  if (further_check) TRY(further_check());
  return check_credential();
}

Result<> Response::flush() {
  TRY(check_rights());
  Result<> sent = send(false);
  held_.clear();
  share_.reset();
  return sent;
}

void Response::refuse(const Error& error) {
  if (status == 200) status = status_of(error.code);
  type = json_type;
  headers.clear();
  held_ = describe_refusal != nullptr
              ? describe_refusal(*this, error)
              : json_line(nlohmann::ordered_json{{"error", name_of(error.code)},
                                                 {"message", error.message}});
}

}  // namespace freezeframe::web
