#include "web/connection.h"

#include <poll.h>

#include <boost/algorithm/string/predicate.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/ssl/ssl_stream.hpp>
#include <future>
#include <thread>

#include "runtime/clock.h"
#include "runtime/monitoring/http_text.h"
#include "runtime/security/tls.h"
#include "runtime/threads.h"
#include "runtime/timing.h"
#include "web/write_body.h"

namespace freezeframe::web {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;

// A client gets this long to send its next request, and to take some more of an answer.
constexpr std::chrono::seconds patience{60};

// Room for a URL that names a thousand sensors.
constexpr std::size_t head_size_max = 64 << 10;

// The console may load only what this server has, and no other site may frame it.
constexpr std::array<std::pair<const char*, const char*>, 3> common_headers{{
    {"Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'"},
    {"X-Content-Type-Options", "nosniff"},
    {"Cache-Control", "no-store"},
}};

// Browsers add these headers, and no page can leave them out. An old one may lack them, but there a
// page can send records only as one of these types. InfluxDB's clients send plain text too, so they
// are told from such a browser by its name, which no page can change either.
bool may_be_from_a_page(const http::fields& headers, std::string_view path) {
  const std::string_view type = headers[http::field::content_type];
  const bool is_an_agent = takes_line_protocol(path) && headers.count(http::field::referer) == 0 &&
                           !boost::icontains(headers[http::field::user_agent], "Mozilla") &&
                           !boost::icontains(headers[http::field::user_agent], "Opera/");
  return headers.count(http::field::origin) > 0 || headers.count("Sec-Fetch-Site") > 0 ||
         (boost::istarts_with(type, "text/plain") && !is_an_agent) ||
         boost::istarts_with(type, "multipart/");
}

// A header that is given twice is one list.
std::string content_encoding_in(const http::fields& headers) {
  std::string list;
  for (auto [each, end] = headers.equal_range(http::field::content_encoding); each != end; ++each)
    list.append(list.empty() ? "" : ", ").append(each->value());
  return list;
}

Result<Request> request_in(const http::request<http::string_body>& message) {
  runtime::HttpTarget target = TRY(runtime::parse_http_target(message.target()));
  return Request{
      .reads = message.method() == http::verb::get || message.method() == http::verb::head,
      .host = target.host.empty() ? std::string(message[http::field::host]) : target.host,
      .path = target.path,
      .query = std::move(target.query),
      .posts = message.method() == http::verb::post,
      .may_be_from_a_page = may_be_from_a_page(message, target.path),
      .content_encoding = content_encoding_in(message)};
}

Result<Request> with_client(Request request, const X509& certificate) {
  const Identity holder = TRY(holder_of(certificate));
  request.client = {holder.name, holder.serial, holder.role >= Role::writer, holder.sensors};
  return request;
}

tl::unexpected<Error> fail_to_parse(beast::error_code error) {
  if (error == http::error::body_limit)
    return fail(ErrorCode::usage, "a body may have at most {} MiB: split it", body_size_max >> 20U);
  return fail(ErrorCode::usage, "this is not an HTTP request: {}", error.message());
}

// Belongs to the server's thread. A handler's thread reaches it through a Reply.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  Connection(asio::ip::tcp::socket socket, SSL_CTX* tls, Connections& all)
      : all_(all), tcp_(std::move(socket)), descriptor_(tcp_.socket().native_handle()) {
    ++all_.open;
    if (tls == nullptr) return;
    SSL_CTX_up_ref(tls);
    asio::ssl::context context(tls);  // Takes that reference, and the stream takes its own.
    tls_.emplace(tcp_, context);
  }

  ~Connection() {
    set_idle(false);
    --all_.open;
  }

  void start() {
    if (!tls_) return read_request();
    set_idle(true);
    tcp_.expires_after(patience);
    tls_->async_handshake(asio::ssl::stream_base::server,
                          [self = shared_from_this()](beast::error_code error) {
                            // Lingering lets the client read the alert that says why it failed.
                            error ? self->linger() : self->read_request();
                          });
  }

 private:
  class Reply;
  using Serializer = http::response_serializer<http::buffer_body>;
  using Sent = std::promise<beast::error_code>;

  void set_idle(bool idle) {
    if (idle_place_) all_.idle.erase(*std::exchange(idle_place_, std::nullopt));
    if (idle) idle_place_ = all_.idle.insert(all_.idle.end(), &tcp_.socket());
  }

  void read_request() {
    set_idle(true);
    parser_.emplace().header_limit(head_size_max);
    parser_->body_limit(UINT64_MAX);  // Until the page is known, which decides the status.
    tcp_.expires_after(patience);
    auto then = [self = shared_from_this()](beast::error_code error, std::size_t) {
      self->on_request(error);
    };
    tls_ ? http::async_read_header(*tls_, input_, *parser_, std::move(then))
         : http::async_read_header(tcp_, input_, *parser_, std::move(then));
  }

