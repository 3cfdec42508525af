#include "runtime/security/tls.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include "base/check.h"
#include "runtime/clock.h"
#include "runtime/files/last_sound.h"
#include "runtime/files/whole_file.h"
#include "runtime/monitoring/log.h"

namespace freezeframe::runtime {
namespace {

// In bytes, of which a short write counts as the least. So a key seals under 100,000 records, where
// the limit is 23 million.
constexpr std::size_t key_wear_max = 256 << 20;
constexpr std::size_t write_wear_min = 4 << 10;

using SoundContexts = LastSound<std::shared_ptr<SSL_CTX>>;

std::string key_of(const std::string& credential_file, const std::string& authority_file) {
  return credential_file + '\0' + authority_file;
}

// As a peer that trusts the same authority would.
Result<> check_trusted(X509& certificate, SSL_CTX& context) {
  const Owned<X509_STORE_CTX> check(X509_STORE_CTX_new());
  if (!check || X509_STORE_CTX_init(check.get(), SSL_CTX_get_cert_store(&context), &certificate,
                                    nullptr) != 1) {
    return fail_openssl(ErrorCode::failed, "cannot check the credential");
  }
  // Its dates are for each peer's clock to judge.
  X509_STORE_CTX_set_flags(check.get(), X509_V_FLAG_NO_CHECK_TIME);
  if (X509_verify_cert(check.get()) == 1) return {};
  ERR_clear_error();
  return fail(ErrorCode::denied, "the cluster's authority does not vouch for it: {}",
              X509_verify_cert_error_string(X509_STORE_CTX_get_error(check.get())));
}

}  // namespace

void KeyWear::note_written(SSL& ssl, std::size_t size) {
  wear_ += std::max(size, write_wear_min);
  if (wear_ < key_wear_max) return;
  if (SSL_key_update(&ssl, SSL_KEY_UPDATE_NOT_REQUESTED) == 1) wear_ = 0;
  ERR_clear_error();
}

// Lets OpenSSL read straight from the bytes just received, and write straight into the outbox.
const BIO_METHOD* TlsSession::buffer_method() {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* made = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "buffers");
    BIO_meth_set_read_ex(made, [](BIO* bio, char* into, std::size_t size, std::size_t* got) {
      ByteSpan& unread = static_cast<TlsSession*>(BIO_get_data(bio))->unread_;
      *got = std::min(size, unread.size());
      std::copy_n(unread.begin(), *got, reinterpret_cast<std::uint8_t*>(into));
      unread = unread.subspan(*got);
      BIO_clear_retry_flags(bio);
      if (*got == 0) BIO_set_retry_read(bio);
      return *got > 0 ? 1 : 0;
    });
    BIO_meth_set_write_ex(made, [](BIO* bio, const char* from, std::size_t size, std::size_t* put) {
      Outbox& sealed = static_cast<TlsSession*>(BIO_get_data(bio))->sealed_;
      // Only a peer that keeps asking for new keys, and never reads, could fill it.
      if (sealed.size() > 4 * Outbox::size_max) return 0;
      sealed.add_raw({reinterpret_cast<const std::uint8_t*>(from), size});
      *put = size;
      return 1;
    });
    BIO_meth_set_ctrl(
        made, [](BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH ? 1L : 0L; });
    return made;
  }();
  return method;
}

TlsSession::TlsSession(SSL_CTX* context, Side side) : ssl_(SSL_new(context)) {
  BIO* buffers = BIO_new(buffer_method());
  CHECK(ssl_ && buffers != nullptr, "out of memory");
  BIO_set_data(buffers, this);
  SSL_set_bio(ssl_.get(), buffers, buffers);
  if (side == Side::listener) {
    SSL_set_accept_state(ssl_.get());
  } else {
    SSL_connect(ssl_.get());  // Writes the first flight, and then wants to read.
  }
}

Result<> TlsSession::check(int status) const {
  const int error = SSL_get_error(ssl_.get(), status);
  if (error == SSL_ERROR_NONE || error == SSL_ERROR_WANT_READ) return {};
  if (error == SSL_ERROR_ZERO_RETURN) return fail(ErrorCode::failed, "the peer has closed");
  const long verdict = SSL_get_verify_result(ssl_.get());
  if (verdict == X509_V_OK) return fail_openssl(ErrorCode::denied, "TLS failed");
  ERR_clear_error();
  return fail(ErrorCode::denied, "the peer's certificate is not trusted: {}",
              X509_verify_cert_error_string(verdict));
}

Result<> TlsSession::open(ByteSpan ciphertext, std::span<std::uint8_t> scratch,
                          const Plaintext& handler) {
  unread_ = ciphertext;
  while (!unread_.empty() || SSL_pending(ssl_.get()) > 0) {
    std::size_t size = 0;
    ERR_clear_error();
    TRY(check(SSL_read_ex(ssl_.get(), scratch.data(), scratch.size(), &size)));
    if (size > 0) TRY(handler(scratch.first(size)));
  }
  return {};
}

