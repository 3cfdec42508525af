// A request and its response, as the code that answers sees them.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "base/fail.h"
#include "web/allowance.h"

namespace freezeframe::web {

// As its credential says.
struct Client {
  std::string name;
  std::string serial;
  bool may_write = false;
  std::vector<std::string> sensors;  // If there are any, it is a guest, and sees only those.
};

struct Request {
  bool reads = false;  // GET or HEAD.
  std::string host;
  std::string path;
  std::multimap<std::string, std::string> query;  // Decoded.
  bool posts = false;
  bool may_be_from_a_page = false;  // A browser may have sent it, at any site's bidding.
  std::string content_encoding;
  std::optional<Client> client;  // With TLS.
};

constexpr std::string_view write_path = "/v1/write";
constexpr std::string_view influx_1_write_path = "/write";
constexpr std::string_view influx_2_write_path = "/api/v2/write";

constexpr bool takes_line_protocol(std::string_view path) {
  return path == influx_1_write_path || path == influx_2_write_path;
}

// Only these pages take a POST.
constexpr bool is_write(std::string_view path) {
  return path == write_path || takes_line_protocol(path);
}

constexpr std::string_view json_type = "application/json";
constexpr std::string_view text_type = "text/plain; charset=utf-8";

// What is written is held until there is a good deal of it, so a short answer goes out whole, and
// one that fails early becomes a plain refusal. One that fails later is cut off in a way that
// clients report as an error.
class Response {
 public:
  // These count until the first piece is sent.
  unsigned status = 200;
  std::string type{json_type};
  std::vector<std::pair<std::string, std::string>> headers;

  // Both block while the client is behind, and fail once it has gone. An answer that begins with a
  // large piece is `overloaded` if too many such wait for their clients.
  Result<> write(std::string_view text);
  Result<> flush();

  // Whether the client's credential still stands, and `further_check` passes. No piece is sent, and
  // no body is handed over, unless it does.
  Result<> check_rights();
  std::function<Result<>()> further_check;

  std::string guest_name;  // For an Allowance. It is empty unless the client is a guest.

  bool untouched() const { return !written_; }

  // For a handler that waits with nothing to write.
  virtual bool client_has_gone() const = 0;

  // The request's body is read only for a handler that wants it, and only before it writes.
  virtual Result<std::string> read_body(unsigned status_if_too_large) = 0;

  // Puts `{"error": ..., "message": ...}` in the place of whatever is held. A handler that knows a
  // better status than the error's own sets it first.
  void refuse(const Error& error);
  std::string (*describe_refusal)(Response&, const Error&) = nullptr;  // For another form.

 protected:
  ~Response() = default;

  virtual Result<> check_credential() = 0;

  // Sends what is held, after the head if that has not gone yet.
  virtual Result<> send(bool last) = 0;

  std::string held_;

 private:
  bool written_ = false;
  Allowance::Share share_;  // For a large first piece.
};

// Runs on a thread of its own, so it may block. An error that it returns becomes the response.
using Handler = std::function<Result<>(const Request&, Response&)>;

}  // namespace freezeframe::web