  void read_body(bool invite, Sent done) {
    // Each read takes only what the buffer has room for, and a new one has room for 512 bytes.
    constexpr std::uint64_t read_bytes = 64 << 10;
    input_.reserve(std::min(parser_->content_length().value_or(read_bytes), read_bytes));
    static constexpr std::string_view invitation = "HTTP/1.1 100 Continue\r\n\r\n";
    tcp_.expires_after(patience);
    auto then = [this, invite, done = std::move(done)](beast::error_code error,
                                                       std::size_t) mutable {
      invite && !error ? read_body(false, std::move(done)) : done.set_value(error);
    };
    const auto start = [&](auto& stream) {
      invite ? asio::async_write(stream, asio::buffer(invitation), std::move(then))
             : http::async_read(stream, input_, *parser_, std::move(then));
    };
    tls_ ? start(*tls_) : start(tcp_);
  }

  void on_request(beast::error_code error);
  static void answer(std::shared_ptr<Connection> self, const Result<Request>& request);

  Result<> check_client() { return tls_ ? all_.check_client(*client_) : Result<>(); }

  // A request may wait for a minute with nothing to send. One that comes after the revocation is
  // left to get its refusal.
  void cut_once_revoked() {
    revocation_timer_.expires_after(freezeframe::timing::refresh_under_tls_every);
    revocation_timer_.async_wait([weak = weak_from_this()](beast::error_code error) {
      const auto self = weak.lock();
      if (error || !self || self->idle_place_) return;
      if (self->check_client()) return self->cut_once_revoked();
      self->is_cut_ = true;
      self->reset();
    });
  }

  // Writes as much as the serializer has been given.
  void write(Serializer& serializer, bool head_only, Sent sent) {
    tcp_.expires_after(patience);
    auto then = [this, &serializer, head_only, sent = std::move(sent)](beast::error_code error,
                                                                       std::size_t size) mutable {
      if (tls_ && size > 0) wear_.note_written(*tls_->native_handle(), size);
      if (error == http::error::need_buffer) return sent.set_value({});
      const bool done = head_only ? serializer.is_header_done() : serializer.is_done();
      error || done ? sent.set_value(error) : write(serializer, head_only, std::move(sent));
    };
    tls_ ? http::async_write_some(*tls_, serializer, std::move(then))
         : http::async_write_some(tcp_, serializer, std::move(then));
  }

  void close() {
    set_idle(true);
    reset_when_closed(false);
    tcp_.expires_after(patience);
    if (!tls_) return linger();
    tls_->async_shutdown([self = shared_from_this()](beast::error_code) {});
  }

  // Closing a socket that has unread bytes resets it, and the client may then lose our last words.
  void linger() {
    ::shutdown(tcp_.socket().native_handle(), SHUT_WR);
    input_.clear();
    tcp_.async_read_some(input_.prepare(4096),
                         [self = shared_from_this()](beast::error_code error, std::size_t) {
                           if (!error) self->linger();
                         });
  }

  // HTTP/1.0 has no last chunk, so only a reset tells it that an answer is not whole.
  void reset() {
    reset_when_closed(true);
    tcp_.close();
  }

  // However that comes about: a timeout closes the socket too, and so does the end of the process.
  void reset_when_closed(bool wanted) {
    beast::error_code ignored;
    tcp_.socket().set_option(asio::socket_base::linger(wanted, 0), ignored);
  }

  Connections& all_;
  beast::tcp_stream tcp_;
  const int descriptor_;
  std::optional<beast::ssl_stream<beast::tcp_stream&>> tls_;
  runtime::KeyWear wear_;
  const X509* client_ = nullptr;  // Owned by `tls_`.
  asio::steady_timer revocation_timer_{tcp_.get_executor()};
  std::atomic<bool> is_cut_ = false;
  beast::flat_buffer input_;
  std::optional<http::request_parser<http::string_body>> parser_;
  std::optional<decltype(Connections::idle)::iterator> idle_place_;
};

class Connection::Reply final : public Response {
 public:
  explicit Reply(Connection& connection) : connection_(connection) {
    const auto& request = connection.parser_->get();
    const bool understood = connection.parser_->is_header_done();
    message_.version(understood ? request.version() : 11);
    // Nothing can follow a request whose body is not read.
    message_.keep_alive(connection.parser_->is_done() && request.keep_alive());
    head_only_ = understood && request.method() == http::verb::head;
  }

