// Mutual TLS 1.3 over buffers: a session never touches a socket, so it never blocks.
#pragma once

#include <openssl/bio.h>

#include "runtime/certificates.h"
#include "runtime/frames.h"

namespace freezeframe::runtime {

class TlsSession {
 public:
  using Plaintext = std::function<Result<>(ByteSpan)>;

  // Takes bytes from the peer, and hands on what they decrypt to. `scratch` is for that.
  Result<> open(ByteSpan ciphertext, std::span<std::uint8_t> scratch, const Plaintext& handler);

  // Moves the oldest chunk of `plaintext` to `sealed`, unless the handshake is still under way.
  Result<> seal(Outbox& plaintext);

  // What must be sent to the peer.
  Outbox& sealed() { return sealed_; }

  // Whom the peer's certificate names. Known once there has been plaintext.
  Result<Identity> peer() const;

 private:
  friend class TlsContext;
  enum class Side { dialler, listener };

  TlsSession(SSL_CTX* context, Side side);
  Result<> check(int status) const;
  static const BIO_METHOD* buffer_method();

  Owned<SSL> ssl_;
  ByteSpan unread_;
  Outbox sealed_;
};

class TlsContext {
 public:
  // Trusts the cluster's authority and no other.
  static Result<std::unique_ptr<TlsContext>> create(const ClusterFile& cluster,
                                                    const Identity& needed);

  std::unique_ptr<TlsSession> dial() const;
  std::unique_ptr<TlsSession> accept() const;

  // For a library that makes its own sessions.
  SSL_CTX* native() const { return context_.get(); }

  Instant certificate_expiry() const;

 private:
  explicit TlsContext(Owned<SSL_CTX> context) : context_(std::move(context)) {}

  Owned<SSL_CTX> context_;
};

}  // namespace freezeframe::runtime
