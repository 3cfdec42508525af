#include "export/signature.h"

#include <openssl/err.h>
#include <openssl/pem.h>

#include "export/output.h"
#include "formats/characters.h"
#include "runtime/files/whole_file.h"

namespace freezeframe {
namespace {

using Context = std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)>;

Owned<BIO> bio_of(const std::string& pem) {
  return Owned<BIO>(BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())));
}

// Left to itself, OpenSSL would ask at the terminal.
int no_passphrase(char* /*buffer*/, int /*size*/, int /*writing*/, void* /*context*/) { return -1; }

const EVP_MD* digest_for(const EVP_PKEY& key) {
  const int kind = EVP_PKEY_get_base_id(&key);
  return kind == EVP_PKEY_ED25519 || kind == EVP_PKEY_ED448 ? nullptr : EVP_sha256();
}

std::string written_by(int (*write)(BIO*, const EVP_PKEY*), const EVP_PKEY& key) {
  const Owned<BIO> bio(BIO_new(BIO_s_mem()));
  char* bytes = nullptr;
  write(bio.get(), &key);
  const auto size = static_cast<std::size_t>(BIO_get_mem_data(bio.get(), &bytes));
  return {bytes, size};
}

}  // namespace

Result<Owned<EVP_PKEY>> read_private_key(const std::filesystem::path& file) {
  const std::string pem = TRY(read_whole_file(file));
  Owned<EVP_PKEY> key(PEM_read_bio_PrivateKey(bio_of(pem).get(), nullptr, no_passphrase, nullptr));
  if (key) return key;
  ERR_clear_error();
  return fail(ErrorCode::invalid,
              "{} has no private key in PEM without a passphrase: `openssl genpkey -algorithm "
              "ed25519` makes one",
              file.string());
}

Result<Owned<EVP_PKEY>> read_public_key(const std::filesystem::path& file) {
  const std::string pem = TRY(read_whole_file(file));
  Owned<EVP_PKEY> key(PEM_read_bio_PUBKEY(bio_of(pem).get(), nullptr, no_passphrase, nullptr));
  const Owned<X509> certificate(
      PEM_read_bio_X509(bio_of(pem).get(), nullptr, no_passphrase, nullptr));
  if (!key && certificate) key.reset(X509_get_pubkey(certificate.get()));
  if (!key) key = read_private_key(file).value_or(nullptr);
  ERR_clear_error();
  if (key) return key;
  return fail(ErrorCode::invalid, "{} has no key or certificate in PEM", file.string());
}

std::string public_pem_of(const EVP_PKEY& key) { return written_by(PEM_write_bio_PUBKEY, key); }

std::string fingerprint_of(const EVP_PKEY& key) {
  return sha256_of(written_by(i2d_PUBKEY_bio, key));
}

Result<std::string> sign(EVP_PKEY& key, std::string_view bytes) {
  const Context context(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  Bytes signature(EVP_PKEY_get_size(&key));
  std::size_t size = signature.size();
  if (EVP_DigestSignInit(context.get(), nullptr, digest_for(key), nullptr, &key) != 1 ||
      EVP_DigestSign(context.get(), signature.data(), &size, formats::as_bytes(bytes).data(),
                     bytes.size()) != 1)
    return fail_openssl(ErrorCode::invalid, "that key cannot sign");
  return std::string(formats::as_text(signature).substr(0, size));
}

bool is_signed_by(EVP_PKEY& key, std::string_view bytes, std::string_view signature) {
  const Context context(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  const bool right =
      EVP_DigestVerifyInit(context.get(), nullptr, digest_for(key), nullptr, &key) == 1 &&
      EVP_DigestVerify(context.get(), formats::as_bytes(signature).data(), signature.size(),
                       formats::as_bytes(bytes).data(), bytes.size()) == 1;
  ERR_clear_error();
  return right;
}

}  // namespace freezeframe