  bool client_has_gone() const override {
    if (connection_.is_cut_) return true;
    pollfd watched{.fd = connection_.descriptor_, .events = POLLRDHUP};
    return ::poll(&watched, 1, 0) > 0;
  }

  Result<std::string> read_body(unsigned status_if_too_large) override {
    auto& request = connection_.parser_->get();
    const auto refuse_body = [&](beast::error_code error) {
      if (error == http::error::body_limit) status = status_if_too_large;
      return fail_to_parse(error);
    };
    if (connection_.parser_->content_length().value_or(0) > body_size_max)
      return refuse_body(http::error::body_limit);
    connection_.parser_->body_limit(body_size_max);
    Sent done;
    std::future<beast::error_code> outcome = done.get_future();
    asio::post(connection_.tcp_.get_executor(), [&, done = std::move(done)]() mutable {
      connection_.read_body(boost::iequals(request[http::field::expect], "100-continue"),
                            std::move(done));
    });
    if (const beast::error_code error = outcome.get()) return refuse_body(error);
    TRY(check_rights());
    message_.keep_alive(request.keep_alive());
    return std::move(request.body());
  }

  // Gives what the connection must do next.
  auto finish(const Result<>& outcome) {
    if (!outcome && !serializer_) refuse(outcome.error());
    const bool whole = outcome || !serializer_ ? send(true).has_value() : head_only_;
    if (!whole) return &Connection::reset;
    return message_.keep_alive() ? &Connection::read_request : &Connection::close;
  }

 private:
  Result<> check_credential() override { return connection_.check_client(); }

  Result<> send(bool last) override {
    if (!serializer_) {
      begin(last);
    } else if (head_only_) {
      return {};
    }
    message_.body() = {held_.empty() ? nullptr : held_.data(), held_.size(), !last};
    Sent sent;
    std::future<beast::error_code> error = sent.get_future();
    asio::post(connection_.tcp_.get_executor(), [this, sent = std::move(sent)]() mutable {
      if (ends_by_closing_) connection_.reset_when_closed(true);
      connection_.write(*serializer_, head_only_, std::move(sent));
    });
    if (error.get()) return fail(ErrorCode::failed, "the client has gone");
    if (head_only_ && !last) return fail(ErrorCode::failed, "only the head was wanted");
    return {};
  }

  void begin(bool whole) {
    message_.result(status);
    message_.set(http::field::date, runtime::http_date(wall_now()));
    message_.set(http::field::content_type, type);
    for (const auto& [name, value] : common_headers) message_.set(name, value);
    for (const auto& [name, value] : headers) message_.insert(name, value);
    if (whole) {
      if (status != 204) message_.content_length(held_.size());
    } else if (message_.version() >= 11) {
      message_.chunked(true);
    } else {
      message_.keep_alive(false);
      ends_by_closing_ = true;
    }
    // An empty first piece would keep the head back, unless that is split off.
    serializer_.emplace(message_).split(head_only_ || held_.empty());
  }

  Connection& connection_;
  http::response<http::buffer_body> message_;
  std::optional<Serializer> serializer_;
  bool head_only_ = false;
  bool ends_by_closing_ = false;
};

void Connection::on_request(beast::error_code error) {
  const bool malformed = error.category() == make_error_code(http::error::bad_method).category() &&
                         error != http::error::end_of_stream &&
                         error != http::error::partial_message;
  if (error && !malformed) return;
  set_idle(false);
  if (tls_) client_ = SSL_get0_peer_certificate(tls_->native_handle());
  Result<Request> request = malformed ? fail_to_parse(error) : request_in(parser_->get());
  if (request && tls_) request = with_client(std::move(*request), *client_);
  revocation_timer_.cancel();
  if (tls_ && check_client()) cut_once_revoked();
  auto work = [self = shared_from_this(), request = std::move(request)]() mutable {
    answer(std::move(self), request);
  };
  if (!start_detached(std::move(work))) reset();
}

// Runs on a thread of its own, and hands `self` back, so that only the server's thread destroys it.
void Connection::answer(std::shared_ptr<Connection> self, const Result<Request>& request) {
  Reply reply(*self);
  const auto next = reply.finish([&]() -> Result<> {
    try {
      return self->all_.handler(TRY(request), reply);
    } catch (const std::exception& error) {
      return fail(ErrorCode::failed, "{}", error.what());
    }
  }());
  const auto server_thread = self->tcp_.get_executor();
  asio::post(server_thread, std::bind_front(next, std::move(self)));
}

}  // namespace

void serve_connection(asio::ip::tcp::socket socket, SSL_CTX* tls, Connections& all) {
  std::make_shared<Connection>(std::move(socket), tls, all)->start();
}

}  // namespace freezeframe::web
