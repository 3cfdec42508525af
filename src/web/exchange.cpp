#include "web/exchange.h"

#include <poll.h>
#include <sys/socket.h>

#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/url.hpp>
#include <boost/url/src.hpp>

#include "runtime/clock.h"

namespace freezeframe::web {
namespace {

namespace http = boost::beast::http;

// A client gets this long to send its whole request, and to take each further piece of the answer.
constexpr Duration request_patience = 5s;
constexpr Duration response_patience = 30s;

constexpr std::size_t read_size = 16 << 10;

// The console may load only what this server has, and no other site may frame it.
constexpr std::string_view common_headers =
    "Content-Security-Policy: default-src 'self'; img-src data:; frame-ancestors 'none'\r\n"
    "X-Content-Type-Options: nosniff\r\nCache-Control: no-store\r\nAllow: GET, HEAD\r\n"
    "Connection: close\r\n";

Result<Request> request_in(const http::request<http::empty_body>& message) {
  const auto url = boost::urls::parse_origin_form(message.target());
  if (!url) return fail(ErrorCode::usage, "the URL is malformed: {}", url.error().message());
  Request request{
      .reads = message.method() == http::verb::get || message.method() == http::verb::head,
      .host{message[http::field::host]},
      .path = url->path()};
  boost::urls::encoding_opts as_forms_do;
  as_forms_do.space_as_plus = true;
  for (const auto& parameter : url->params(as_forms_do)) {
    if (!parameter.key.empty()) request.query.emplace(parameter.key, parameter.value);
  }
  return request;
}

}  // namespace

Exchange::Exchange(Descriptor socket, const runtime::TlsContext* tls)
    : socket_(std::move(socket)), tls_(tls != nullptr ? tls->accept() : nullptr) {}

Result<Request> Exchange::receive() {
  const Uptime deadline = steady_now() + request_patience;
  http::request_parser<http::empty_body> parser;  // It bounds the size of the headers.
  boost::beast::error_code error = http::error::need_more;
  std::string text;
  while (error == http::error::need_more) {
    TRY(read_some(text, deadline));
    if (!text.empty()) text.erase(0, parser.put(boost::asio::buffer(text), error));
  }
  if (error) return fail(ErrorCode::usage, "this is not an HTTP request: {}", error.message());
  head_only_ = parser.get().method() == http::verb::head;
  chunked_ = parser.get().version() >= 11;
  return request_in(parser.get());
}

Result<> Exchange::respond(unsigned status, std::string_view type, std::string_view body) {
  TRY(begin(status, type, fmt::format("Content-Length: {}", body.size())));
  return head_only_ ? Result<>() : write(body);
}

Result<> Exchange::stream(std::string_view type, std::string_view piece) {
  if (!chunked_) return fail(ErrorCode::usage, "this answer is streamed, which needs HTTP/1.1");
  if (!responding_) TRY(begin(200, type, "Transfer-Encoding: chunked"));
  if (head_only_) return fail(ErrorCode::failed, "only the head was wanted");
  return piece.empty() ? Result<>() : write(fmt::format("{:x}\r\n{}\r\n", piece.size(), piece));
}

Result<> Exchange::end_stream(std::string_view type) {
  TRY(stream(type, {}));
  return write("0\r\n\r\n");
}

Result<> Exchange::begin(unsigned status, std::string_view type, std::string_view framing) {
  responding_ = true;
  const std::string_view reason = http::obsolete_reason(http::int_to_status(status));
  return write(fmt::format("HTTP/1.1 {} {}\r\nContent-Type: {}\r\n{}\r\n{}\r\n", status, reason,
                           type, framing, common_headers));
}

Result<> Exchange::read_some(std::string& text, Uptime deadline) {
  TRY(await(POLLIN, deadline));
  Bytes received(read_size);
  const ssize_t size = ::recv(socket_.get(), received.data(), received.size(), 0);
  if (size < 0 && (errno == EAGAIN || errno == EINTR)) return {};
  if (size <= 0) return fail(ErrorCode::failed, "the client has gone");
  received.resize(static_cast<std::size_t>(size));
  const auto append = [&](ByteSpan plain) -> Result<> {
    text.append(plain.begin(), plain.end());
    return {};
  };
  if (!tls_) return append(received);
  Bytes scratch(read_size);
  Result<> opened = tls_->open(received, scratch, append);
  TRY(flush(tls_->sealed()));  // The next step of the handshake, or the alert that ends it.
  return opened;
}

Result<> Exchange::write(std::string_view text) {
  runtime::Outbox plain;
  if (!text.empty())
    plain.add_raw({reinterpret_cast<const std::uint8_t*>(text.data()), text.size()});
  if (!tls_) return flush(plain);
  while (!plain.empty()) {
    TRY(tls_->seal(plain));
    TRY(flush(tls_->sealed()));
  }
  return {};
}

Result<> Exchange::flush(runtime::Outbox& outbox) {
  while (!outbox.empty()) {
    TRY(await(POLLOUT, steady_now() + response_patience));
    const ByteSpan bytes = outbox.front();
    const ssize_t sent = ::send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (sent < 0 && errno != EAGAIN && errno != EINTR) return fail_errno("write to", "the client");
    if (sent > 0) outbox.consume(static_cast<std::size_t>(sent));
  }
  return {};
}

Result<> Exchange::await(short event, Uptime deadline) {
  const auto left = std::chrono::ceil<std::chrono::milliseconds>(deadline - steady_now());
  pollfd watched{.fd = socket_.get(), .events = event};
  if (left > 0ms && ::poll(&watched, 1, static_cast<int>(left.count())) != 0) return {};
  return fail(ErrorCode::failed, "the client is too slow");
}

}  // namespace freezeframe::web