Result<> TlsSession::seal(Outbox& plaintext) {
  // OpenSSL counts a new key that is due as a handshake too, which only a write completes.
  established_ = established_ || SSL_is_init_finished(ssl_.get()) != 0;
  if (plaintext.empty() || !established_) return {};
  const ByteSpan chunk = plaintext.front();
  std::size_t size = 0;
  TRY(check(SSL_write_ex(ssl_.get(), chunk.data(), chunk.size(), &size)));
  plaintext.consume(size);
  if (size > 0) wear_.note_written(*ssl_, size);
  return {};
}

void TlsSession::finish() {
  if ((SSL_get_shutdown(ssl_.get()) & SSL_SENT_SHUTDOWN) != 0) return;
  SSL_shutdown(ssl_.get());
  ERR_clear_error();
}

Result<Identity> TlsSession::peer() const {
  const X509* certificate = SSL_get0_peer_certificate(ssl_.get());
  if (certificate == nullptr) return fail(ErrorCode::denied, "the peer showed no certificate");
  return identity_in(*certificate);
}

TlsContext::TlsContext(const ClusterFile& cluster, Identity needed)
    : needed_(std::move(needed)),
      credential_file_(std::filesystem::absolute(choose_credential_file(cluster, needed_))),
      authority_file_(authority_file_of(cluster)) {}

Result<std::unique_ptr<TlsContext>> TlsContext::create(const ClusterFile& cluster,
                                                       const Identity& needed) {
  std::unique_ptr<TlsContext> made(new TlsContext(cluster, needed));
  const Result<bool> loaded = made->load_if_changed();
  if (loaded) return made;
  const auto last =
      SoundContexts::of_process().find(key_of(made->credential_file_, made->authority_file_));
  if (!last || !serves_for(TRY(identity_in(*SSL_CTX_get0_certificate(last->get()))), needed))
    return fail(loaded.error());
  SSL_CTX_up_ref(last->get());
  made->context_.reset(last->get());
  if (made->certificate_expiry() < wall_now()) return fail(loaded.error());
  return made;
}

void TlsContext::reload() {
  const Result<bool> changed = load_if_changed();
  if (!changed) {
    log_event(Level::error, "credential_ignored", {{"cause", changed.error().message}});
  } else if (*changed) {
    log_event(Level::info, "credential_reloaded", {{"file", credential_file_.native()}});
  }
}

Result<bool> TlsContext::load_if_changed() {
  const std::scoped_lock loading(loading_);
  const std::string text = read_whole_file(credential_file_).value_or("") +
                           read_whole_file(authority_file_).value_or("");
  const std::uint64_t sum =
      checksum({reinterpret_cast<const std::uint8_t*>(text.data()), text.size()});
  if (std::exchange(files_checksum_, sum) == sum) return false;
  const Credential own = TRY(load_credential(credential_file_, needed_));
  Owned<SSL_CTX> context(SSL_CTX_new(TLS_method()));
  SSL_CTX* raw_context = context.get();
  if (!context || SSL_CTX_set_min_proto_version(raw_context, TLS1_3_VERSION) != 1 ||
      SSL_CTX_set_ciphersuites(raw_context, "TLS_AES_128_GCM_SHA256") != 1 ||
      SSL_CTX_use_cert_and_key(raw_context, own.certificate.get(), own.key.get(), nullptr, 1) !=
          1) {
    return fail_openssl(ErrorCode::denied, "cannot use the credential");
  }
  const std::string authority = authority_file_;
  if (SSL_CTX_load_verify_file(raw_context, authority.c_str()) != 1) {
    return fail_openssl(ErrorCode::denied, "cannot read the authority's certificate " + authority);
  }
  // At a start there is nothing better to keep, and the peers name the fault when they refuse it.
  if (context_) {
    const Result<> trusted = check_trusted(*own.certificate, *raw_context);
    if (!trusted) {
      return fail(ErrorCode::denied, "{}: {}", credential_file_.native(), trusted.error().message);
    }
  }
  SSL_CTX_set_verify(raw_context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  // The peer has the authority's certificate already, and parsing one is a third of a handshake.
  SSL_CTX_set_mode(raw_context, SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_set_num_tickets(raw_context, 0);
  SSL_CTX_set_session_cache_mode(raw_context, SSL_SESS_CACHE_OFF);
  SSL_CTX_up_ref(raw_context);
  SoundContexts::of_process().keep(key_of(credential_file_, authority_file_),
                                   Owned<SSL_CTX>(raw_context));
  const std::scoped_lock lock(mutex_);
  context_ = std::move(context);
  return true;
}

Owned<SSL_CTX> TlsContext::native() const {
  const std::scoped_lock lock(mutex_);
  SSL_CTX_up_ref(context_.get());
  return Owned<SSL_CTX>(context_.get());
}

std::unique_ptr<TlsSession> TlsContext::dial() const {
  return std::unique_ptr<TlsSession>(new TlsSession(native().get(), TlsSession::Side::dialler));
}

std::unique_ptr<TlsSession> TlsContext::accept() const {
  return std::unique_ptr<TlsSession>(new TlsSession(native().get(), TlsSession::Side::listener));
}

Instant TlsContext::certificate_expiry() const {
  return expiry_of(*SSL_CTX_get0_certificate(native().get()));
}

}  // namespace freezeframe::runtime
