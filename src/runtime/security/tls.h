// Mutual TLS 1.3 over buffers: a session never touches a socket, so it never blocks.
#pragma once

#include <openssl/bio.h>

#include <mutex>

#include "runtime/network/frames.h"
#include "runtime/security/certificates.h"

namespace freezeframe::runtime {

// AES-GCM is safe for only so many records under one key (RFC 8446, 5.5), which a busy connection
// would reach within a day.
class KeyWear {
 public:
  // Call it between writes. Once the key is due, the next write starts with a new one.
  void note_written(SSL& ssl, std::size_t size);

 private:
  std::size_t wear_ = 0;
};

class TlsSession {
 public:
  using Plaintext = std::function<Result<>(ByteSpan)>;

  // Takes bytes from the peer, and hands on what they decrypt to. `scratch` is for that.
  Result<> open(ByteSpan ciphertext, std::span<std::uint8_t> scratch, const Plaintext& handler);

  // Moves the oldest chunk of `plaintext` to `sealed`, unless the handshake is still under way.
  Result<> seal(Outbox& plaintext);

  // Tells the peer that it has had everything. Nothing can be sealed afterwards.
  void finish();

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
  bool established_ = false;
  KeyWear wear_;
};

// Thread-safe.
class TlsContext {
 public:
  // Trusts the cluster's authority and no other.
  static Result<std::unique_ptr<TlsContext>> create(const ClusterFile& cluster,
                                                    const Identity& needed);

  // Takes up the credential and the authority again, if their files have changed. Files that cannot
  // be used are logged, and leave the old ones in force. Open sessions go on. Blocks.
  void reload();

  std::unique_ptr<TlsSession> dial() const;
  std::unique_ptr<TlsSession> accept() const;

  // For a library that makes its own sessions.
  Owned<SSL_CTX> native() const;

  Instant certificate_expiry() const;

 private:
  TlsContext(const ClusterFile& cluster, Identity needed);
  Result<bool> load_if_changed();

  const Identity needed_;
  const std::filesystem::path credential_file_;
  const std::filesystem::path authority_file_;
  std::mutex loading_;
  std::optional<std::uint64_t> files_checksum_;  // As last tried.
  mutable std::mutex mutex_;
  Owned<SSL_CTX> context_;
};

}  // namespace freezeframe::runtime
