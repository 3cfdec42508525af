// HTTP and HTTPS requests to one server, over connections that are kept open.
#pragma once

#include <map>
#include <mutex>
#include <vector>

#include "base/bytes.h"
#include "runtime/network/address.h"

namespace freezeframe::runtime {

struct HttpServer {
  Address address;
  bool uses_tls = false;
  std::string authorities;  // A file of certificates to trust, in place of the system's.
  std::string_view authorities_variable = "SSL_CERT_FILE";  // By which an operator names that.

  std::string host_header() const;
};

struct HttpRequest {
  std::string method;
  std::string path;                            // Encoded.
  std::string query;                           // Likewise.
  std::map<std::string, std::string> headers;  // With small letters in their names.
  ByteSpan body;
};

struct HttpAnswer {
  unsigned status = 0;
  Bytes body;
  std::string date;
  std::string last_modified;
};

// Calls block, and any thread may make them. No redirection is followed.
class HttpClient {
 public:
  explicit HttpClient(HttpServer server);
  ~HttpClient();

  // Fails as `unavailable` unless a whole answer comes, of whatever status; or as `damaged`,
  // if the server breaks off in the body.
  Result<HttpAnswer> send(const HttpRequest& request);

 private:
  class Line;

  std::unique_ptr<Line> take_idle_line();

  const HttpServer server_;
  std::mutex mutex_;
  std::vector<std::unique_ptr<Line>> idle_;
};

}  // namespace freezeframe::runtime
