#include "web/server.h"

#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>

#include "runtime/network/listening.h"
#include "runtime/network/socket.h"
#include "runtime/security/tls.h"
#include "runtime/timing.h"
#include "web/access_log.h"
#include "web/connection.h"
#include "web/prometheus/messages.h"
#include "web/revocations.h"

namespace freezeframe::web {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;

// Past this many, each new one closes the one that has been idle longest. With TLS, each takes
// about 100 KB.
constexpr std::size_t connections_max = 4096;

// Any web page can point a name of its own at 127.0.0.1, and then read what is served there.
bool names_this_machine(const std::string& host) {
  if (host.empty()) return true;
  const Result<Address> address = parse_address(host, 80);
  return address && (address->host == "localhost" || resolve_numeric(*address));
}

std::vector<std::string> hosts_in(const X509& certificate) {
  const std::unique_ptr<GENERAL_NAMES, decltype(&GENERAL_NAMES_free)> names(
      static_cast<GENERAL_NAMES*>(
          X509_get_ext_d2i(&certificate, NID_subject_alt_name, nullptr, nullptr)),
      GENERAL_NAMES_free);
  std::vector<std::string> hosts;
  for (int i = 0; i < sk_GENERAL_NAME_num(names.get()); ++i) {
    const GENERAL_NAME& name = *sk_GENERAL_NAME_value(names.get(), i);
    if (name.type == GEN_DNS) {
      hosts.emplace_back(name.d.dNSName->data, name.d.dNSName->data + name.d.dNSName->length);
    } else if (name.type == GEN_IPADD) {
      std::array<char, INET6_ADDRSTRLEN> text{};
      const int family = name.d.iPAddress->length == sizeof(in_addr) ? AF_INET : AF_INET6;
      if (inet_ntop(family, name.d.iPAddress->data, text.data(), text.size()) != nullptr) {
        hosts.emplace_back(text.data());
      }
    }
  }
  return hosts;
}

}  // namespace

class Server::Impl {
 public:
  Result<> listen(const ClusterFile& cluster, const Address& address) {
    address_ = address;
    const SocketAddress local = TRY(guarded_address(cluster, address, Access::cluster));
    if (cluster.uses_tls()) {
      tls_ = TRY(runtime::TlsContext::create(cluster, {Role::reader}));
      // The nodes see only this server's credential, so they cannot refuse the client's.
      connections_.check_client =
          [revocations = std::make_shared<Revocations>(cluster)](const X509& client) -> Result<> {
        return revocations->check(TRY(holder_of(client)));
      };
    }
    local_only_ = local.is_loopback() && !tls_;
    allow_many_descriptors();
    tcp::endpoint endpoint;
    std::memcpy(endpoint.data(), local.get(), local.size);
    try {
      acceptor_ = tcp::acceptor(context_, endpoint);
    } catch (const boost::system::system_error& error) {
      return fail(ErrorCode::failed, "cannot listen at {}: {}", address.text(),
                  error.code().message());
    }
    return {};
  }

  Result<std::string> url() {
    if (!tls_) return fmt::format("http://{}/", address_.text());
    std::vector<std::string> hosts = hosts_in(*SSL_CTX_get0_certificate(tls_->native().get()));
    std::stable_partition(hosts.begin(), hosts.end(),
                          [&](const auto& host) { return host == address_.host; });
    for (const std::string& host : hosts) {
      if (is_reached_as(host)) return "https://" + Address{host, address_.port}.text() + "/";
    }
    return fail(ErrorCode::denied,
                "the certificate has no name for {0}, so clients cannot verify it. Run "
                "`freezeframe cert console --role reader --host {0} --out console.pem`, and start "
                "again with FREEZEFRAME_CERT=console.pem",
                address_.host);
  }

  [[noreturn]] void run(Handler handler) {
    connections_.handler = [this, handler = std::move(handler)](const Request& request,
                                                                Response& response) -> Result<> {
      const bool has_body = is_write(request.path) || request.path == prometheus::read_path;
      if (has_body ? !request.posts : !request.reads) {
        const std::string allowed = has_body ? "POST" : "GET, HEAD";
        const Error refusal{ErrorCode::usage, "this page takes only " + allowed};
        log_refusal(request, refusal);
        response.refuse(refusal);
        response.headers.emplace_back("Allow", allowed);
        response.status = 405;
        return {};
      }
      if (local_only_ && !names_this_machine(request.host)) {
        return fail(ErrorCode::denied, "ask for this server by its address, or as localhost");
      }
      return handler(request, response);
    };
    accept();
    for (;;) context_.run();
  }

 private:
  bool is_reached_as(const std::string& host) {
    const asio::ip::address local = acceptor_.local_endpoint().address();
    boost::system::error_code unknown;
    return std::ranges::any_of(tcp::resolver(context_).resolve(host, "", unknown),
                               [&](const tcp::endpoint& found) {
                                 return local.is_unspecified() || found.address() == local;
                               });
  }

  void accept() {
    acceptor_.async_accept([this](boost::system::error_code error, tcp::socket socket) {
      if (error) {
        pause_.expires_after(freezeframe::timing::accept_retry);
        return pause_.async_wait([this](boost::system::error_code) { accept(); });
      }
      admit(std::move(socket));
      accept();
    });
  }

  void admit(tcp::socket socket) {
    boost::system::error_code ignored;
    // The readers need descriptors too.
    if (connections_.open >= std::min(connections_max, descriptors_allowed() / 2)) {
      auto& idle = connections_.idle;
      if (idle.empty()) return;
      idle.front()->close(ignored);
      idle.splice(idle.end(), idle, idle.begin());  // It leaves once it has seen that.
    }
    socket.set_option(tcp::no_delay(true), ignored);
    if (tls_) tls_->reload();  // It reads two small files, which is little beside a handshake.
    serve_connection(std::move(socket), tls_ ? tls_->native().get() : nullptr, connections_);
  }

  Address address_;
  std::unique_ptr<runtime::TlsContext> tls_;
  bool local_only_ = false;
  Connections connections_;
  asio::io_context context_{1};
  tcp::acceptor acceptor_{context_};
  asio::steady_timer pause_{context_};
};

Server::Server(std::unique_ptr<Impl> impl) : impl_(std::move(impl)) {}
Server::Server(Server&& other) noexcept = default;
Server::~Server() = default;

Result<Server> Server::listen(const ClusterFile& cluster, const Address& address) {
  auto impl = std::make_unique<Impl>();
  TRY(impl->listen(cluster, address));
  return Server(std::move(impl));
}

Result<std::string> Server::url() const { return impl_->url(); }

void Server::run(Handler handler) { impl_->run(std::move(handler)); }

}  // namespace freezeframe::web
