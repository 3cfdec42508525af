// One HTTP request and its response, on a connection that then closes. Calls block, for a bounded
// time.
#pragma once

#include <map>

#include "base/host.h"
#include "runtime/descriptor.h"
#include "runtime/tls.h"

namespace freezeframe::web {

struct Request {
  bool reads = false;  // GET or HEAD.
  std::string host;
  std::string path;
  std::multimap<std::string, std::string> query;  // Decoded.
};

class Exchange {
 public:
  // `tls` may be null.
  Exchange(Descriptor socket, const runtime::TlsContext* tls);

  // `usage` if what came is not a request, and then a response may still be sent.
  Result<Request> receive();

  Result<> respond(unsigned status, std::string_view type, std::string_view body);

  // A response of status 200 in pieces. One that is never ended lacks its last chunk, so no client
  // can take part of an answer for all of it.
  Result<> stream(std::string_view type, std::string_view piece);
  Result<> end_stream(std::string_view type);

  bool responding() const { return responding_; }
  const runtime::TlsSession* tls() const { return tls_.get(); }

 private:
  Result<> begin(unsigned status, std::string_view type, std::string_view framing);
  Result<> read_some(std::string& text, Uptime deadline);
  Result<> write(std::string_view text);
  Result<> flush(runtime::Outbox& outbox);
  Result<> await(short event, Uptime deadline);

  Descriptor socket_;
  std::unique_ptr<runtime::TlsSession> tls_;
  bool responding_ = false;
  bool head_only_ = false;
  bool chunked_ = true;
};

}  // namespace freezeframe::web
