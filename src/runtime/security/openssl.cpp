#include "runtime/security/openssl.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

namespace freezeframe {

void FreeOpenSsl::operator()(BIO* object) const { BIO_free(object); }
void FreeOpenSsl::operator()(EVP_PKEY* object) const { EVP_PKEY_free(object); }
void FreeOpenSsl::operator()(SSL* object) const { SSL_free(object); }
void FreeOpenSsl::operator()(SSL_CTX* object) const { SSL_CTX_free(object); }
void FreeOpenSsl::operator()(X509* object) const { X509_free(object); }
void FreeOpenSsl::operator()(X509_STORE_CTX* object) const { X509_STORE_CTX_free(object); }

tl::unexpected<Error> fail_openssl(ErrorCode code, std::string_view what) {
  const char* cause = ERR_reason_error_string(ERR_peek_error());
  ERR_clear_error();
  return fail(code, "{}: {}", what, cause != nullptr ? cause : "no cause given");
}

}  // namespace freezeframe
