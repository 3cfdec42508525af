#include "runtime/object_stores/http_client.h"

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>

#include "base/fail.h"
#include "runtime/clock.h"
#include "runtime/object_stores/timing.h"

namespace freezeframe::runtime {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using Failure = boost::system::error_code;

// Twice the largest block.
constexpr std::uint64_t body_size_max = 1 << 30;
// Beast reads only as much at once as its buffer has room for.
constexpr std::size_t read_size = 64 << 10;
// Such as `100 Continue`, which a server may send unasked.
constexpr int interim_answers_max = 100;

}  // namespace

std::string HttpServer::host_header() const {
  const std::string text = address.text();
  return address.port == (uses_tls ? 443 : 80) ? text.substr(0, text.rfind(':')) : text;
}

// One connection. Asio has timeouts only for its asynchronous calls, so each is run to its end.
class HttpClient::Line {
 public:
  Line() { buffer_.reserve(read_size); }

  bool timed_out() const { return timed_out_; }
  bool may_be_reused() const { return keeps_alive_; }

  // Whatever has come since the last answer would be taken for the next.
  bool is_quiet() {
    Failure failure;
    std::ignore = socket_.socket().non_blocking(true, failure);
    if (failure || buffer_.size() > 0) return false;
    std::array<char, 1> byte{};
    const std::size_t size = tls_ ? tls_->read_some(asio::buffer(byte), failure)
                                  : socket_.read_some(asio::buffer(byte), failure);
    return size == 0 && failure == asio::error::would_block;
  }

  Result<> connect(const HttpServer& server) {
    std::vector<asio::ip::tcp::endpoint> endpoints;
    const std::vector<SocketAddress> found = TRY(resolve_all(server.address));
    for (const SocketAddress& each : found) {
      Failure failure;
      const asio::ip::address address = asio::ip::make_address(each.address().host, failure);
      if (!failure) endpoints.emplace_back(address, server.address.port);
    }
    begin();
    TRY(await([&](auto done) { socket_.async_connect(endpoints, done); }));
    ::fcntl(socket_.socket().native_handle(), F_SETFD, FD_CLOEXEC);
    Failure ignored;
    std::ignore = socket_.socket().set_option(asio::ip::tcp::no_delay(true), ignored);
    return server.uses_tls ? shake_hands(server) : Result<>();
  }

  Result<HttpAnswer> exchange(const HttpRequest& request) {
    begin();
    return tls_ ? exchange(*tls_, request) : exchange(socket_, request);
  }

 private:
  void begin() { deadline_ = steady_now() + store_timing::silence_max; }

  template <class Start>
  Result<> await(Start start) {
    Failure outcome;
    socket_.expires_after(
        std::clamp<Duration>(deadline_ - steady_now(), 0ns, store_timing::silence_max));
    start([&]<class... Rest>(Failure failure, const Rest&... rest) {
      outcome = failure;
      if constexpr ((std::is_integral_v<Rest> || ...))
        ((deadline_ += store_timing::per_byte_max * static_cast<std::int64_t>(rest)), ...);
    });
    context_.restart();
    context_.run();
    timed_out_ = outcome == boost::beast::error::timeout;
    if (timed_out_) return fail(ErrorCode::unavailable, "it is silent, or too slow");
    return outcome ? fail(ErrorCode::unavailable, "{}", outcome.message()) : Result<>();
  }

