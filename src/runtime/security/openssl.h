// Ownership of OpenSSL's objects, and its errors as ours.
#pragma once

#include <openssl/types.h>

#include <memory>

#include "base/fail.h"

namespace freezeframe {

struct FreeOpenSsl {
  void operator()(BIO* object) const;
  void operator()(EVP_PKEY* object) const;
  void operator()(SSL* object) const;
  void operator()(SSL_CTX* object) const;
  void operator()(X509* object) const;
  void operator()(X509_STORE_CTX* object) const;
};

template <class T>
using Owned = std::unique_ptr<T, FreeOpenSsl>;

// "<what>: <the first cause in this thread's error queue>". Empties that queue.
tl::unexpected<Error> fail_openssl(ErrorCode code, std::string_view what);

}  // namespace freezeframe