  Result<> shake_hands(const HttpServer& server) {
    asio::ssl::context settings(asio::ssl::context::tls_client);
    Failure failure;
    std::ignore = server.authorities.empty()
                      ? settings.set_default_verify_paths(failure)
                      : settings.load_verify_file(server.authorities, failure);
    if (failure) {
      return fail(ErrorCode::unavailable, "cannot load the certificates of {}: {}",
                  server.authorities, failure.message());
    }
    SSL* const session = tls_.emplace(socket_, settings).native_handle();
    SSL_set_min_proto_version(session, TLS1_2_VERSION);
    SSL_set_verify(session, SSL_VERIFY_PEER, nullptr);
    const char* const host = server.address.host.c_str();
    if (X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(session), host) != 1 &&
        (SSL_set1_host(session, host) != 1 || SSL_set_tlsext_host_name(session, host) != 1)) {
      return fail(ErrorCode::unavailable, "its name cannot be checked");
    }
    Result<> shaken =
        await([&](auto done) { tls_->async_handshake(asio::ssl::stream_base::client, done); });
    if (const auto verdict = SSL_get_verify_result(session); verdict != X509_V_OK) {
      return fail(ErrorCode::unavailable,
                  "its certificate is not trusted ({}); {} can name its authority",
                  X509_verify_cert_error_string(verdict), server.authorities_variable);
    }
    return shaken;
  }

  template <class Stream>
  Result<> write(Stream& stream, const HttpRequest& request) {
    using Body = http::span_body<const std::uint8_t>;
    http::request<Body> message;
    message.method_string(request.method);
    message.target(request.query.empty() ? request.path : request.path + "?" + request.query);
    for (const auto& [name, value] : request.headers) message.set(name, value);
    message.body() = {request.body.data(), request.body.size()};
    message.prepare_payload();
    http::request_serializer<Body> serializer(message);
    while (!serializer.is_done())
      TRY(await([&](auto done) { http::async_write_some(stream, serializer, done); }));
    return {};
  }

  // A server that refuses an upload may answer and hang up before it has all been sent.
  template <class Stream>
  Result<HttpAnswer> exchange(Stream& stream, const HttpRequest& request) {
    const Result<> written = write(stream, request);
    if (timed_out_) return fail(written.error());
    for (int interim = 0; interim <= interim_answers_max; ++interim) {
      http::response_parser<http::vector_body<std::uint8_t, Bytes::allocator_type>> parser;
      parser.body_limit(body_size_max);
      while (!parser.is_done()) {
        const Result<> read =
            await([&](auto done) { http::async_read_some(stream, buffer_, parser, done); });
        if (!read && !timed_out_ && parser.is_header_done())
          return fail(ErrorCode::damaged, "its answer breaks off: {}", read.error().message);
        TRY(read);
      }
      if (parser.get().result_int() / 100 == 1) continue;
      keeps_alive_ = written && parser.keep_alive();
      return HttpAnswer{parser.get().result_int(), std::move(parser.get().body()),
                        std::string(parser.get()[http::field::date]),
                        std::string(parser.get()[http::field::last_modified])};
    }
    return fail(ErrorCode::unavailable, "it gives only interim answers");
  }

  asio::io_context context_{1};
  boost::beast::tcp_stream socket_{context_};
  std::optional<asio::ssl::stream<boost::beast::tcp_stream&>> tls_;
  boost::beast::flat_buffer buffer_;
  Uptime deadline_;
  bool timed_out_ = false;
  bool keeps_alive_ = false;
};

HttpClient::HttpClient(HttpServer server) : server_(std::move(server)) {}
HttpClient::~HttpClient() = default;

std::unique_ptr<HttpClient::Line> HttpClient::take_idle_line() {
  const std::lock_guard lock(mutex_);
  if (idle_.empty()) return nullptr;
  std::unique_ptr<Line> line = std::move(idle_.back());
  idle_.pop_back();
  return line;
}

Result<HttpAnswer> HttpClient::send(const HttpRequest& request) {
  std::unique_ptr<Line> line = take_idle_line();
  const auto attempt = [&]() -> Result<HttpAnswer> {
    // The server may have closed an idle connection, and that says nothing of a new one.
    if (line && line->is_quiet()) {
      if (Result<HttpAnswer> answer = line->exchange(request); answer || line->timed_out())
        return answer;
    }
    line = std::make_unique<Line>();
    TRY(line->connect(server_));
    return line->exchange(request);
  };
  Result<HttpAnswer> answer;
  try {
    answer = attempt();
  } catch (const boost::system::system_error& error) {  // As for want of file descriptors.
    answer = fail(ErrorCode::unavailable, "{}", error.code().message());
  }
  if (!answer) {
    return fail(answer.error().code, "no answer from {}: {}", server_.address.text(),
                answer.error().message);
  }
  const std::lock_guard lock(mutex_);
  if (line->may_be_reused()) idle_.push_back(std::move(line));
  return answer;
}

}  // namespace freezeframe::runtime
